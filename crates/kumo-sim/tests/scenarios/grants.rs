//! Devices pass each other shares of protected stock during partitions, power losses and wipes.

use std::time::Duration;

use kumo_ledger::{Ledger, format_operation, parse_operation};
use kumo_sim::{Cluster, NodeId, Violation, WriteState};
use kumo_view::{Application, PlanCache, PlanInput, ViewKind, Writer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const NODE_COUNT: usize = 5;
const SHELF_QUANTITY: u64 = 120;
/// A demand, its offers, their acceptance, the grants and the issue take one round each.
const DEMAND_ROUND_COUNT: usize = 5;

/// Saves `operation` with the precheck, and returns whether that has accepted it.
fn try_operation(cluster: &mut Cluster, node: NodeId, operation: &str) -> Result<bool, Violation> {
    let write = cluster.write_operations(node, &[operation], true)?;
    Ok(matches!(
        wait_for_reply(cluster, write)?,
        WriteState::Saved(_)
    ))
}

/// Returns the automatic operations of `node`, on which `waiting_operation` waits for shares.
fn plan_operations(
    cluster: &Cluster,
    node: NodeId,
    waiting_operation: Option<&str>,
) -> Vec<Vec<u8>> {
    let reader = (cluster.get_view(node)).and_then(|view| view.read(ViewKind::Latest));
    let Some(reader) = reader.filter(|reader| !reader.may_lack_own_writes()) else {
        return Vec::new();
    };
    let (chain, key) = (reader.chain(), cluster.get_keypair(node).public_key());
    let input = PlanInput {
        rows: &reader,
        membership: chain.membership(),
        writer: &Writer::from_chain(chain, key, chain.checkpoint_count()),
        writer_role_start: reader.find_writer_role_start(&key),
        now_ms: cluster.now().as_millis() as i64,
        site: Some("north"),
    };
    let waiting_operations =
        waiting_operation.map(|json| parse_operation(json.as_bytes()).unwrap());
    let shortages = Ledger.list_shortages(&input, waiting_operations.as_slice());
    (Ledger.plan_incremental_writes(&input, &shortages.unwrap(), &mut PlanCache::new())).unwrap()
}

/// Lets each node save its plan, and returns the number of grants. `waiting_write` has a node and its refused operation.
fn run_round(
    cluster: &mut Cluster,
    waiting_write: Option<(NodeId, &str)>,
) -> Result<usize, Violation> {
    let mut grant_count = 0;
    for node in 0..NODE_COUNT {
        let waiting_operation = waiting_write
            .filter(|write| write.0 == node)
            .map(|write| write.1);
        for bytes in plan_operations(cluster, node, waiting_operation) {
            // The simulator identifies each write by a note of its own.
            let json = format_operation(&bytes);
            let json = match json.get().split_once(r#","note":"#) {
                Some((fields, _)) => format!("{fields}}}"),
                None => json.to_string(),
            };
            let is_saved = try_operation(cluster, node, &json)?;
            grant_count += usize::from(is_saved && json.contains("escrow.grant"));
        }
    }
    cluster.run_for(Duration::from_millis(200))?;
    Ok(grant_count)
}

/// Returns the issued quantity and the number of grants.
fn run_history(seed: u64) -> Result<(u64, usize), Violation> {
    let (cluster, mut random) = (
        &mut start_cluster(1, NODE_COUNT - 1)?,
        ChaCha8Rng::seed_from_u64(seed),
    );
    let protection = r#"{"type":"item.set","item":"rice","protected":true}"#;
    save_operations(
        cluster,
        0,
        &[
            protection,
            &format_stock_operation("receive", SHELF_QUANTITY),
        ],
    )?;
    for _ in 0..5 {
        cluster.converge()?;
        run_round(cluster, None)?;
    }
    let (mut issued_quantity, mut grant_count) = (0, 0);
    for _ in 0..10 {
        let (node, quantity) = (
            random.random_range(1..NODE_COUNT),
            random.random_range(1..50),
        );
        let issue = format_stock_operation("issue", quantity);
        for _ in 0..DEMAND_ROUND_COUNT {
            let other = random.random_range(1..NODE_COUNT);
            match random.random_range(0..30) {
                0..3 => cluster.isolate_nodes(&[node, other]),
                3..7 => cluster.heal_network(),
                7..9 => restart_node(cluster, other, true)?,
                9 => {
                    cluster.heal_network();
                    cluster.wipe_disk(other);
                    cluster.start_node(other)?;
                    cluster.converge()?;
                }
                _ => {}
            }
            if try_operation(cluster, node, &issue)? {
                issued_quantity += quantity;
                break;
            }
            grant_count += run_round(cluster, Some((node, &issue)))?;
        }
        grant_count += run_round(cluster, None)?;
    }
    finish_scenario(cluster)?;
    Ok((issued_quantity, grant_count))
}

#[test]
fn devices_that_pass_shares_issue_no_unit_twice() -> TestResult {
    let (mut max_quantity, mut total_grant_count) = (0, 0);
    for seed in 0..12 {
        let (quantity, grant_count) = run_history(seed)?;
        assert!(quantity <= SHELF_QUANTITY, "seed {seed} issues {quantity}");
        max_quantity = max_quantity.max(quantity);
        total_grant_count += grant_count;
    }
    assert!(
        max_quantity > SHELF_QUANTITY * 9 / 10 && total_grant_count > 50,
        "the histories issue at most {max_quantity}, and have {total_grant_count} grants"
    );
    Ok(())
}
