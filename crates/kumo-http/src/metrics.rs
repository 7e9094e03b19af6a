//! Prometheus metrics.

use axum::extract::State;
use axum::http::header;
use kumo_view::ViewKind;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::error::{ApiError, ApiResult};
use super::health::{DEFAULT_THRESHOLD_SECONDS, collect_health};
use super::lengths::Lengths;
use super::request_metrics::RequestMetrics;
use super::state::ApiState;
use super::status::{NodeState, Status, collect_status};

const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

fn build_registry(status: &Status, lengths: Lengths, requests: &RequestMetrics) -> Registry {
    let mut registry = Registry::with_prefix("kumo");
    register_state_gauges(&mut registry, status, lengths);
    register_size_gauges(&mut registry, status);
    for (name, help, value) in [
        ("sent_bytes", "Bytes sent to peers", status.bytes_sent),
        (
            "received_bytes",
            "Bytes received from peers",
            status.bytes_received,
        ),
        (
            "entries_applied",
            "Executions of entries, repeated ones included",
            status.entries_applied,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    // An absent series would trigger no alert.
    registry.register(
        "hub_contact_age_seconds",
        "Time since a hub was last reached, or infinity if none ever was",
        ConstGauge::new(status.seconds_since_hub_contact.unwrap_or(f64::INFINITY)),
    );
    registry.register(
        "cpu_seconds",
        "CPU time of the process",
        ConstCounter::new(status.usage.cpu_seconds),
    );
    status.uplink.register_metrics(&mut registry);
    requests.register_metrics(&mut registry);
    registry
}

fn register_state_gauges(registry: &mut Registry, status: &Status, lengths: Lengths) {
    let is_recovering = status.confirmer_state.as_deref() == Some("recovering");
    for (name, help, value) in [
        (
            "confirmed_length",
            "Entries in the confirmed prefix",
            lengths.confirmed_length,
        ),
        ("length", "Entries in the order", lengths.length),
        (
            "ready",
            "1 unless the node is catching up",
            (status.state == NodeState::Ready).into(),
        ),
        (
            "quorum",
            "1 if a majority of confirmers is reachable",
            status.quorum.into(),
        ),
        (
            "leader",
            "1 on the leader",
            (status.leader.is_some() && status.leader == status.name).into(),
        ),
        (
            "recovering",
            "1 on a confirmer that may not vote yet",
            is_recovering.into(),
        ),
        (
            "problems",
            "Problems that the status lists, and its warning about hubs that do not vote",
            status.problems.len() as u64 + u64::from(status.has_hub_fault),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_size_gauges(registry: &mut Registry, status: &Status) {
    for (name, help, value) in [
        (
            "checkpoints",
            "Checkpoints that the node holds",
            status.checkpoint_count,
        ),
        (
            "known_checkpoints",
            "Highest checkpoint count among the peers",
            status.known_checkpoint_count,
        ),
        (
            "snapshot_length",
            "Confirmed length of the stored snapshot",
            status.snapshot_length,
        ),
        (
            "own_unconfirmed_entries",
            "Unconfirmed entries that this node wrote",
            status.own_unconfirmed_count,
        ),
        (
            "fleet_backlog_entries",
            "Unconfirmed entries that the camps have announced to all hubs",
            status.fleet_backlog_count,
        ),
        (
            "staged_entries",
            "Entries that wait for their dependencies",
            status.staged_entry_count,
        ),
        (
            "heads",
            "Heads of the latest view",
            status.head_count as u64,
        ),
        ("peers", "Links to other nodes", status.peers.len() as u64),
        (
            "resident_memory_bytes",
            "Resident memory",
            status.usage.rss_bytes,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

/// Converts OpenMetrics, the only text that the library encodes. In Prometheus's format the metadata
/// of a counter has the samples' `_total` suffix, and there is no `# EOF` line.
fn convert_to_prometheus_text(open_metrics: &str) -> String {
    let counter_names = open_metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let text = open_metrics.trim_end_matches("# EOF\n").to_owned();
    counter_names.fold(text, |text, name| {
        text.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

/// Returns Prometheus metrics, also while the node is catching up.
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "Prometheus text", body = String, content_type = "text/plain")))]
pub async fn get_metrics(State(state): State<ApiState>) -> ApiResult {
    let (status, lengths) = collect_status(&state.node, ViewKind::Latest).await?;
    let mut text = String::new();
    let health = collect_health(&state, DEFAULT_THRESHOLD_SECONDS, usize::MAX).await?;
    let mut registry = build_registry(&status, lengths, &state.request_metrics);
    if let Some(health) = health {
        health.register_metrics(&mut registry);
    }
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(ApiError::internal)?;
    Ok(lengths.attach((
        [(header::CONTENT_TYPE, MEDIA_TYPE)],
        convert_to_prometheus_text(&text),
    )))
}
