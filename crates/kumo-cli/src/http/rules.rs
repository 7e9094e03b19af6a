//! The version of the ledger's rules.

use axum::extract::State;
use kumo_chain::Change;
use kumo_ledger::Ledger;
use kumo_view::Application;

use super::error::ApiResult;
use super::members::apply_changes;
use super::operations::Receipt;
use super::read::WithLengths;
use super::request::Parameters;
use super::state::ApiState;

/// Raises the database's rules to the newest version that this node implements.
///
/// It needs an admin's node and a reachable majority of confirmers, and cannot be undone. A node with an
/// older release then stops applying entries and refuses writes until it is upgraded.
#[utoipa::path(post, path = "/v1/rules/upgrade",
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 8,000.")),
    responses((status = 200, description = "The change is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The change is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn upgrade_rules(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let change = Change::SetRulesVersion(Ledger.rules_version());
    apply_changes(&state, vec![change], &parameters.read).await
}

/// Asks for the upgrade if `version` is below the newest one.
pub fn describe_old_rules(version: u32) -> Option<String> {
    let newest_version = Ledger.rules_version();
    (version < newest_version).then(|| {
        format!(
            "the database uses rules version {version}, with which a merge can give wrong stock; once every \
             node runs this release, run `kumo rules upgrade` on an admin's node to use version {newest_version}"
        )
    })
}
