//! Periods: what entries see of them, the sweep for expired rows, and the migration at a raise.

use std::collections::BTreeSet;

use kumo_chain::Change;
use kumo_log::{LogId, Payload};
use kumo_view::{Outcome, Rows, ViewConfig, ViewKind};

use crate::{
    application::{ADD, OUTDATED, STAMP},
    check::{check_converged, read_all_rows},
    world::{NEAR, World},
};

/// Confirms one entry after the other on the near side, until the next period starts.
pub fn start_period(world: &mut World) {
    let get_index = |world: &World| world.chain().get_periods_at(u64::MAX).index();
    let index = get_index(world);
    while get_index(world) == index {
        world.append_operations(0, 0, &[[ADD, 0, 0]]);
        world.confirm_entries(NEAR, 100_000);
    }
}

fn count_stamps(world: &World) -> usize {
    let rows = read_all_rows(&world.read(ViewKind::Confirmed));
    rows.keys().filter(|key| key[0] == b't').count()
}

/// The period and the writer period in the row of `[STAMP, 0, row]`.
fn read_stamp(world: &World, row: u8) -> [i8; 2] {
    let value = world
        .read(ViewKind::Latest)
        .get(&[b't', 0, row])
        .unwrap()
        .unwrap();
    [value[0] as i8, value[1] as i8]
}

#[test]
fn an_entry_is_outdated_after_two_period_starts() {
    let mut world = World::with_period_length(ViewConfig::default(), 8);
    let id = world.append_operations(3, 9_000, &[[STAMP, 0, 1]]);
    start_period(&mut world);
    world.deliver_runs(NEAR, usize::MAX);
    check_converged(&mut world);
    assert_eq!(read_stamp(&world, 1), [1, 0]);

    let mut world = World::with_period_length(ViewConfig::default(), 8);
    world.append_operations(3, 9_000, &[[STAMP, 0, 1]]);
    start_period(&mut world);
    start_period(&mut world);
    world.confirm_everything();
    check_converged(&mut world);
    assert_eq!(world.get_outcome(id), Outcome::Rejected(OUTDATED));
}

#[test]
fn a_waiver_outdates_only_the_entries_whose_writers_had_not_seen_it() {
    let mut world = World::new(ViewConfig::default());
    let earlier_id = world.append_operations(3, 0, &[[STAMP, 0, 1]]);
    let heads = kumo_order::build_waiver_heads(&BTreeSet::from([LogId([7; 16])]));
    world.sign_entries(0, 0, 0, &heads, &[Payload::Empty]);
    world.confirm_entries(NEAR, 1);
    let later_id = world.append_operations(2, 0, &[[STAMP, 0, 2]]);
    world.confirm_everything();
    check_converged(&mut world);
    assert_eq!(
        [earlier_id, later_id].map(|id| world.get_outcome(id)),
        [Outcome::Rejected(OUTDATED), Outcome::Applied]
    );
}

#[test]
fn a_raise_migrates_the_rows_once_and_starts_period_0() {
    let mut world = World::with_period_length(ViewConfig::default(), 8);
    world.append_operations(2, 0, &[[ADD, 1, 5]]);
    start_period(&mut world);
    let backlog_id = world.append_operations(3, 0, &[[STAMP, 0, 1], [ADD, 1, 1]]);
    world.append_changes(NEAR, &[Change::SetRulesVersion(2)]);
    world.confirm_entries(NEAR, 1);
    world.append_operations(2, 0, &[[STAMP, 0, 2]]);
    world.run_until_published();
    world.worker.flush().unwrap();
    world.restart_view(|_| {});
    world.confirm_everything();
    check_converged(&mut world);
    assert_eq!(
        world.read(ViewKind::Latest).get(b"a\x01").unwrap().unwrap()[0],
        2 * 5 + 1
    );
    assert_eq!(read_stamp(&world, 2), [0, 0]);
    assert_eq!(world.get_outcome(backlog_id), Outcome::Rejected(OUTDATED));
}

#[test]
fn a_sweep_continues_after_a_restart_and_executes_only_the_entries_that_used_its_rows() {
    const ROW_COUNT: u16 = 40_000;
    let mut world = World::with_period_length(ViewConfig::default(), 1000);
    let rows = (0..ROW_COUNT).map(u16::to_be_bytes);
    world.append_operations(
        2,
        0,
        &Vec::from_iter(rows.map(|[high, low]| [STAMP, high, low])),
    );
    world.confirm_everything();
    start_period(&mut world);
    world.run_until_published();
    assert!((1..10_000).contains(&count_stamps(&world)));
    world.worker.flush().unwrap();
    world.restart_view(|_| {});

    let [high, low] = (ROW_COUNT - 1).to_be_bytes();
    world.append_operations(2, 0, &[[ADD, 1, 1]; 100]);
    world.append_operations(2, 0, &[[STAMP, high, low]]);
    world.run_until_published();
    let applied_count = world.handle.get_status().entries_applied;
    world.confirm_entries(NEAR, 1);
    world.run_until_published();
    assert_eq!(count_stamps(&world), 0);
    assert_eq!(world.handle.get_status().entries_applied, applied_count + 1);
    crate::check::check_replay(&world.read(ViewKind::Latest), &world.history);
}
