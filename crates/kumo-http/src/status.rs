//! The node's status, and the operator's controls.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use kumo_chain::{ChainState, Role};
use kumo_ledger::{Ledger, query::HoldItem};
use kumo_log::{DatabaseId, PublicKey};
use kumo_node::{ConfirmerState, Node};
use kumo_view::{Application, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::fleet::SiteMerge;
use super::lengths::Lengths;
use super::limits::MAX_JSON_BYTES;
use super::read::WithLengths;
use super::request::{Parameters, ReadQuery, parse_json};
use super::rules::describe_old_rules;
use super::state::ApiState;
use crate::resource_usage::ResourceUsage;

/// Whether the node serves reads.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It has a usable view.
    Ready,
    /// It has no usable view yet.
    CatchingUp,
}

/// A link to another node.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Peer {
    /// Its member name, if it has one.
    pub name: Option<String>,
    /// The peer's key.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// `upstream`, `downstream`, `mesh` or `lateral`.
    pub kind: String,
    /// The number of checkpoints that it is known to have.
    pub checkpoint_count: u64,
    /// Whether it has reported that count, and has a usable view.
    #[serde(default)]
    pub ready: bool,
}

/// The progress of a snapshot's download.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SnapshotDownload {
    /// The snapshot's confirmed length.
    pub confirmed_length: u64,
    /// Its approximate size.
    pub byte_count: u64,
    /// The number of chunks in the snapshot.
    pub chunk_count: u64,
    /// The chunks that the node has.
    pub stored_chunk_count: u64,
}

/// The state of the node. Counters run from the start of the process.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The node's member name, once it has learned that it is a member.
    pub name: Option<String>,
    /// The node's roles.
    #[schema(value_type = Vec<String>)]
    pub roles: Vec<Role>,
    /// The node's site.
    pub site: Option<String>,
    /// The node's key.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// The hash of the genesis record.
    #[schema(value_type = String)]
    pub database_id: DatabaseId,
    /// The address for peers.
    pub listen: String,
    /// The version of the program.
    pub version: String,
    /// Changes at each start of the node, and so after a wipe or a restore.
    #[serde(default)]
    pub run_id: String,
    /// The version of the ledger's rules that the database uses. Null while the node has no view.
    pub rules_version: Option<u32>,
    /// The newest version of the rules that this node implements.
    #[serde(default)]
    pub newest_rules_version: u32,
    /// Whether the node serves reads.
    pub state: NodeState,
    /// Whether a majority of confirmers is reachable.
    pub quorum: bool,
    /// The member name of the confirmer that proposes checkpoints.
    pub leader: Option<String>,
    /// `current` or `recovering` on a confirmer.
    pub confirmer_state: Option<String>,
    /// Why confirmation is waiting and what to do, in plain terms.
    pub confirmation_wait: Option<String>,
    /// The rebooted hubs, if confirmation resumes once an admin passes them to `/v1/confirmer/trust-hubs`. Otherwise empty.
    pub resumable_hubs: Vec<String>,
    /// What else needs an operator's attention.
    pub problems: Vec<String>,
    /// What the ledger asks a person to do, though the node works.
    #[serde(default)]
    pub notices: Vec<String>,
    /// Risks to a database that works, such as its configuration, or on a hub the other hubs that do not vote.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Whether `warnings` names hubs that have not voted for 10 s. `/v1/health` has the details.
    #[serde(default)]
    pub has_hub_fault: bool,
    /// The number of checkpoints that the node holds.
    pub checkpoint_count: u64,
    /// The checkpoints that reads show. Null while the node has no view.
    pub applied_checkpoint_count: Option<u64>,
    /// The highest checkpoint count that the peers have or are fetching.
    pub known_checkpoint_count: u64,
    /// The confirmed entries that the view is known to lack. A node without a link to a hub may lack more.
    #[serde(default)]
    pub lag_entry_count: u64,
    /// The stored entries that have a `decision`, and that the view has not confirmed yet.
    #[serde(default)]
    pub decided_entry_count: usize,
    /// The holds that a hub has reported, and that the view lacks. The precheck refuses their lots already.
    #[serde(default)]
    pub reported_holds: Vec<HoldItem>,
    /// The confirmed length of the certified snapshot that the node stores, or 0.
    pub snapshot_length: u64,
    /// The snapshot that the node is downloading.
    pub snapshot_download: Option<SnapshotDownload>,
    /// The merge of this node's site. A hub lists up to 8 merges, those with the largest uploads first.
    #[serde(default)]
    pub merges: Vec<SiteMerge>,
    /// On a hub, about how many unconfirmed entries the camps have announced to all hubs together. 0 on a device.
    #[serde(default)]
    pub fleet_backlog_count: u64,
    /// On the hub that reconciles counts, the last confirmed length at which none was left to reconcile. Otherwise null.
    #[serde(default)]
    pub reconciled_length: Option<u64>,
    /// The unconfirmed entries that this node wrote.
    pub own_unconfirmed_count: u64,
    /// The entries that wait for their dependencies.
    pub staged_entry_count: u64,
    /// The entries of other nodes' backlogs that this node holds, and shows only once they are confirmed or in an outage.
    #[serde(default)]
    pub hidden_entry_count: u64,
    /// Null if the node has reached no hub since it started.
    pub seconds_since_hub_contact: Option<f64>,
    /// The time that the node would stamp on an entry, in milliseconds since 1970.
    #[serde(default)]
    pub time_ms: i64,
    /// The same instant by the last sample of a hub's clock, or `time_ms` without one.
    #[serde(default)]
    pub hub_time_ms: i64,
    /// The number of heads of the held entries.
    pub head_count: usize,
    /// The linked peers.
    pub peers: Vec<Peer>,
    /// Bytes sent to peers since the process started.
    pub bytes_sent: u64,
    /// Bytes received from peers since the process started.
    pub bytes_received: u64,
    /// The bytes and the budget of the site's uplink.
    #[serde(default)]
    pub uplink: super::uplink::Uplink,
    /// Executions of entries, repeated ones included.
    pub entries_applied: u64,
    /// The process's CPU time and memory.
    #[serde(flatten)]
    pub usage: ResourceUsage,
    /// Internal counters, for diagnosis. Their names may change.
    pub counters: std::collections::BTreeMap<String, u64>,
}

/// Returns the status, with the lengths of the view of `kind`; they are 0 without a view.
pub async fn collect_status(node: &Node, kind: ViewKind) -> ApiResult<(Status, Lengths)> {
    let mut replica = node.get_status().await?;
    node.add_dial_failures(&mut replica);
    let links = node.get_link_counters();
    let view_status = node.get_view_status();
    let readable_view = node.read_view(kind).ok();
    let state = if readable_view.is_some() {
        NodeState::Ready
    } else {
        NodeState::CatchingUp
    };
    let reader = readable_view.or_else(|| node.read_stored_view(kind));
    let describe_peer = |peer: kumo_node::PeerStatus| Peer {
        name: peer.name,
        public_key: peer.key,
        kind: format!("{:?}", peer.kind).to_lowercase(),
        checkpoint_count: peer.checkpoint_count,
        ready: peer.is_ready,
    };
    let describe_confirmer = |state| match state {
        ConfirmerState::Current => "current".to_owned(),
        ConfirmerState::Recovering => "recovering".to_owned(),
    };
    let chain = reader.as_ref().map(|reader| reader.chain());
    let rules_version = chain.map(|chain| chain.rules_version());
    let rules_notice = match rules_version.filter(|_| state == NodeState::Ready) {
        Some(version) => describe_old_rules(node, version).await?,
        None => None,
    };
    let plan_notice = chain.and_then(|chain| describe_exceeded_plan(node, chain));
    let backlog_notice =
        (reader.as_ref()).and_then(|reader| describe_outdated_backlogs(node, reader));
    // The status must be available with unreadable rows, which `problems` reports.
    let reported_holds = (reader.as_ref())
        .and_then(|reader| kumo_ledger::list_reported_holds(&reader.urgent_rows(), reader).ok())
        .unwrap_or_default();
    let hub_fault = (replica.hub_health.as_ref())
        .and_then(|health| super::health::describe_hub_faults(health, replica.name.as_deref()));
    let time_ms = node.read_wall_clock_ms();
    let status = Status {
        time_ms,
        hub_time_ms: time_ms.saturating_add(node.read_clock_state().get_hub_offset_ms()),
        rules_version,
        newest_rules_version: Ledger.rules_version(),
        notices: describe_reported_holds(&reported_holds)
            .into_iter()
            .chain(rules_notice)
            .chain(plan_notice)
            .chain(backlog_notice)
            .chain(chain.and_then(|chain| describe_blocked_reconciler(node, chain)))
            .chain(describe_wrong_clock(node))
            .chain(super::uplink::describe_ignored_budget(&replica.uplink))
            .collect(),
        has_hub_fault: hub_fault.is_some(),
        warnings: (hub_fault.into_iter())
            .chain(chain.and_then(|chain| describe_single_admin(node, chain)))
            .collect(),
        applied_checkpoint_count: chain.map(|chain| chain.checkpoint_count()),
        lag_entry_count: reader.as_ref().map_or(replica.known_length, |reader| {
            replica.known_length.max(reader.get_reported_length()) - reader.confirmed_length()
        }),
        decided_entry_count: (reader.as_ref()).map_or(0, ViewReader::count_reported_decisions),
        reported_holds,
        name: replica.name,
        roles: replica.roles.iter().collect(),
        site: node.settings().site.clone(),
        public_key: node.public_key(),
        database_id: node.database(),
        run_id: format!("{:016x}", node.run_id()),
        listen: node.listen_address().to_string(),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        state,
        quorum: replica.has_quorum,
        leader: replica.leader,
        confirmer_state: replica.confirmer_state.map(describe_confirmer),
        confirmation_wait: replica.confirmation_wait,
        resumable_hubs: replica.resumable_hubs,
        problems: replica.problems,
        checkpoint_count: replica.checkpoint_count,
        known_checkpoint_count: replica.known_checkpoint_count,
        snapshot_length: replica.snapshot_length,
        snapshot_download: replica.snapshot_download.map(|progress| SnapshotDownload {
            confirmed_length: progress.confirmed_length,
            byte_count: progress.byte_count,
            chunk_count: progress.chunk_count,
            stored_chunk_count: progress.stored_chunk_count,
        }),
        merges: replica.merges.into_iter().map(SiteMerge::from).collect(),
        own_unconfirmed_count: replica.own_unconfirmed_count,
        fleet_backlog_count: replica.fleet_backlog_count,
        reconciled_length: node.get_reconciled_length(),
        staged_entry_count: replica.staged_entry_count,
        hidden_entry_count: replica.hidden_entry_count,
        seconds_since_hub_contact: (replica.last_hub_contact_ms).map(|contact_ms| {
            node.read_wall_clock_ms().saturating_sub(contact_ms).max(0) as f64 / 1000.0
        }),
        head_count: reader
            .as_ref()
            .map_or(0, |reader| reader.count_heads(node.public_key())),
        peers: replica.peers.into_iter().map(describe_peer).collect(),
        uplink: super::uplink::Uplink::new(&replica.uplink, time_ms),
        bytes_sent: links.bytes_sent,
        bytes_received: links.bytes_received,
        entries_applied: view_status.entries_applied,
        usage: ResourceUsage::measure(),
        counters: replica
            .counters
            .into_iter()
            .chain([
                ("connections", links.connection_count),
                ("link_timeouts", links.timeout_count),
            ])
            .map(|(name, value)| (name.to_owned(), value))
            .collect(),
    };
    Ok((
        status,
        reader.as_ref().map(Lengths::from).unwrap_or_default(),
    ))
}

/// The stock rows of the view do not show those lots as held yet.
fn describe_reported_holds(holds: &[HoldItem]) -> Option<String> {
    const MAX_LOT_COUNT: usize = 5;
    let describe_lot = |hold: &HoldItem| format!("lot {:?} of {:?}", hold.lot, hold.item);
    let mut lots = Vec::from_iter(holds.iter().take(MAX_LOT_COUNT).map(describe_lot));
    lots.extend(
        (holds.len() > MAX_LOT_COUNT).then(|| format!("and {} more", holds.len() - MAX_LOT_COUNT)),
    );
    (!lots.is_empty()).then(|| {
        format!(
            "a hub reports a recall that this device's figures do not show yet; set aside {}",
            lots.join(", ")
        )
    })
}

/// Cards and reports date an entry by the corrected wall clock of its writer.
fn describe_wrong_clock(node: &Node) -> Option<String> {
    let state = node.read_clock_state();
    let (offset_seconds, consequence) = match state.correction_ms {
        0 if state.majority_sample.is_some() => (
            node.read_hub_offset_ms() / 1000,
            "the time of most other hubs, which its entries get instead",
        ),
        0 => (
            node.read_hub_offset_ms() / 1000,
            "its hub's, so cards and reports show the entries of one of them at the wrong time",
        ),
        correction_ms => (
            correction_ms / 1000,
            "the time that it has from a hub, which its entries get instead",
        ),
    };
    let direction = if offset_seconds > 0 {
        "behind"
    } else {
        "ahead of"
    };
    (offset_seconds.unsigned_abs() > kumo_ledger::MAX_CLOCK_DIFFERENCE_SECONDS).then(|| {
        let duration = jiff::SignedDuration::from_secs(offset_seconds.abs());
        format!("this device's clock is {duration:#} {direction} {consequence}; set the clock")
    })
}

/// Names the members with an outdated backlog: all on a hub or an admin, and otherwise only the node's own.
fn describe_outdated_backlogs(node: &Node, reader: &ViewReader) -> Option<String> {
    const MAX_NAME_COUNT: usize = 5;
    let member = reader.chain().membership().get_member(&node.public_key())?;
    let is_operator = member.roles.contains(Role::Admin) || member.roles.contains(Role::Confirmer);
    // The status must be available with unreadable rows, which `problems` reports.
    let mut names = kumo_ledger::list_outdated_writers(reader).ok()?;
    names.retain(|name| is_operator || *name == member.name);
    let other_count = names.drain(MAX_NAME_COUNT.min(names.len())..).count();
    names.extend((other_count > 0).then(|| format!("and {other_count} more")));
    (!names.is_empty()).then(|| {
        format!("an outdated backlog of {} has merged, and its counts and receipts could not be compared with later entries; count the rows that need a recount", names.join(", "))
    })
}

/// On a hub, says why concurrent counts may stay flagged.
fn describe_blocked_reconciler(node: &Node, chain: &ChainState) -> Option<String> {
    chain.confirmers().find_index(&node.public_key())?;
    let is_writer = |key| chain.membership().get_roles(key).contains(Role::Writer);
    match node.get_first_checkpoint_index() {
        _ if !chain.confirmers().keys.iter().any(is_writer) => Some(
            "no hub has the writer role, so none reconciles concurrent counts; give a hub that role with `kumo member add`, which must also list the roles that it keeps".into(),
        ),
        0 => None,
        index => Some(format!(
            "this hub lacks the history before checkpoint {index}, so it has no cards or reports of its own, and cannot reconcile counts that need those entries; let it reach a hub that has them, or import a bundle with all history"
        )),
    }
}

/// On a hub or an admin, asks for a second admin.
fn describe_single_admin(node: &Node, chain: &ChainState) -> Option<String> {
    let [key] = chain.membership().get_keys_with_role(Role::Admin)[..] else {
        return None;
    };
    let is_hub = chain.confirmers().find_index(&node.public_key()).is_some();
    let name = &chain.membership().get_member(&key)?.name;
    (is_hub || key == node.public_key()).then(|| {
        format!("{name:?} is the only admin; give a second member that role with `kumo member add`, which must also list the roles that it keeps")
    })
}

/// On a hub, asks for a higher planned count once the database has grown past it.
fn describe_exceeded_plan(node: &Node, chain: &ChainState) -> Option<String> {
    chain.confirmers().find_index(&node.public_key())?;
    let hub_count = chain.confirmers().keys.len();
    let planned_count = chain
        .genesis()
        .get_max_confirmer_count(node.settings().planned_hubs.map(u8::from));
    (hub_count > planned_count).then(|| {
        let full_count = chain.compute_full_confirmer_count();
        format!(
            "the database has {hub_count} hubs but planned {planned_count}, so disk images from when it had fewer \
             could confirm another history; set `planned_hubs = {full_count}` or more in this hub's kumo.toml, \
             restart it, and replace its older backups"
        )
    })
}

/// Returns the node's status, also while it is catching up.
#[utoipa::path(get, path = "/v1/status", params(ReadQuery),
    responses((status = 200, description = "The status", body = inline(WithLengths<Status>))))]
pub async fn get_status(
    State(state): State<ApiState>,
    Parameters { read, .. }: Parameters,
) -> ApiResult {
    if read.min_confirmed_length.is_some() {
        read.open_view(&state).await?;
    }
    let (status, lengths) = collect_status(&state.node, read.view_kind()).await?;
    lengths.respond(status)
}

/// The error of the node's wall clock.
/// The hubs whose disks an admin trusts.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HubNames {
    /// The member names of rebooted hubs.
    hubs: Vec<String>,
}

/// Declares, on an admin, that the disks of the named hubs are not old copies.
#[utoipa::path(post, path = "/v1/confirmer/trust-hubs", request_body = HubNames,
    responses((status = 200, description = "The hubs are current, or there is a quorum", body = Object)))]
pub async fn trust_hubs(State(state): State<ApiState>, body: Body) -> ApiResult<Json<Value>> {
    let HubNames { hubs } = parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    state.node.trust_hubs(&hubs).await?;
    Ok(Json(json!({"trusted": true})))
}

/// Parameters of `POST /v1/confirmer/trust-disk`.
#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TrustQuery {
    /// Gives up the confirmed entries that the disk lacks. Without it, a hub that knows of a loss answers 409 `hub_lost_data`.
    #[serde(default)]
    accept_data_loss: bool,
}

/// Declares that this confirmer's disk is not an old copy.
///
/// It then votes again after a reboot, without waiting for the other confirmers. If the disk was
/// restored from a backup, confirmed entries can be lost.
#[utoipa::path(post, path = "/v1/confirmer/trust-disk", params(TrustQuery),
    responses((status = 200, description = "The confirmer is current", body = Object)))]
pub async fn trust_disk(
    State(state): State<ApiState>,
    parameters: Parameters<TrustQuery>,
) -> ApiResult<Json<Value>> {
    let status = state.node.get_status().await?;
    if status.confirmer_state.is_none() && !status.is_candidate {
        return Err(ApiError::new(
            axum::http::StatusCode::FORBIDDEN,
            "not_confirmer",
            "this node is not a confirmer",
        ));
    }
    match parameters.route.accept_data_loss {
        true => state.node.accept_data_loss().await?,
        false => state.node.trust_disk().await?,
    }
    Ok(Json(json!({"trusted": true})))
}
