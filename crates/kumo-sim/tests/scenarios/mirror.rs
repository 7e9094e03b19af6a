//! Damage to the WAL alone takes none of a node's own writes.

use kumo_sim::{NodeId, WriteState};

use crate::support::*;

const HUB: NodeId = 1;
const DEVICE: NodeId = 3;
/// No codec shortens these keys, so each occurs in the WAL.
const KEYS: [&str; 4] = ["Zq7#xW", "Jv3%kP", "Yb8&mQ", "Xc5@nR"];

#[test]
fn a_damaged_write_is_restored_with_its_id_its_position_and_its_idempotency_key() -> TestResult {
    for (node, damaged_key) in [HUB, DEVICE]
        .into_iter()
        .flat_map(|node| KEYS.map(|key| (node, key)))
    {
        let mut cluster = start_cluster(3, 1)?;
        cluster.isolate_nodes(&[node]);
        let mut writes = Vec::new();
        for keys in KEYS.chunks(2) {
            restart_node(&mut cluster, node, false)?;
            for key in keys {
                let operation = format!(r#"{{"type":"kv.put","key":"{key}","value":1}}"#);
                writes.push(save_operations(&mut cluster, node, &[operation])?);
            }
        }
        assert!(cluster.damage_bytes(node, "wal/", damaged_key.as_bytes()));
        restart_node(&mut cluster, node, true)?;
        let problems = get_status(&cluster, node).problems.concat();
        assert!(problems.contains("own writes are complete"), "{problems}");
        assert!(!problems.contains("missing writes"), "{problems}");
        for &write in &writes {
            assert!(find_receipt(&cluster, node, write).is_some());
            let expected = cluster.get_write_state(write).clone();
            assert!(matches!(expected, WriteState::Saved(_)));
            cluster.retry_write(write)?;
            assert_eq!(wait_for_reply(&mut cluster, write)?, expected);
        }
        writes.push(save_operations(&mut cluster, node, &[PUT])?);
        cluster.heal_network();
        wait_until_confirmed(&mut cluster, writes[KEYS.len()])?;
        finish_scenario(&mut cluster)?;
        let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
        assert!(writes.into_iter().map(get_position).is_sorted());
    }
    Ok(())
}
