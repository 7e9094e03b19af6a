//! The HTTP API and the console. `docs/api.md` describes the routes.

mod access;
mod accounts;
mod audit;
mod body;
pub mod bundle;
mod client_stream;
pub mod clock;
mod conflict_groups;
mod console;
mod deliveries;
mod enrolment;
mod entry_schema;
mod error;
mod error_codes;
mod events;
pub mod fleet;
pub mod health;
mod history;
mod hold_delivery;
pub mod hub;
mod idempotency_keys;
mod imports;
pub mod invitations;
mod ledger;
mod lengths;
pub mod limits;
mod listener;
mod load_wait;
mod members;
mod metrics;
mod missing_outcomes;
mod names;
mod network;
mod openapi;
mod operations;
mod orders;
mod periods;
pub mod pinned_views;
mod policies;
mod read;
mod recovery;
mod repair_wait;
mod request;
mod request_metrics;
mod resource_usage;
mod rules;
mod scopes;
mod search;
mod server;
mod sessions;
mod site_reports;
mod state;
pub mod status;
mod stocktakes;
mod storage;
mod supervision;
pub mod uplink;
mod waivers;
mod waybills;
mod work;

use axum::http::{Method, StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router, middleware};
use kumo_node::Node;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::error::ApiError;
pub use self::lengths::Lengths;
pub use self::listener::serve_api;
pub use self::operations::NDJSON_MEDIA_TYPE;
pub use self::read::WithLengths;
use self::state::ApiState;
pub use self::work::divide_blocking_pool;

/// The prefix of the routes that take a document, and return operations without saving them.
pub const DRAFTS_PATH: &str = "/v1/drafts/";

/// Whether a request may change the node. `path` may have a gateway's prefix.
pub fn is_write(method: &Method, path: &str) -> bool {
    !method.is_safe() && !path.contains(DRAFTS_PATH) && !path.ends_with("/v1/sync")
}

fn list_routes() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(operations::post_operations))
        .routes(routes!(
            idempotency_keys::issue_idempotency_key,
            idempotency_keys::find_keyed_write
        ))
        .routes(routes!(imports::draft_import))
        .routes(routes!(waybills::generate_shipment_code))
        .routes(routes!(waybills::get_waybill))
        .routes(routes!(waybills::draft_dispatch))
        .routes(routes!(waybills::draft_receipt))
        .routes(routes!(waybills::read_qr_codes))
        .routes(routes!(deliveries::list_deliveries))
        .routes(routes!(deliveries::get_delivery_note))
        .routes(routes!(deliveries::draft_closure))
        .routes(routes!(orders::list_orders))
        .routes(routes!(orders::suggest_order))
        .routes(routes!(orders::draft_pick_list))
        .routes(routes!(stocktakes::get_stocktake_sheet))
        .routes(routes!(stocktakes::draft_stocktake))
        .routes(routes!(site_reports::draft_amendment))
        .routes(routes!(site_reports::get_site_report))
        .routes(routes!(site_reports::get_recall))
        .routes(routes!(network::get_network))
        .routes(routes!(site_reports::list_movements))
        .routes(routes!(sessions::list_accounts, sessions::add_account))
        .routes(routes!(sessions::remove_account))
        .routes(routes!(sessions::open_session, sessions::close_sessions))
        .routes(routes!(supervision::set_write_off_limit))
        .routes(routes!(periods::get_periods, periods::set_period_length))
        .routes(routes!(operations::get_receipt))
        .routes(routes!(ledger::list_stock))
        .routes(routes!(ledger::list_shipments))
        .routes(routes!(policies::list_sites))
        .routes(routes!(policies::list_items))
        .routes(routes!(policies::list_lots))
        .routes(routes!(policies::list_holds))
        .routes(routes!(hold_delivery::get_hold_delivery))
        .routes(routes!(policies::list_site_rights))
        .routes(routes!(audit::list_period_totals))
        .routes(routes!(audit::list_subjects))
        .routes(routes!(audit::list_card_lines))
        .routes(routes!(audit::list_competitors))
        .routes(routes!(ledger::list_losses))
        .routes(routes!(ledger::list_tasks))
        .routes(routes!(ledger::list_handoffs))
        .routes(routes!(ledger::list_reservations))
        .routes(routes!(ledger::list_conflicts))
        .routes(routes!(conflict_groups::list_conflict_groups))
        .routes(routes!(conflict_groups::list_group_conflicts))
        .routes(routes!(conflict_groups::correct_group))
        .routes(routes!(conflict_groups::resolve_group))
        .routes(routes!(ledger::list_early_receipts))
        .routes(routes!(ledger::list_values))
        .routes(routes!(ledger::get_value))
        .routes(routes!(audit::list_history))
        .routes(routes!(audit::list_unmarked_receipts))
        .routes(routes!(history::list_checkpoints))
        .routes(routes!(history::get_digest))
        .routes(routes!(pinned_views::pin_view))
        .routes(routes!(pinned_views::release_view))
        .routes(routes!(hub::get_hub_progress))
        .routes(routes!(events::stream_events))
        .routes(routes!(members::list_members, members::post_members))
        .routes(routes!(members::delete_member))
        .routes(routes!(fleet::list_fleet))
        .routes(routes!(health::get_health))
        .routes(routes!(health::record_backup))
        .routes(routes!(waivers::post_waiver))
        .routes(routes!(waivers::post_range_waiver))
        .routes(routes!(invitations::post_invitation))
        .routes(routes!(enrolment::draft_enrolment))
        .routes(routes!(enrolment::post_invitation_sheet))
        .routes(routes!(deliveries::list_equal_parts))
        .routes(routes!(rules::upgrade_rules))
        .routes(routes!(status::get_status))
        .routes(routes!(uplink::sync_view))
        .routes(routes!(clock::put_clock))
        .routes(routes!(status::trust_disk))
        .routes(routes!(status::trust_hubs))
        .routes(routes!(recovery::choose_chain))
        .routes(routes!(recovery::approve_admin))
        .routes(routes!(storage::acknowledge_loss))
        .routes(routes!(bundle::export_bundle, bundle::import_bundle))
        .routes(routes!(bundle::decrypt_bundle_key))
        .routes(routes!(metrics::get_metrics))
}

/// Returns the OpenAPI document of the API.
pub fn build_openapi_document() -> serde_json::Value {
    openapi::complete_document(list_routes().into_openapi())
}

/// Returns the API of `node`. Only the console's static files and the OpenAPI document are served
/// without `token`.
pub fn build_router(node: Node, token: String) -> Router {
    let state = ApiState::new(node, token);
    Router::from(list_routes())
        // A key may contain slashes, which an OpenAPI path cannot express.
        .route("/v1/kv/{key}/", get(ledger::get_value))
        .route("/v1/kv/{key}/{*rest}", get(ledger::get_value))
        .fallback(async |uri: Uri| ApiError::not_found(format!("there is no route {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("route {} does not take the method {method}", uri.path());
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "method_not_allowed",
                message,
            )
        })
        .layer(middleware::from_fn_with_state(
            state.clone(),
            repair_wait::retry_damaged_read,
        ))
        .layer(middleware::from_fn_with_state(
            state.clone(),
            missing_outcomes::convert_pruned_read,
        ))
        .layer(middleware::from_fn_with_state(
            state.clone(),
            load_wait::wait_for_loaded_view,
        ))
        .layer(middleware::from_fn_with_state(
            state.clone(),
            access::admit_request,
        ))
        .route(
            "/v1/openapi.json",
            get(async || Json(build_openapi_document())),
        )
        .merge(console::build_router())
        .with_state(state)
}
