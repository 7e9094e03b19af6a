//! Execution traces, compared with those of the reference replay.

use std::ops::Range;

use kumo_view::{
    ExecutionTrace, OrderedHistory, ViewConfig, ViewKind, ViewReader, Writer, reference::Replay,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    application::{ADD, Accounts, TAKE},
    check::read_all_history,
    world::{NEAR, World},
};

/// Returns the positions of the traces, after comparing each with the reference.
fn check_traces(reader: &ViewReader) -> Vec<Range<u64>> {
    let (items, mut replay, mut length) = (read_all_history(reader), Replay::new(&Accounts), 0);
    let apply_entries = |replay: &mut Replay<'_>, positions: Range<u64>| {
        for item in &items[positions.start as usize..positions.end as usize] {
            let writer = Writer::from_chain(reader.chain(), item.writer, item.checkpoint_index);
            replay.apply_entry(item.id, &writer, item.bytes()).unwrap();
        }
    };
    let list_rows = |trace: ExecutionTrace| {
        let mut rows = Vec::new();
        let result = ExecutionTrace::visit_rows(&[trace], |key, value| {
            rows.push((key.to_vec(), value.map(<[u8]>::to_vec)));
            Ok::<_, ()>(())
        });
        result.map(|()| rows)
    };
    let ranges = reader.list_traces(0..u64::MAX);
    for positions in &ranges {
        apply_entries(&mut replay, length..positions.start);
        let expected = replay.trace_entries(|replay| apply_entries(replay, positions.clone()));
        let trace = reader.load_trace(positions.start).unwrap();
        assert_eq!(trace.positions(), expected.positions());
        assert_eq!(
            Vec::from_iter(trace.iter_records()),
            Vec::from_iter(expected.iter_records())
        );
        assert_eq!(list_rows(trace), list_rows(expected));
        length = positions.end;
    }
    ranges
}

fn append_random_operations(world: &mut World, random: &mut ChaCha8Rng, count: usize) {
    let operations = (0..count).map(|_| {
        let kind = if random.random() { ADD } else { TAKE };
        [kind, random.random_range(0..16), random.random_range(1..9)]
    });
    world.append_operations(2, 0, &Vec::from_iter(operations));
}

#[test]
fn traces_have_the_records_and_the_rows_of_the_reference() {
    // The smaller budget ends a batch after a few entries.
    for execution_bytes in [ViewConfig::default().execution_bytes, 1024] {
        let mut world = World::new(ViewConfig {
            execution_bytes,
            step_entry_count: 400,
            ..ViewConfig::default()
        });
        world.handle.set_trace_start(Some(0));
        append_random_operations(&mut world, &mut ChaCha8Rng::seed_from_u64(1), 1000);
        while world.confirm_entries(NEAR, 400) {}
        world.run_until_published();
        let reader = world.read(ViewKind::Confirmed);
        let ranges = check_traces(&reader);
        let entry_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        assert_eq!(entry_count, 1000);
        let traces = Vec::from_iter(
            ranges
                .iter()
                .flat_map(|range| reader.load_trace(range.start)),
        );
        let records = || {
            traces
                .iter()
                .flat_map(ExecutionTrace::iter_records)
                .flatten()
        };
        assert!(records().any(|record| record.is_conflict));
        assert!(records().any(|record| !record.details.is_empty()));

        world.handle.set_trace_start(Some(ranges[1].start));
        assert_eq!(check_traces(&reader), ranges[1..]);
    }
}

#[test]
fn entries_from_the_tail_are_traced_only_if_they_need_no_record() {
    let mut world = World::new(ViewConfig::default());
    world.handle.set_trace_start(Some(0));
    for operation in [[ADD, 1, 2], [TAKE, 1, 1], [ADD, 2, 1]] {
        world.append_operations(2, 0, &[operation; 300]);
        world.run_until_published();
        world.confirm_everything();
        world.run_until_published();
    }
    assert_eq!(world.handle.get_status().entries_applied, 900);
    assert_eq!(
        check_traces(&world.read(ViewKind::Confirmed)),
        [0..300, 600..900]
    );
}

#[test]
fn a_view_without_a_reader_of_traces_keeps_none() {
    let mut world = World::new(ViewConfig::default());
    append_random_operations(&mut world, &mut ChaCha8Rng::seed_from_u64(2), 300);
    world.confirm_everything();
    world.run_until_published();
    assert_eq!(check_traces(&world.read(ViewKind::Confirmed)), []);
}
