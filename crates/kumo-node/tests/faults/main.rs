//! The fault check on embedded nodes with a custom application, which shows that no promise rests on the ledger or on
//! the HTTP API.

mod application;
mod client;
mod cluster;
mod record;

use std::error::Error;
use std::time::{Duration, Instant};

use kumo_node::chain::{Change, Member, Role};
use kumo_node::log::Payload;
use kumo_node::view::{Rows, ViewKind, ViewReader};
use kumo_node::{Identity, Node, NodeError, RequestError};
use rand::{RngExt, SeedableRng};

use application::ROW_KEY;
use client::Client;
use cluster::{Cluster, Fault, HUB_COUNT, NODE_COUNT};
use record::{OrderedEntry, Record};

type TestResult<T = ()> = Result<T, Box<dyn Error>>;
type AddDefect = fn(&mut Record);

const TIMEOUT: Duration = Duration::from_secs(120);
const FAULT_COUNT: u8 = 24;
const REQUESTS_PER_FAULT: u8 = 8;
const FAULTS: [Fault; 4] = [
    Fault::Restart,
    Fault::Disconnect,
    Fault::Wipe,
    Fault::Restore,
];

async fn retry_until_ok<T>(
    mut call: impl AsyncFnMut() -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match call().await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(20)).await
            }
            result => return result,
        }
    }
}

/// Injects `fault` while every client writes. Only a node that stops or catches up may fail a request.
async fn inject_fault_under_load(
    cluster: &mut Cluster,
    clients: &mut Vec<Client>,
    target_index: usize,
    fault: Fault,
) -> TestResult {
    let tasks: Vec<_> = (clients.drain(..).zip(cluster.nodes.clone()))
        .map(|(mut client, node)| {
            tokio::spawn(async move { (client.send_requests(&node).await, client) })
        })
        .collect();
    tokio::time::sleep(Duration::from_millis(5)).await;
    cluster.nodes[target_index].shutdown().await?;
    for (index, task) in tasks.into_iter().enumerate() {
        let (result, client) = task.await?;
        match result {
            Ok(()) | Err(NodeError::Request(RequestError::CatchingUp)) => {}
            Err(NodeError::Stopped | NodeError::PossiblySaved(_)) if index == target_index => {}
            Err(error) => panic!("node {index} failed a request: {error}"),
        }
        clients.push(client);
    }
    if matches!(fault, Fault::Wipe | Fault::Restore) {
        clients[target_index].record_lost_disk();
    }
    cluster.inject_fault(target_index, fault).await
}

/// Reconnects every node, completes all requests, and waits until all nodes have confirmed them.
async fn complete_record(cluster: &mut Cluster, clients: Vec<Client>) -> TestResult<Record> {
    for index in 0..NODE_COUNT {
        if !cluster.is_connected[index] {
            cluster.inject_fault(index, Fault::Restart).await?;
        }
    }
    let mut record = Record::default();
    let mut last_ids = Vec::new();
    for (mut client, node) in clients.into_iter().zip(&cluster.nodes) {
        retry_until_ok(async || client.send_requests(node).await).await?;
        let write = async || {
            node.write_operations(vec![vec![0]], Default::default())
                .await
        };
        last_ids.push(retry_until_ok(write).await?.first);
        record.writes.extend(client.record.writes);
        record.confirmed_reads.extend(client.record.confirmed_reads);
    }
    for node in &cluster.nodes {
        let has_all = |view: &ViewReader| {
            last_ids
                .iter()
                .all(|id| view.get_log_length(&id.log) > id.index)
        };
        let view = node
            .wait_for_view(ViewKind::Confirmed, TIMEOUT, has_all)
            .await?;
        assert!(
            has_all(&view),
            "no convergence: {:?}",
            node.get_status().await?
        );
        record
            .confirmed_reads
            .push((view.length(), view.get(ROW_KEY)?.unwrap_or_default()));
    }
    let length = record
        .confirmed_reads
        .iter()
        .map(|read| read.0)
        .max()
        .unwrap_or(0);
    record.order = read_order(&cluster.nodes[0], length).await?;
    Ok(record)
}

async fn read_order(hub: &Node, length: u64) -> TestResult<Vec<OrderedEntry>> {
    let view = hub
        .wait_for_view(ViewKind::Confirmed, TIMEOUT, |view| view.length() >= length)
        .await?;
    let mut order = Vec::new();
    while (order.len() as u64) < view.length() {
        let items = view.read_history(order.len() as u64, 1000)?;
        order.extend(items.iter().map(|item| OrderedEntry {
            id: item.id,
            operation: match item.entry().payload {
                Payload::Operation { bytes, .. } => Some(bytes.to_vec()),
                _ => None,
            },
            is_applied: item.outcome.is_applied(),
        }));
    }
    Ok(order)
}

async fn record_faults(seed: u64) -> TestResult<Record> {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut cluster = Cluster::start().await?;
    let mut clients: Vec<Client> = (0..NODE_COUNT).map(|_| Client::default()).collect();
    for fault_index in 0..FAULT_COUNT {
        for (client, client_index) in clients.iter_mut().zip(0..) {
            for request_index in 0..REQUESTS_PER_FAULT {
                client.add_request(
                    vec![fault_index, client_index, request_index],
                    random.random(),
                );
            }
        }
        let target_index = random.random_range(0..NODE_COUNT);
        // A majority of the hubs keeps its data.
        let fault_kind_count = if target_index <= HUB_COUNT / 2 {
            2
        } else {
            FAULTS.len()
        };
        let fault = FAULTS[random.random_range(0..fault_kind_count)];
        inject_fault_under_load(&mut cluster, &mut clients, target_index, fault).await?;
        tokio::time::sleep(Duration::from_millis(random.random_range(0..500))).await;
    }
    complete_record(&mut cluster, clients).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_through_restarts_partitions_wipes_and_restores() -> TestResult {
    let seed = std::env::var("KUMO_SEED").map_or(Ok(1), |text| text.parse())?;
    let record = record_faults(seed).await?;
    record.check_promises()?;

    let defects: [(&str, AddDefect); 4] = [
        ("P1", |record| record.writes[0].id.index += 1),
        ("P2", |record| record.confirmed_reads[0].1.push(0)),
        ("P3", |record| {
            record.writes[0].observed_id = Some(record.writes[1].id)
        }),
        ("retries", |record| {
            record.order.extend(record.order.clone())
        }),
    ];
    for (promise, add_defect) in defects {
        let mut record = record.clone();
        add_defect(&mut record);
        assert!(
            record
                .check_promises()
                .is_err_and(|violation| violation.starts_with(promise)),
            "{promise}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_concurrent_role_change_never_undoes_a_confirmed_removal() -> TestResult {
    let cluster = Cluster::start().await?;
    let (hub, device) = (&cluster.nodes[0], &cluster.nodes[HUB_COUNT]);
    for race_index in 0..8 {
        let (name, key) = (
            format!("tablet-{race_index}"),
            Identity::generate(hub.database()).public_key(),
        );
        let build_change = |role: Role| {
            Change::Put(Member {
                name: name.clone(),
                key,
                roles: [role].into(),
            })
        };
        cluster.confirm_change(build_change(Role::Reader)).await?;
        let is_member = |view: &ViewReader| {
            view.chain()
                .membership()
                .get_roles(&key)
                .contains(Role::Reader)
        };
        assert!(is_member(
            &device
                .wait_for_view(ViewKind::Confirmed, TIMEOUT, is_member)
                .await?
        ));

        let remove = async {
            tokio::time::sleep(Duration::from_millis(race_index)).await;
            cluster.confirm_change(Change::Remove(name.clone())).await
        };
        let (role_change, removal) = tokio::join!(
            device.change_membership(vec![build_change(Role::Writer)]),
            remove
        );
        removal?;
        if let Ok(id) = role_change {
            assert!(hub.wait_for_confirmation(id, TIMEOUT).await?.is_confirmed);
        }
        let roles = hub
            .read_view(ViewKind::Confirmed)?
            .chain()
            .membership()
            .get_roles(&key);
        assert!(roles.is_empty(), "{name} has {roles:?}");
    }
    Ok(())
}
