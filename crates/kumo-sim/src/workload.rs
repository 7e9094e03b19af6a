//! Random ledger operations on few keys, so that their order decides their outcomes.

use kumo_replica::{Reply, Request};
use rand::{Rng, RngExt};

use crate::config::choose;
use crate::{Cluster, NodeId, Violation};

/// Sends a write of random operations to `node`, if it is responsive.
pub(crate) fn write_randomly(
    cluster: &mut Cluster,
    node: NodeId,
    random: &mut impl Rng,
) -> Result<(), Violation> {
    if !cluster.nodes[node].is_responsive() {
        return Ok(());
    }
    let operation_count = if random.random_bool(0.002) {
        300
    } else {
        choose(random, &[1, 1, 1, 1, 2, 6])
    };
    let operations: Vec<_> = (0..operation_count)
        .map(|_| draw_operation(random))
        .collect();
    let mut issued_key = None;
    let checkpoint_count =
        (cluster.nodes[node].get_chain()).map_or(0, |chain| chain.checkpoint_count());
    if cluster.config.has_issued_keys && random.random() {
        let request = Request::IssueKey {
            operation_count,
            body: Default::default(),
        };
        match cluster.run_command(node, request)? {
            _ if !cluster.nodes[node].is_responsive() => return Ok(()),
            Ok(Reply::IssuedKey(key)) => issued_key = Some((key, checkpoint_count)),
            _ => {}
        }
    }
    cluster
        .write_with_key(node, &operations, random.random_bool(0.2), issued_key)
        .map(drop)
}

/// Returns an operation as JSON without a note.
pub(crate) fn draw_operation(random: &mut impl Rng) -> String {
    let (site, other_site) = choose(random, &[("north", "south"), ("south", "north")]);
    let (name, quantity) = (random.random_range(0..3), random.random_range(1..8));
    let goods = format!(r#""item":"rice","quantity":{quantity}"#);
    let route = format!(r#""from":"{site}","to":"{other_site}",{goods}"#);
    let stock = format!(r#""site":"{site}",{goods}"#);
    let (kind, fields) = match random.random_range(0..18) {
        0..3 => ("stock.receive", stock),
        3..6 => ("stock.issue", stock),
        6 => ("stock.move", route),
        7 => (
            "stock.count",
            format!(r#""site":"{site}","item":"rice","counted":{quantity}"#),
        ),
        8 => (
            "stock.reserve",
            format!(r#""reservation":"r{name}",{stock}"#),
        ),
        9 => ("stock.issue", format!(r#""reservation":"r{name}",{stock}"#)),
        10 => (
            "task.create",
            format!(r#""task":"t{name}","site":"{site}","title":"unload""#),
        ),
        11 => ("task.claim", format!(r#""task":"t{name}""#)),
        12 => ("task.complete", format!(r#""task":"t{name}""#)),
        13 => ("handoff.offer", format!(r#""handoff":"h{name}",{route}"#)),
        14 => ("handoff.accept", format!(r#""handoff":"h{name}""#)),
        15 => ("kv.delete", format!(r#""key":"k{name}""#)),
        16 => ("kv.put", format!(r#""key":"k{name}","value":{quantity}"#)),
        // Incompressible and large, so that packs pass the size from which they are sent in part.
        _ => {
            let length = choose(random, &[10, 10, 10, 1000]);
            let value: String = (0..length)
                .map(|_| format!("{:x}", random.random::<u64>()))
                .collect();
            ("kv.put", format!(r#""key":"large","value":"{value}""#))
        }
    };
    format!(r#"{{"type":"{kind}",{fields}}}"#)
}
