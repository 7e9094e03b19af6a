//! The ledger as an [`Application`] of the view engine.

use kumo_view::{
    Application, Conflict, Context, KeyList, Outcome, Reason, RequestPart, RowReader, Rows,
    Transaction, ViewError, Writer,
};

use crate::entry_keys::{LazyTransaction, declare_entry_keys, may_exceed_value_limit};
use crate::identity::Identity;
use crate::names::{NameError, clean_operation, has_unclean_name};
use crate::observed::Fact;
use crate::operation::{
    Malformed, Operation, count_operations, list_resolved_ids, visit_encoded_operations,
    visit_operations,
};
use crate::prefix::Prefix;
use crate::query::waybills::repeats_delivery;
use crate::reason;
use crate::rows::{Table, encode_integer};
use crate::rules::{ExactExecutor, Executor, check_reserved_withdrawal, declare_keys};

/// The highest version that a node applies, creates a database with, or upgrades one to. Earlier versions are frozen.
const NEWEST_RULES_VERSION: u32 = 4;
/// A conflict and its tombstone have up to about 1 MiB each, so this many stay within the 128 MiB of one operation.
const MAX_UNMEASURED_DECISION_COUNT: usize = 64;

/// The rules of stock, reservations, tasks, handoffs and key-value rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ledger;

impl Application for Ledger {
    fn name(&self) -> &'static str {
        "kumo-ledger"
    }

    fn rules_version(&self) -> u32 {
        NEWEST_RULES_VERSION
    }

    fn reasons(&self) -> &'static [Reason] {
        reason::ALL
    }

    fn declare_keys(&self, bytes: &[u8], keys: &mut KeyList) {
        if !may_exceed_value_limit(bytes) {
            declare_entry_keys(bytes, keys);
        }
    }

    fn apply(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        let mut lazy = None;
        let transaction = LazyTransaction::wrap_if_large(bytes, transaction, &mut lazy);
        let mut executor = Executor::new(context, transaction);
        let mut is_escrowed = true;
        let mut check_escrow = |operation: &Operation<'_>| {
            is_escrowed &=
                matches!(operation, Operation::Issue(issue) if issue.reservation.is_some());
        };
        let is_version_2 = context.rules_version() >= 2;
        let verdict = if context.rules_version() >= 3 {
            ExactExecutor::new(&mut executor).visit_entry(bytes, |executor, operation, _, step| {
                check_escrow(operation);
                step(executor)
            })
        } else if Prefix::is_next(bytes) {
            Err(Reason::MALFORMED)
        } else if is_version_2 && let ids @ [_, ..] = &list_resolved_ids(bytes)[..] {
            return (executor.visit_resolution(bytes, ids, |executor, _, _, step| step(executor)))
                .into();
        } else {
            visit_encoded_operations::<true, Reason>(
                bytes,
                is_version_2,
                |operation, observed, _| {
                    check_escrow(operation);
                    executor.execute(operation, observed)
                },
            )
        };
        if is_escrowed && verdict.is_ok() {
            executor.transaction.mark_escrowed();
        }
        verdict.into()
    }

    fn record_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> bool {
        let mut lazy = None;
        let transaction = LazyTransaction::wrap_if_large(bytes, transaction, &mut lazy);
        if context.rules_version() < 2 || count_operations(bytes).is_none() {
            return true;
        }
        if context.rules_version() >= 3 {
            let mut executor = Executor::new(context, transaction);
            // Only forged fields fail, since this changes no quantity.
            return ExactExecutor::new(&mut executor)
                .record_rejection(bytes, reason)
                .unwrap_or(true);
        }
        if Prefix::is_next(bytes) {
            return true;
        }
        let is_decision = contains_operation(bytes, |operation| operation.is_decision());
        // A revoked writer's entry affects the rows only once a member corrects it.
        if reason != Reason::WRITER_REVOKED {
            let mut executor = Executor::new(context, transaction);
            // This changes no quantity on hand, so no check fails.
            let _ = match is_decision {
                true => executor.record_rejected_decisions(bytes),
                false => executor.record_rejected_entry(bytes),
            };
        }
        // The conflict that a decision closes is either closed already or still open.
        !is_decision
    }

    fn record_expected_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) {
        if context.rules_version() >= 3
            && reason != Reason::DUPLICATE
            && count_operations(bytes).is_some()
        {
            // This changes no quantity, so no check fails.
            let _ = ExactExecutor::new(&mut Executor::new(context, transaction))
                .record_refused_entry(bytes);
        }
    }

    fn attach_request(
        &self,
        bytes: &[u8],
        mut request: RequestPart,
        writer: &Writer,
    ) -> Option<Vec<u8>> {
        let (prefix, operation) = Prefix::split_entry(bytes).ok()?;
        // The retry of a group's action may name other conflicts, and is then another request.
        if !contains_operation(bytes, |operation| !operation.is_decision()) {
            request.request_hash =
                Identity::from_value(&(request.request_hash, operation)).to_bytes();
        }
        (writer.rules_version >= 3).then(|| {
            Prefix {
                request: Some(request),
                ..prefix
            }
            .encode_entry(operation)
        })
    }

    /// Cleans the names of a writer that bypasses the HTTP API. A blank name has no clean spelling, and stays.
    fn normalize_operation(
        &self,
        bytes: &[u8],
        rows: &dyn Rows,
        is_member: &dyn Fn(&str) -> bool,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        if !has_unclean_name(bytes) || count_operations(bytes).is_none() {
            return Ok(None);
        }
        match clean_operation(bytes, rows, is_member) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(NameError::Blank(_)) => Ok(None),
            Err(NameError::View(error)) => Err(error),
        }
    }

    /// Records in each operation what the writer sees, after the earlier operations of its batch.
    fn prepare(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Option<Vec<u8>> {
        let mut lazy = None;
        let transaction = LazyTransaction::wrap_if_large(bytes, transaction, &mut lazy);
        let mut executor = Executor::new(context, transaction);
        if context.rules_version() >= 3 {
            let prepared = ExactExecutor::new(&mut executor).prepare_entry(bytes);
            return prepared.ok().or_else(|| mark_as_new_entry(bytes, context));
        }
        let has_resolution = !list_resolved_ids(bytes).is_empty();
        let (mut prepared, mut copied_length) = (Vec::with_capacity(2 * bytes.len()), 0);
        let mut keys = KeyList::default();
        // A client may pass `instance` under any rules version, and only version 2's grammar has it.
        let result =
            visit_encoded_operations::<true, Reason>(bytes, true, |operation, observed, range| {
                prepared.extend_from_slice(&bytes[copied_length..range.end]);
                copied_length = range.end;
                let start = prepared.len() - range.len();
                let instance = observed
                    .get(Fact::UnmatchedInstance)
                    .filter(|_| !observed.has_recorded_field());
                let is_stale =
                    instance.is_some() && executor.read_instance_checksum(operation) != instance;
                // A stale count is saved, and requests a recount.
                let instance =
                    instance.filter(|_| !is_stale || matches!(operation, Operation::Count(_)));
                if let Some(instance) = instance {
                    let field_length = 1 + encode_integer(instance, &mut [0; _]).len();
                    prepared.truncate(prepared.len() - field_length);
                }
                if observed.is_empty() || instance.is_some() {
                    executor.write_observations(
                        operation,
                        has_resolution,
                        is_stale,
                        &mut prepared,
                    )?;
                }
                let is_in_batch = range.start > 0;
                if is_in_batch {
                    // A rejected operation may be saved, and applied by a later merge, so preparation goes on.
                    let _ = visit_operations::<false, Reason>(
                        &prepared[start..],
                        |operation, observed| executor.execute_outlined(operation, observed),
                    );
                    declare_keys(operation, &mut keys);
                    executor.next_slot = keys.len();
                }
                Ok(())
            });
        prepared.extend_from_slice(&bytes[copied_length..]);
        (result.is_ok() && prepared != bytes).then_some(prepared)
    }

    fn find_refusal(
        &self,
        operation: &[u8],
        read_row: &RowReader<'_>,
    ) -> Result<Option<Reason>, ViewError> {
        Ok(repeats_delivery(read_row, operation)?.then_some(reason::NOT_FOUND))
    }

    /// Rules versions 1 and 2 do not limit the size of the conflicts that one batch closes. The writer has measured
    /// only the decisions that it applied to a conflict or a tombstone.
    fn may_exceed_row_limit(
        &self,
        operation: &[u8],
        outcome: Outcome,
        writer: &Writer,
        rows: &dyn Rows,
    ) -> Result<bool, ViewError> {
        if writer.rules_version >= 3 {
            return Ok(false);
        }
        let mut ids = Vec::new();
        // A merge executes no operation that follows a malformed one.
        let _ = visit_operations::<false, Malformed>(operation, |operation, _| {
            if let Operation::ResolveConflict(id) | Operation::CorrectConflict(id) = operation {
                ids.push(*id);
            }
            Ok(())
        });
        if ids.len() <= MAX_UNMEASURED_DECISION_COUNT {
            return Ok(false);
        }
        let mut unmeasured_count = 0;
        for id in ids {
            let tombstone_key = Table::ConflictTombstone.encode_key(&[id.to_string().as_bytes()]);
            let is_measured = outcome.is_applied()
                && (rows.get(&Conflict::encode_key(id))?.is_some()
                    || rows.get(&tombstone_key)?.is_some());
            unmeasured_count += usize::from(!is_measured);
        }
        Ok(unmeasured_count > MAX_UNMEASURED_DECISION_COUNT)
    }

    fn is_guaranteed(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        confirmed: &dyn Rows,
    ) -> Result<bool, ViewError> {
        let mut read_result = Ok(());
        let verdict = visit_operations::<false, Reason>(operation, |operation, observed| {
            let withdrawal = operation.withdrawal().ok_or(reason::NOT_FOUND)?;
            let name = withdrawal.reservation.ok_or(reason::NOT_FOUND)?;
            // Its writer saw no reservation or no goods that cover it, so it depends on other entries.
            if observed.get(Fact::Shortage).is_some()
                || observed.state.is_some_and(|state| !state.is_settled)
            {
                return Err(reason::INSUFFICIENT_STOCK);
            }
            let row = confirmed.get(&Table::Reservation.encode_key(&[name]));
            let row = row.unwrap_or_else(|error| {
                read_result = Err(error);
                None
            });
            let writer = context.writer.name.as_bytes();
            check_reserved_withdrawal(row.as_deref(), withdrawal, observed, writer).map(drop)
        });
        read_result.map(|()| verdict.is_ok())
    }

    fn get_legacy_table(&self) -> Option<kumo_view::LegacyTable> {
        Some(crate::rules::LEGACY_TABLE)
    }

    fn may_use_escrow(&self, operation: &[u8]) -> bool {
        contains_operation(operation, |operation| {
            matches!(operation, Operation::ReleaseReservation(_))
                || (operation.withdrawal())
                    .is_some_and(|withdrawal| withdrawal.reservation.is_some())
        })
    }
}

/// Adds a unique request to a client's entry `bytes` that has the recorded fields of version 2. The outcome of
/// an entry without a prefix can depend on the outcome that its writer saw, which a new entry does not have yet.
fn mark_as_new_entry(bytes: &[u8], context: &Context<'_>) -> Option<Vec<u8>> {
    let request = RequestPart {
        request_hash: Identity::from_value(&(context.id.log.0, context.id.index)).to_bytes(),
        index: 0,
    };
    let prefix = Prefix {
        request: Some(request),
        states: None,
    };
    (context.rules_version() >= 4 && !Prefix::is_next(bytes) && count_operations(bytes).is_some())
        .then(|| prefix.encode_entry(bytes))
}

/// Returns the oldest version of the rules under which a client's `operation` is well formed.
pub fn get_required_rules_version(operation: &[u8]) -> u32 {
    let mut needs_version_2 = false;
    let result = visit_operations::<false, Malformed>(operation, |operation, observed| {
        needs_version_2 |= observed.has_recorded_field()
            || matches!(operation, Operation::CorrectConflict(_))
            || matches!(operation, Operation::AcceptHandoff(_, acceptance) if acceptance.route.is_some());
        Ok(())
    });
    1 + u32::from(needs_version_2 && result.is_ok() && count_operations(operation).is_some())
}

/// Whether the operation in `bytes`, or any operation of a batch, matches `predicate`.
pub(crate) fn contains_operation(bytes: &[u8], predicate: impl Fn(&Operation<'_>) -> bool) -> bool {
    let mut is_found = false;
    let result = visit_operations::<false, Malformed>(bytes, |operation, _| {
        is_found |= predicate(operation);
        Ok(())
    });
    is_found && result.is_ok()
}
