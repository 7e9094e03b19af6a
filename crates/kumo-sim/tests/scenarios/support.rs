//! Helpers shared by the scenarios.

use std::time::Duration;

use kumo_chain::{Change, Role};
use kumo_ledger::query::{self, PageRequest};
use kumo_log::{EntriesBuilder, EntryFields, Head, LogWriter, Payload, batch::Batch};
use kumo_replica::Status;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId, WriteState};
use kumo_view::{Receipt, ViewKind, ViewReader};

pub type TestResult = Result<(), Violation>;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const FIRST_PAGE: PageRequest<'static> = PageRequest {
    after: None,
    limit: 1000,
};
pub const PUT: &str = r#"{"type":"kv.put","key":"k","value":1}"#;
pub const CONFIRMER_ROLES: &[Role] = &[Role::Admin, Role::Writer, Role::Confirmer];
pub const ADMIN_ROLES: &[Role] = &[Role::Admin, Role::Writer];

/// Starts a cluster, and runs it until every member is ready.
pub fn start_cluster_with(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(config)?;
    cluster.converge()?;
    Ok(cluster)
}

pub fn start_cluster(hub_count: usize, device_count: usize) -> Result<Cluster, Violation> {
    start_cluster_with(ClusterConfig::new(hub_count, device_count))
}

pub fn run_seconds(cluster: &mut Cluster, seconds: u64) -> TestResult {
    cluster.run_for(Duration::from_secs(seconds))
}

pub fn wait_for_reply(cluster: &mut Cluster, write: WriteId) -> Result<WriteState, Violation> {
    cluster.run_until(TIMEOUT, |cluster| {
        *cluster.get_write_state(write) != WriteState::Pending
    })?;
    Ok(cluster.get_write_state(write).clone())
}

/// Writes `operations` without a precheck, and waits until they are saved.
pub fn save_operations(
    cluster: &mut Cluster,
    node: NodeId,
    operations: &[impl AsRef<str>],
) -> Result<WriteId, Violation> {
    let write = cluster.write_operations(node, operations, false)?;
    let state = wait_for_reply(cluster, write)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    Ok(write)
}

pub fn wait_until_confirmed(cluster: &mut Cluster, write: WriteId) -> TestResult {
    cluster.run_until(TIMEOUT, |cluster| cluster.is_confirmed(write))
}

pub fn confirm_write(cluster: &mut Cluster, node: NodeId) -> Result<WriteId, Violation> {
    let write = save_operations(cluster, node, &[PUT])?;
    wait_until_confirmed(cluster, write).map(|()| write)
}

pub fn build_changes(cluster: &Cluster, roles: &[(NodeId, &[Role])]) -> Vec<Change> {
    roles
        .iter()
        .map(|(node, roles)| cluster.build_change(*node, roles))
        .collect()
}

/// Has `admin` set the roles of some nodes, and waits until that is confirmed.
pub fn confirm_roles(
    cluster: &mut Cluster,
    admin: NodeId,
    roles: &[(NodeId, &[Role])],
) -> TestResult {
    let change = cluster.change_membership(admin, build_changes(cluster, roles))?;
    let state = wait_for_reply(cluster, change)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    wait_until_confirmed(cluster, change)?;
    run_seconds(cluster, 1)
}

pub fn restart_node(cluster: &mut Cluster, node: NodeId, is_power_loss: bool) -> TestResult {
    cluster.stop_node(node, is_power_loss);
    cluster.start_node(node)?;
    wait_until_readable(cluster, node)
}

pub fn wait_until_readable(cluster: &mut Cluster, node: NodeId) -> TestResult {
    cluster.run_until(TIMEOUT, |cluster| cluster.get_view(node).is_some())
}

pub fn read_view(cluster: &Cluster, node: NodeId) -> ViewReader {
    cluster
        .get_view(node)
        .unwrap()
        .read(ViewKind::Latest)
        .unwrap()
}

pub fn get_status(cluster: &Cluster, node: NodeId) -> Status {
    cluster.get_status(node).unwrap()
}

/// The receipt of the first entry of the saved `write`, if the view of `node` has it.
pub fn find_receipt(cluster: &Cluster, node: NodeId, write: WriteId) -> Option<Receipt> {
    let WriteState::Saved(id) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    read_view(cluster, node).get_receipt(id).unwrap()
}

/// Whether the view of `node` has its saved `write` as one that waits for a dependency.
pub fn is_staged_in_view(cluster: &Cluster, node: NodeId, write: WriteId) -> bool {
    matches!(*cluster.get_write_state(write), WriteState::Saved(id) if read_view(cluster, node).find_staged_rank(id).is_some())
}

pub fn format_stock_operation(kind: &str, quantity: u64) -> String {
    format!(r#"{{"type":"stock.{kind}","site":"north","item":"rice","quantity":{quantity}}}"#)
}

pub fn sum_stock(cluster: &Cluster, node: NodeId, site: &str) -> u64 {
    let page = query::list_stock(&read_view(cluster, node), Some(site), None, FIRST_PAGE);
    page.unwrap().items.iter().map(|item| item.quantity).sum()
}

/// Ends all faults, and checks that every member has the same confirmed history.
pub fn finish_scenario(cluster: &mut Cluster) -> TestResult {
    cluster.converge()?;
    cluster.check_histories()
}

pub fn find_leader(cluster: &Cluster) -> usize {
    find_leader_of(cluster, 0)
}

pub fn find_leader_of(cluster: &Cluster, follower: NodeId) -> usize {
    let name = get_status(cluster, follower).leader.unwrap();
    name.strip_prefix("node-").unwrap().parse().unwrap()
}

/// Signs the first entry of the log `nonce` of `node`. It has several kilobytes, also when compressed.
pub fn sign_large_operation(cluster: &Cluster, node: NodeId, nonce: u8) -> Batch {
    let (keypair, database) = (
        cluster.get_keypair(node).clone(),
        *cluster.chain().database(),
    );
    let hash_index = |index: u8| kumo_log::Hash::compute("operation", &[&[index]]).0;
    let operation: Vec<_> = (0..200).flat_map(hash_index).collect();
    sign_operation(
        &mut LogWriter::new(keypair, database, [nonce; 16]),
        &[],
        &operation,
    )
}

/// Fills the small WAL segments of `node` until compaction has removed its confirmed entries.
pub fn force_wal_compaction(cluster: &mut Cluster, node: NodeId) -> TestResult {
    for nonce in 0..3 {
        let batch = sign_large_operation(cluster, 0, nonce);
        assert_eq!(cluster.import_batch(node, &batch)?, Ok(()));
        run_seconds(cluster, 2)?;
    }
    Ok(())
}

/// Appends one operation to `writer`.
pub fn sign_operation(writer: &mut LogWriter, heads: &[Head], bytes: &[u8]) -> Batch {
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: 0,
        heads,
        payload: Payload::Operation {
            bytes,
            writer_applied: false,
            request: None,
        },
    });
    Batch::encode(writer.append(&builder.finish()))
}

/// Kills the process of `node`, and deletes the second copy of its own entries.
pub fn delete_mirror(cluster: &mut Cluster, node: NodeId) {
    cluster.delete_file(node, "integrity/synced-end");
}
