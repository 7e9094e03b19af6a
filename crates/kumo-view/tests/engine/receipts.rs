//! Conflicts, revoked writers, guarantees and events, as a client sees them.

use std::{ops::ControlFlow, sync::Arc};

use kumo_chain::Change;
use kumo_log::EntryId;
use kumo_view::{
    ConfirmedOutcome, Conflict, Event, Outcome, OutcomeCode, Reason, ReportedOutcomes, Revocation,
    ViewConfig, ViewKind,
};

use crate::{
    application::{ADD, Accounts, DRAW, INSUFFICIENT, TAKE, encode_resolve},
    world::{NEAR, World, create_keypair},
};

fn list_conflicts(world: &World) -> Vec<(EntryId, String, Outcome)> {
    let mut conflicts = Vec::new();
    Conflict::scan(&world.read(ViewKind::Latest), None, |conflict| {
        conflicts.push((
            conflict.id,
            conflict.writer.to_owned(),
            conflict.outcome.decode(&Accounts),
        ));
        ControlFlow::Continue(())
    })
    .unwrap();
    conflicts
}

#[test]
fn a_write_that_a_merge_rejects_is_a_conflict_until_it_is_resolved() {
    let mut world = World::new(ViewConfig::default());
    world.append_operations(2, 0, &[[ADD, 1, 1]]);
    world.confirm_everything();
    world.run_until_published();
    let (id, outcomes) = world
        .write_locally(20, &[[TAKE, 1, 1], [TAKE, 1, 1]])
        .unwrap();
    let outcome = Outcome::Rejected(INSUFFICIENT);
    assert_eq!(outcomes, [Outcome::Applied, outcome]);

    let sequence = world.handle.next_event_sequence();
    world.append_operations(3, 10, &[[TAKE, 1, 1]]);
    world.deliver_runs(NEAR, 1);
    world.run_until_published();
    assert_eq!(
        list_conflicts(&world),
        [(id, "member-6".to_owned(), outcome)]
    );
    let expected = [
        Event::Reordered {
            position: 1,
            are_changes_listed: true,
        },
        Event::OutcomeChanged { id, outcome },
        Event::Appended { start: 3, end: 4 },
    ];
    assert_eq!(world.handle.read_events(sequence, 10).events, expected);

    world.write_locally(30, &[encode_resolve(id)]).unwrap();
    assert_eq!(list_conflicts(&world), []);
}

#[test]
fn a_displaced_backlog_is_freed_and_its_changed_outcomes_are_still_listed() {
    let mut world = World::new(ViewConfig {
        step_entry_count: 100,
        ..ViewConfig::default()
    });
    world.append_operations(2, 0, &[[ADD, 1, 1], [ADD, 2, 1]]);
    world.confirm_everything();
    let first_id = world.append_operations(2, 10, &[[TAKE, 1, 1]]);
    world.append_operations(2, 20, &[[ADD, 3, 1]; 3000]);
    let last_id = world.append_operations(2, 5000, &[[TAKE, 2, 1]]);
    world.run_until_published();
    let (sequence, status) = (
        world.handle.next_event_sequence(),
        world.handle.get_status(),
    );

    world.append_operations(3, 5, &[[TAKE, 1, 1], [TAKE, 2, 1]]);
    world.deliver_runs(NEAR, 1);
    world.confirm_entries(NEAR, 100);
    world.confirm_everything();
    world.set_target();
    world.run_step();
    assert!(world.handle.get_status().overlay_bytes < status.overlay_bytes / 10);
    assert_eq!(world.read(ViewKind::Latest).confirmed_length(), 2);

    world.now += std::time::Duration::from_secs(1);
    world.run_until_idle();
    let events = world.handle.read_events(sequence, 10).events;
    let outcome = Outcome::Rejected(INSUFFICIENT);
    let expected = [first_id, last_id].map(|id| Event::OutcomeChanged { id, outcome });
    assert_eq!(events[1..3], expected);
    crate::check::check_converged(&mut world);
}

#[test]
fn entries_after_the_removal_of_their_writer_are_rejected() {
    let mut world = World::new(ViewConfig::default());
    world.append_changes(NEAR, &[Change::Remove("member-2".into())]);
    let id = world.append_operations(2, 5, &[[ADD, 1, 1]]);
    world.run_until_published();
    assert_eq!(list_conflicts(&world), []);
    world.confirm_entries(NEAR, 1);
    world.run_until_published();
    let outcome = Outcome::Rejected(Reason::WRITER_REVOKED);
    assert_eq!(
        list_conflicts(&world),
        [(id, "member-2".to_owned(), outcome)]
    );
}

#[test]
fn a_draw_is_guaranteed_unless_its_escrow_or_an_earlier_draw_is_undecided() {
    let mut world = World::new(ViewConfig::default());
    let list_guarantees = |world: &World, id: EntryId| {
        let receipts = world
            .read(ViewKind::Latest)
            .get_receipts(id.log, 0..u64::MAX)
            .unwrap();
        receipts
            .iter()
            .map(|receipt| receipt.is_guaranteed)
            .collect::<Vec<_>>()
    };
    let (id, _) = world
        .write_locally(0, &[[ADD, 1, 9], [DRAW, 1, 1]])
        .unwrap();
    assert_eq!(list_guarantees(&world, id), [false, false]);
    world.confirm_entries(NEAR, 1);
    world.run_until_published();
    world
        .write_locally(5, &[[DRAW, 1, 100], [DRAW, 1, 1]])
        .unwrap();
    for _ in 0..2 {
        assert_eq!(list_guarantees(&world, id), [false, true, false, false]);
        world.run_until_published();
    }
    world.confirm_entries(NEAR, 2);
    world.run_until_published();
    assert_eq!(list_guarantees(&world, id), [false, true, false, true]);
}

#[test]
fn a_subscriber_that_fell_behind_learns_that_it_missed_events() {
    let mut world = World::new(ViewConfig::default());
    for timestamp_ms in 0..8200 {
        world.write_locally(timestamp_ms, &[[ADD, 1, 1]]).unwrap();
    }
    let page = world.handle.read_events(0, 1);
    assert_eq!(
        (page.first_sequence, page.events),
        (8, vec![Event::Appended { start: 8, end: 9 }])
    );
}

#[test]
fn a_reported_outcome_appears_only_in_a_view_that_applies_the_revocation() {
    let mut world = World::new(ViewConfig::default());
    let id = world.append_operations(2, 0, &[[ADD, 1, 1], [ADD, 1, 1]]);
    world.run_until_published();
    let item = ConfirmedOutcome {
        position: 7,
        outcome: OutcomeCode::from_reason(Reason::WRITER_REVOKED),
    };
    world.handle.set_revocation(Some(Arc::new(Revocation {
        writer: create_keypair(2).public_key(),
        checkpoint_count: 1,
        confirmed_lengths: Default::default(),
        rejections: Default::default(),
        first_known_indexes: Default::default(),
    })));
    world.handle.set_reported_outcomes(ReportedOutcomes {
        pages: [(id, Arc::new(vec![item]))].into(),
    });
    let read_state = |world: &World| {
        let reported = world.read(ViewKind::Latest).find_reported_outcome(id);
        (reported, world.get_outcome(EntryId { index: 1, ..id }))
    };
    assert_eq!(read_state(&world), (None, Outcome::Applied));

    world.run_until_published();
    let revoked = Outcome::Rejected(Reason::WRITER_REVOKED);
    assert_eq!(read_state(&world), (Some(item), revoked));
}

#[test]
fn reported_outcomes_cause_an_event() {
    let mut world = World::new(ViewConfig::default());
    let id = world.append_operations(2, 0, &[[ADD, 1, 1]]);
    world.run_until_published();
    let sequence = world.handle.next_event_sequence();
    let item = ConfirmedOutcome {
        position: 7,
        outcome: OutcomeCode::from_reason(Reason::WRITER_REVOKED),
    };
    world.handle.set_reported_outcomes(ReportedOutcomes {
        pages: [(id, Arc::new(vec![item]))].into(),
    });
    let expected = Event::Reordered {
        position: world.read(ViewKind::Confirmed).chain().confirmed_length(),
        are_changes_listed: false,
    };
    assert_eq!(world.handle.read_events(sequence, 9).events, [expected]);
}
