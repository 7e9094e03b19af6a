//! The scenarios in which other ordering and heads rules failed; see `journal/replication/ordering.md`.

use kumo_log::{EntryId, ForkProof, Payload, batch::Batch, codec};

use super::{
    check::check_node,
    fleet::{Fleet, OPERATION},
};

const HUB_COUNT: usize = 5;
/// Hub `i` serves device `HUB_COUNT + i`.
const MEMBER_COUNT: usize = 2 * HUB_COUNT;

/// Has a hub's device write `entry_count` entries in each of `round_count` anchored rounds.
fn write_anchored_rounds(fleet: &mut Fleet, hub: usize, round_count: i64, entry_count: usize) {
    for round in 0..round_count {
        let now_ms = 1000 + 10 * round;
        fleet.write(HUB_COUNT + hub, &vec![now_ms; entry_count]);
        fleet.send_all(HUB_COUNT + hub, hub);
        fleet.anchor(hub, now_ms + 1).unwrap();
        fleet.send_all(hub, HUB_COUNT + hub);
    }
    check_node(fleet, hub, None);
}

/// Delivers a node's entries to `hub` in small batches, and returns the deepest rollback there.
fn measure_rollback(fleet: &mut Fleet, from: usize, hub: usize) -> usize {
    fleet.send(from, hub, 64, |_, stored_length| Some(stored_length));
    let before_anchor = check_node(fleet, hub, None).rollback_count;
    fleet.anchor(hub, 5000);
    before_anchor.max(check_node(fleet, hub, None).rollback_count)
}

#[test]
fn late_writes_follow_the_anchored_tail() {
    let mut fleet = Fleet::new(MEMBER_COUNT, HUB_COUNT);
    write_anchored_rounds(&mut fleet, 0, 20, 5);
    let anchored_length = fleet.nodes[0].order.len();
    let late_id = fleet.write(MEMBER_COUNT - 1, &[0, 1, 2]);
    assert_eq!(measure_rollback(&mut fleet, MEMBER_COUNT - 1, 0), 0);
    assert_eq!(fleet.nodes[0].order[anchored_length], late_id);
}

#[test]
fn late_write_precedes_a_tail_that_has_no_anchor() {
    let mut fleet = Fleet::new(2, 1);
    fleet.write(0, &[1000; 100]);
    check_node(&mut fleet, 0, None);
    fleet.write(1, &[0]);
    fleet.send_all(1, 0);
    assert_eq!(check_node(&mut fleet, 0, None).rollback_count, 100);
}

/// Sorting anchors by timestamp interleaves the sides. Sorting them by confirmer rank lets the small
/// side win for one of the two assignments of hubs.
#[test]
fn heavier_side_keeps_its_order_when_it_meets_another_sides_anchors() {
    for (heavy_hub, light_hub) in [(0, 1), (1, 0)] {
        let mut fleet = Fleet::new(MEMBER_COUNT, HUB_COUNT);
        write_anchored_rounds(&mut fleet, heavy_hub, 10, 8);
        write_anchored_rounds(&mut fleet, light_hub, 20, 1);
        assert_eq!(
            measure_rollback(&mut fleet, HUB_COUNT + light_hub, heavy_hub),
            0
        );
        assert_eq!(measure_rollback(&mut fleet, heavy_hub, light_hub), 40);
        assert_eq!(fleet.nodes[light_hub].order, fleet.nodes[heavy_hub].order);
    }
}

/// Sorting anchors by the size of their past would let the small side win here: it has seen almost
/// all of the large side's entries, and some of its own.
#[test]
fn anchor_over_many_foreign_entries_does_not_displace_their_anchors() {
    let mut fleet = Fleet::new(MEMBER_COUNT, HUB_COUNT);
    write_anchored_rounds(&mut fleet, 0, 20, 5);
    write_anchored_rounds(&mut fleet, 1, 5, 5);
    fleet.send_all(0, 1);
    fleet.anchor(1, 2000);
    write_anchored_rounds(&mut fleet, 1, 1, 3);
    write_anchored_rounds(&mut fleet, 0, 1, 1);
    assert!(measure_rollback(&mut fleet, 1, 0) <= 2);
}

#[test]
fn concurrent_anchors_roll_back_only_the_last_round_and_confirmation_nothing() {
    let mut fleet = Fleet::new(MEMBER_COUNT, HUB_COUNT);
    let round_length = HUB_COUNT * 3;
    for round in 0..12 {
        for hub in 0..HUB_COUNT {
            fleet.write(
                hub,
                &[round * 10 + hub as i64; 2][..1 + (round as usize + hub) % 2],
            );
            fleet.anchor(hub, round * 10).unwrap();
            check_node(&mut fleet, hub, None);
        }
        (1..HUB_COUNT).for_each(|hub| fleet.send_all(hub, 0));
        (1..HUB_COUNT).for_each(|hub| fleet.send_all(0, hub));
        for hub in 0..HUB_COUNT {
            assert!(check_node(&mut fleet, hub, None).rollback_count <= round_length);
        }
    }
    // A leader that proposed only its own anchors' cuts would reorder these rounds.
    while fleet.confirm_step(3, 7) {
        for hub in 0..HUB_COUNT {
            fleet.deliver_checkpoints(hub, 1);
            assert_eq!(check_node(&mut fleet, hub, None).rollback_count, 0);
        }
    }
    assert_eq!(
        fleet.chain.confirmed_length(),
        fleet.nodes[0].order.len() as u64
    );
}

#[test]
fn anchor_replaces_every_head_behind_it() {
    let mut fleet = Fleet::new(MEMBER_COUNT, HUB_COUNT);
    for device in HUB_COUNT..MEMBER_COUNT {
        fleet.write(device, &[0]);
        fleet.send_all(device, 0);
    }
    assert_eq!(
        fleet.nodes[0].graph.tail().compute_heads(None).len(),
        HUB_COUNT
    );
    let anchor_id = fleet.anchor(0, 0).unwrap();
    let heads = fleet.nodes[0].graph.tail().compute_heads(None);
    assert_eq!(
        Vec::from_iter(heads.iter().map(|head| head.log)),
        [anchor_id.log]
    );
}

#[test]
fn entry_is_a_head_until_two_other_writers_reference_it() {
    let mut fleet = Fleet::new(4, 1);
    let first_id = fleet.write(1, &[0]);
    let is_head = |fleet: &Fleet, index: usize| {
        let node = &fleet.nodes[index];
        let heads = node.graph.tail().compute_heads(Some(node.log()));
        heads.iter().any(|head| head.log == first_id.log)
    };
    for (referrer, is_head_after) in [(2, true), (3, false)] {
        fleet.send_all(1, referrer);
        fleet.write(referrer, &[0]);
        assert!(
            !is_head(&fleet, referrer),
            "its own earlier entry covers it"
        );
        fleet.send_all(referrer, 0);
        assert_eq!(is_head(&fleet, 0), is_head_after);
    }
}

/// With one covering reference, the reader's only path to the first entry is through the forked log.
#[test]
fn dropping_a_forked_log_keeps_the_order_of_honest_entries() {
    let (leader, honest, forker, reader) = (0, 1, 2, 3);
    let mut fleet = Fleet::new(4, 1);
    let first_id = fleet.write(honest, &[900]);
    fleet.send_all(honest, forker);
    let forked_log = fleet.write(forker, &[901]).log;
    fleet.send_all(forker, reader);
    let second_id = fleet.write(reader, &[5]);

    let run = fleet.nodes[forker].sign(&[0], &[], OPERATION).remove(0);
    let proof = codec::encode(&ForkProof {
        header: run.header,
        losing_branch: run.signed_head(),
    });
    let runs = fleet.nodes[leader].sign_in_new_log(Payload::ForkProof(&proof));
    fleet.nodes[leader].insert(Batch::encode(runs));
    fleet.confirm_all(leader);
    fleet.deliver_checkpoints(reader, 1);
    check_node(&mut fleet, reader, Some(forked_log));
    let tail: &[EntryId] = &fleet.nodes[reader].order[1..];
    assert_eq!(tail, [first_id, second_id]);
}

/// The anchor of a confirmer that is removed and added again can outweigh anchors that follow it.
#[test]
fn anchor_that_counts_again_may_outweigh_its_descendants() {
    let mut fleet = Fleet::new(MEMBER_COUNT, HUB_COUNT);
    let toggle_hub_1 = |fleet: &mut Fleet, is_confirmer| {
        fleet.set_confirmer(1, is_confirmer);
        fleet.confirm_all(0);
        fleet.deliver_checkpoints(2, usize::MAX);
        check_node(fleet, 2, None);
    };
    write_anchored_rounds(&mut fleet, 1, 2, 30);
    toggle_hub_1(&mut fleet, false);
    fleet.send_all(1, 2);
    let light_anchor = codec::encode(&kumo_log::Anchor { weight: 1 });
    let heads = fleet.nodes[2]
        .graph
        .build_anchor(fleet.nodes[2].log())
        .unwrap()
        .1;
    let runs = fleet.nodes[2].sign(&[0], &heads, Payload::Anchor(&light_anchor));
    fleet.nodes[2].insert(Batch::encode(runs));
    write_anchored_rounds(&mut fleet, 3, 1, 10);
    fleet.send_all(3, 2);
    check_node(&mut fleet, 2, None);
    assert_eq!(
        fleet.nodes[2].order[1].log,
        fleet.nodes[HUB_COUNT + 3].log()
    );
    toggle_hub_1(&mut fleet, true);
    assert_eq!(
        fleet.nodes[2].order[2].log,
        fleet.nodes[HUB_COUNT + 1].log()
    );
}

/// The anchor's writer held the other branch, whose entry has no head.
#[test]
fn anchor_covers_the_dependencies_of_the_local_branch_of_a_fork() {
    let (hub, honest, forker, clone) = (0, 1, 2, 3);
    let mut fleet = Fleet::new(4, 1);
    fleet.nodes[clone].writer = fleet.nodes[forker].writer.clone();
    fleet.write(forker, &[0]);
    fleet.send_all(forker, hub);
    let anchor_id = fleet.anchor(hub, 0).unwrap();

    let honest_id = fleet.write(honest, &[900]);
    fleet.send_all(honest, clone);
    let forked_id = fleet.write(clone, &[1]);
    fleet.send_all(hub, clone);
    fleet.nodes[clone].spill(|_| ());
    for _ in 0..2 {
        check_node(&mut fleet, clone, Some(forked_id.log));
        assert_eq!(fleet.nodes[clone].order, [honest_id, forked_id, anchor_id]);
        fleet.nodes[clone].restart();
    }
}

/// The anchor's writer held the other branch, which does not reference the honest entry.
#[test]
fn entry_that_an_anchor_reaches_only_through_a_forked_log_stays_a_head() {
    let (hub, honest, forker, clone, reader) = (0, 1, 2, 3, 4);
    let mut fleet = Fleet::new(5, 1);
    fleet.nodes[clone].writer = fleet.nodes[forker].writer.clone();
    fleet.write(forker, &[0]);
    fleet.send_all(forker, hub);
    fleet.anchor(hub, 0).unwrap();

    let honest_id = fleet.write(honest, &[900]);
    fleet.send_all(honest, clone);
    let forked_id = fleet.write(clone, &[1]);
    fleet.send_all(clone, reader);
    fleet.send_all(hub, reader);
    fleet.nodes[reader].spill(|_| ());
    for _ in 0..2 {
        check_node(&mut fleet, reader, Some(forked_id.log));
        let heads = fleet.nodes[reader].graph.tail().compute_heads(None);
        assert!(heads.iter().any(|head| head.log == honest_id.log));
        fleet.nodes[reader].restart();
    }
}
