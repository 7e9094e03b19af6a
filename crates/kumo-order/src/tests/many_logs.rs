//! Costs that must not grow with the number of confirmed logs.

use super::{check::check_node, fleet::Fleet};

#[test]
fn the_slots_of_confirmed_logs_are_reused_without_reordering_the_tail() {
    let mut fleet = Fleet::new(3, 1);
    // Node 2 keeps one own entry unconfirmed throughout.
    fleet.write(2, &[i64::MAX]);
    let old_snapshot = fleet.nodes[2].graph.snapshot();
    let expected_heads = old_snapshot.compute_heads(None);
    for timestamp_ms in 0..100 {
        fleet.nodes[0].restart();
        fleet.write(0, &[timestamp_ms]);
        fleet.send_all(0, 2);
        check_node(&mut fleet, 2, None);
        fleet.confirm_all(0);
        fleet.deliver_checkpoints(2, usize::MAX);
        assert_eq!(check_node(&mut fleet, 2, None).rollback_count, 0);
        assert!(fleet.nodes[2].graph.tail().slot_count() <= 2);
    }
    assert_eq!(old_snapshot.compute_heads(None), expected_heads);
}
