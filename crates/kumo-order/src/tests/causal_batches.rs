//! The selection of entries for a coded stream.

use std::{collections::BTreeMap, ops::Range};

use kumo_log::{LogId, Run};

use super::fleet::Fleet;

/// Nodes 1 and 2 write 300 entries in turn, and so do nodes 3 and 4. Node 0 stores all in one block.
fn create_backlog() -> (Fleet, BTreeMap<LogId, Range<u64>>) {
    let mut fleet = Fleet::new(6, 1);
    for time in 0..150 {
        for (writer, reader) in [(1, 2), (2, 1), (3, 4), (4, 3)] {
            fleet.write(writer, &[time]);
            fleet.send_all(writer, reader);
            fleet.send_all(writer, 0);
        }
    }
    fleet.nodes[0].spill(|_| {});
    let pending = (1..5)
        .map(|index| (fleet.nodes[index].log(), 0..150))
        .collect();
    (fleet, pending)
}

#[test]
fn each_batch_has_one_sync_group_and_everything_that_its_entries_depend_on() {
    let (fleet, mut pending) = create_backlog();
    let (mut lengths, mut split_logs, mut mixed_count) = (BTreeMap::new(), Vec::new(), 0);
    let mut split_count = 0;
    while !pending.is_empty() {
        let graph = &fleet.nodes[0].graph;
        let runs = graph
            .take_causal_runs(&mut pending, 500, &split_logs, |_| true)
            .unwrap();
        for Run { slice, .. } in &runs {
            assert_eq!(
                lengths.insert(slice.log, slice.end()).unwrap_or(0),
                slice.start
            );
        }
        let entries = runs.iter().flat_map(|run| run.slice.entries.iter());
        assert!(
            entries
                .flat_map(|entry| entry.heads)
                .all(|head| lengths[&head.log] >= head.length)
        );
        mixed_count += usize::from(runs.len() > 2);
        let unsigned = runs.iter().filter(|run| run.is_unsigned());
        split_logs = unsigned.map(|run| run.slice.log).collect();
        split_count += split_logs.len();
    }
    assert!(lengths.into_values().eq([150; 4]));
    assert!(
        split_count > 20 && mixed_count <= 1,
        "{split_count} splits, {mixed_count} mixed batches"
    );
}

#[test]
fn the_smallest_sync_group_ends_the_backlog_although_it_is_the_oldest() {
    let mut fleet = Fleet::new(4, 1);
    for time in 0..300 {
        for (writer, reader) in [(1, 0), (2, 3), (3, 2)] {
            fleet.write(writer, &[time]);
            fleet.send_all(writer, reader);
            fleet.send_all(writer, 0);
        }
    }
    let mut pending = BTreeMap::from_iter((1..4).map(|index| (fleet.nodes[index].log(), 0..300)));
    let runs = (fleet.nodes[0].graph)
        .take_causal_runs(&mut pending, 500, &[], |_| true)
        .unwrap();
    assert_eq!(
        (runs.len(), &pending[&fleet.nodes[1].log()]),
        (2, &(0..300))
    );
}

#[test]
fn a_run_that_may_not_be_split_is_taken_whole() {
    let (fleet, mut pending) = create_backlog();
    let runs = (fleet.nodes[0].graph)
        .take_causal_runs(&mut pending, 500, &[], |_| false)
        .unwrap();
    assert_eq!(
        (runs.len(), runs[0].slice.entries.len(), pending.len()),
        (1, 150, 3)
    );
}

#[test]
fn an_independent_fresh_write_precedes_the_backlog() {
    let (mut fleet, mut pending) = create_backlog();
    let [independent, dependent] = [5, 0].map(|index| fleet.write(index, &[200]).log);
    fleet.send_all(5, 0);
    pending.extend([(independent, 0..1), (dependent, 0..1)]);
    (fleet.nodes[0].graph)
        .take_causal_runs(&mut pending, 500, &[], |_| true)
        .unwrap();
    assert!(!pending.contains_key(&independent) && pending.contains_key(&dependent));
}

#[test]
fn a_chain_of_dependencies_through_many_blocks_makes_progress() {
    let mut fleet = Fleet::new(8, 1);
    for writer in 1..8 {
        fleet.send_all(0, writer);
        fleet.write(writer, &[0]);
        fleet.send_all(writer, 0);
        fleet.nodes[0].spill(|_| {});
    }
    let mut pending = (1..8)
        .map(|index| (fleet.nodes[index].log(), 0..1))
        .collect();
    let (graph, last_log) = (&fleet.nodes[0].graph, [fleet.nodes[7].log()]);
    let take_batch = || {
        graph
            .take_causal_runs(&mut pending, 1 << 20, &last_log, |_| true)
            .unwrap()
            .len()
    };
    let run_counts: Vec<_> = std::iter::repeat_with(take_batch)
        .take_while(|count| *count > 0)
        .collect();
    assert_eq!(run_counts.iter().sum::<usize>(), 7);
    assert!(run_counts.iter().all(|count| *count <= 4), "{run_counts:?}");
}
