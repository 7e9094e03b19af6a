//! Requires a supervisor's approval for a clerk's large write-offs, and for overriding a protection.

pub mod allowance;
mod write_offs;

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use kumo_documents::{APPROVAL_SEPARATOR, normalize_name};
use kumo_ledger::{MAX_NAME_BYTES, MAX_QUANTITY};
use kumo_node::{NodeError, SavedEntries};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::ToSchema;

use self::allowance::Charge;
use self::write_offs::{Assessment, UNKNOWN_QUANTITY, assess_entries};
use crate::accounts::{Account, Scope};
use crate::error::{ApiError, ApiResult};
use crate::request::parse_json;
use crate::sessions::{MAX_BODY_BYTES, verify_pin};
use crate::state::ApiState;
use crate::work::Cost;

const PIN_HEADER: &str = "supervisor-pin";

/// The limit of this node's clerks.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteOffLimit {
    /// The units, of all items together, that each clerk may write off within 24 hours without a supervisor.
    quantity: u64,
}

/// Sets how much each clerk of this node may write off without a supervisor.
#[utoipa::path(put, path = "/v1/write-off-limit", request_body = WriteOffLimit, responses((status = 200, description = "The limit", body = WriteOffLimit)))]
pub async fn set_write_off_limit(State(state): State<ApiState>, body: Body) -> ApiResult {
    let limit: WriteOffLimit = parse_json(&state.bodies.read_body(body, MAX_BODY_BYTES).await?)?;
    if limit.quantity > MAX_QUANTITY {
        let message = format!(
            "field `quantity` is {}; expected 0 to {MAX_QUANTITY}",
            limit.quantity
        );
        return Err(ApiError::bad_request(message));
    }
    Cost::Write
        .run(move || {
            let result = state.accounts.lock().set_write_off_limit(limit.quantity);
            result.map_err(|error| ApiError::internal(format!("{error:#}")))?;
            Ok(Json(limit).into_response())
        })
        .await
}

/// Checks the writes of one request.
pub struct Supervision {
    state: ApiState,
    account: Account,
    /// The name and the PIN that the request has.
    approval: Option<(String, String)>,
    /// What the last check has taken from the clerk's allowance.
    charge: Option<Charge>,
    /// Held from a check until its entries are saved.
    permit: Option<OwnedSemaphorePermit>,
}

impl Supervision {
    /// `supervisor` is the request's parameter.
    pub fn new(
        state: &ApiState,
        account: Account,
        supervisor: Option<&str>,
        headers: &HeaderMap,
    ) -> ApiResult<Self> {
        let approval = match (supervisor, headers.get(PIN_HEADER)) {
            (Some(name), Some(pin)) => Some((
                normalize_name(name),
                String::from_utf8_lossy(pin.as_bytes()).into_owned(),
            )),
            (None, None) => None,
            _ => {
                return Err(ApiError::bad_request(
                    "parameter `supervisor` and header Supervisor-Pin need each other",
                ));
            }
        };
        Ok(Self {
            state: state.clone(),
            account,
            approval,
            charge: None,
            permit: None,
        })
    }

    /// Admits `entries` within the clerk's allowance, or else with an approval, which it adds to their `operator`.
    ///
    /// The caller reports an error only if the request's idempotency key is not saved, since a first attempt has
    /// changed the view and the allowance.
    pub async fn check_entries(
        &mut self,
        entries: &mut Vec<Vec<u8>>,
        has_precheck: bool,
    ) -> ApiResult<()> {
        if self.account.scope != Scope::Clerk {
            return Ok(());
        }
        self.release_permit();
        self.permit = Some(self.state.acquire_clerk_permit().await);
        let assessment = assess_entries(&self.state.node, entries.clone(), has_precheck).await?;
        if assessment.entry_indexes.is_empty() {
            return Ok(());
        }
        let Some((supervisor, pin)) = self.approval.clone() else {
            return self.charge_allowance(assessment).await;
        };
        let scope = self.state.accounts.lock().find_scope(&supervisor);
        if scope != Some(Scope::Supervisor) {
            return Err(create_refusal(format!(
                "this node has no supervisor {supervisor:?}"
            )));
        }
        verify_pin(&self.state, &supervisor, pin).await?;
        let operator = join_operator(&self.account.name, &supervisor);
        let mut approved_entries = std::mem::take(entries);
        *entries = Cost::Write
            .run(move || {
                for index in assessment.entry_indexes {
                    let json = replace_operator(
                        &kumo_ledger::format_operation(&approved_entries[index]),
                        &operator,
                    );
                    approved_entries[index] = kumo_ledger::parse_operation(
                        json.map_err(ApiError::internal)?.get().as_bytes(),
                    )?;
                }
                Ok(approved_entries)
            })
            .await?;
        Ok(())
    }

    async fn charge_allowance(&mut self, assessment: Assessment) -> ApiResult<()> {
        let quantity = assessment.quantity;
        if assessment.overrides_protection {
            return Err(create_refusal(
                "taking protected stock beyond this device's share needs a supervisor",
            ));
        }
        if quantity == UNKNOWN_QUANTITY {
            return Err(create_refusal(
                "this node cannot tell how much this writes off, so it needs a supervisor",
            ));
        }
        let charge = Charge {
            time_ms: self.state.node.read_wall_clock_ms(),
            quantity,
        };
        let (state, clerk) = (self.state.clone(), self.account.name.clone());
        Cost::Write
            .run(move || {
                let mut accounts = state.accounts.lock();
                let limit = accounts.get_write_off_limit();
                accounts.update_allowances(|allowances| allowances.add_charge(&clerk, charge)).map_err(|remainder| {
                    create_refusal(format!(
                        "a write-off of {quantity} needs a supervisor; a clerk may write off {limit} in 24 hours, and has {remainder} left"
                    ))
                })
            })
            .await?;
        self.charge = Some(charge);
        Ok(())
    }

    /// Lets the next request of a clerk be checked.
    pub fn release_permit(&mut self) {
        self.permit = None;
    }

    /// Returns the charge of the checked entries to the allowance, if `result` proves that this request saved none.
    pub async fn record_result(&mut self, result: &Result<SavedEntries, NodeError>) {
        let is_unsaved = match result {
            Ok(saved) => saved.is_retry,
            Err(error) => !error.is_possibly_saved(),
        };
        if let Some(charge) = self.charge.take().filter(|_| is_unsaved) {
            let (state, clerk) = (self.state.clone(), self.account.name.clone());
            let remove_charge = move || {
                let mut accounts = state.accounts.lock();
                accounts.update_allowances(|allowances| {
                    allowances.remove_charge(&clerk, charge);
                    Ok(())
                })
            };
            // After a failure, the clerk only needs a supervisor sooner.
            let _: ApiResult<()> = Cost::Write.run(remove_charge).await;
        }
    }
}

fn create_refusal(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "supervisor_required", message)
}

/// Shortens the names if they do not fit into one.
fn join_operator(clerk: &str, supervisor: &str) -> String {
    let max_length = MAX_NAME_BYTES - APPROVAL_SEPARATOR.len();
    let truncate = |name: &'_ str, other: &str| {
        name[..name.floor_char_boundary(max_length - other.len().min(max_length / 2))].to_owned()
    };
    [truncate(clerk, supervisor), truncate(supervisor, clerk)].join(APPROVAL_SEPARATOR)
}

/// Replaces each `operator` of the entry `json`. Its other values keep their text.
fn replace_operator(json: &RawValue, operator: &str) -> serde_json::Result<Box<RawValue>> {
    let mut fields: BTreeMap<String, Box<RawValue>> = serde_json::from_str(json.get())?;
    if let Some(value) = fields.get_mut("operator") {
        *value = to_raw_value(operator)?;
    }
    if let Some(value) = fields.get_mut("operations") {
        let parts: Vec<&RawValue> = serde_json::from_str(value.get())?;
        let parts: serde_json::Result<Vec<_>> = parts
            .iter()
            .map(|part| replace_operator(part, operator))
            .collect();
        *value = to_raw_value(&parts?)?;
    }
    to_raw_value(&fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_has_a_part_of_two_long_names() {
        let long_name = "م".repeat(64);
        for (clerk, supervisor) in [
            (&*long_name, "omar"),
            ("amina", &long_name),
            (&long_name, &long_name),
        ] {
            let operator = join_operator(clerk, supervisor);
            assert!((MAX_NAME_BYTES - 2..=MAX_NAME_BYTES).contains(&operator.len()));
            let (first, second) = operator.split_once(APPROVAL_SEPARATOR).unwrap();
            assert!(
                clerk.starts_with(first) && supervisor.starts_with(second) && second.len() >= 4
            );
        }
    }
}
