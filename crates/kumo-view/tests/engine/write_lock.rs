//! How many entries the worker executes while local writes wait, and where the parts of a merge end.

use std::sync::{Arc, Mutex, Weak};

use kumo_log::{EntriesBuilder, EntryFields, Head, Payload};
use kumo_order::StagedWrites;
use kumo_view::{
    Application, Context, KeyList, Outcome, Reason, Step, Transaction, ViewConfig, ViewKind,
    ViewStores, open_view,
};

use crate::{
    application::{ADD, Accounts, GROW},
    check::check_converged,
    world::{LOCAL_MEMBER, NEAR, World},
};

const STEP_ENTRY_COUNT: usize = 200;
const MERGED_ENTRY_COUNT: usize = 20 * STEP_ENTRY_COUNT;
const MERGED_OPERATION: [u8; 3] = [ADD, 1, 1];
/// Writes 1 MiB to one row.
const LARGE_ROW_OPERATION: [u8; 4] = [GROW, 0, 0, 16];
/// The member whose first entry a staged write waits for.
const MISSING_MEMBER: usize = 5;
const RUN_LENGTH: usize = 20;
const MAX_WRITE_COUNT: usize = 200;
const HOUR_MS: i64 = 3_600_000;

/// The entries of a merge.
#[derive(Clone, Copy)]
struct Backlog {
    entry_count: usize,
    operation: &'static [u8],
    /// `operation` is padded to this size.
    operation_bytes: usize,
    /// The entries that share a timestamp, in runs of `RUN_LENGTH`. Without it, timestamps ascend from 0.
    request_length: Option<usize>,
    /// The merged entries between two local writes.
    write_interval: usize,
    /// Whether the local writes depend on an entry that the node lacks.
    has_staged_writes: bool,
}

const SMALL_ENTRIES: Backlog = Backlog {
    entry_count: MERGED_ENTRY_COUNT,
    operation: &MERGED_OPERATION,
    operation_bytes: MERGED_OPERATION.len(),
    request_length: None,
    write_interval: STEP_ENTRY_COUNT,
    has_staged_writes: false,
};

struct MergeState {
    world: World,
    write_interval: usize,
    timestamp_ms: i64,
    write_count: usize,
    /// The executions since the write lock was last free.
    locked_count: usize,
    max_locked_count: usize,
}

/// [`Accounts`] with a local write after every `write_interval` merged entries, unless that write would block.
struct InterleavingAccounts(Weak<Mutex<MergeState>>);

impl Application for InterleavingAccounts {
    fn name(&self) -> &'static str {
        Accounts.name()
    }

    fn rules_version(&self) -> u32 {
        Accounts.rules_version()
    }

    fn reasons(&self) -> &'static [Reason] {
        Accounts.reasons()
    }

    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList) {
        Accounts.declare_keys(operation, keys);
    }

    fn apply(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        if let Some(state) = self.0.upgrade().filter(|_| {
            operation.starts_with(&MERGED_OPERATION) || operation == LARGE_ROW_OPERATION
        }) {
            let state = &mut *state.lock().unwrap();
            let is_locked = state.world.handle.is_write_locked();
            state.locked_count = if is_locked { state.locked_count + 1 } else { 0 };
            state.max_locked_count = state.max_locked_count.max(state.locked_count);
            if !is_locked
                && context.id.index.is_multiple_of(state.write_interval as u64)
                && state.write_count < MAX_WRITE_COUNT
            {
                // The local write changes the row of the merged entries, so they are executed again.
                let local_operation: &[u8] = match operation[0] {
                    GROW => &[GROW, 0, 0, 1],
                    _ => &[ADD, 1, 2],
                };
                let result = state
                    .world
                    .write_locally(state.timestamp_ms, &[local_operation]);
                result.unwrap();
                state.write_count += 1;
            }
        }
        Accounts.apply(operation, context, transaction)
    }
}

/// Appends a local write that depends on the first entry of `MISSING_MEMBER`.
fn append_staged_write(world: &mut World, staged_writes: &mut StagedWrites, timestamp_ms: i64) {
    let missing_head = Head {
        length: 1,
        ..world.writers[MISSING_MEMBER].head()
    };
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms,
        checkpoint_count: 0,
        heads: &[missing_head],
        payload: Payload::Operation {
            bytes: &[ADD, 1, 2],
            writer_applied: true,
            request: None,
        },
    });
    let runs = world.writers[LOCAL_MEMBER].append(&builder.finish());
    world.insert_runs(NEAR, runs);
    staged_writes.record_operations(world.writers[LOCAL_MEMBER].head(), 0);
}

/// Merges `backlog` during local writes at `timestamp_ms`.
fn check_writes_during_merge(timestamp_ms: i64, backlog: Backlog) {
    let config = ViewConfig {
        step_entry_count: STEP_ENTRY_COUNT,
        ..ViewConfig::default()
    };
    let state = Arc::new(Mutex::new(MergeState {
        world: World::new(config),
        write_interval: backlog.write_interval,
        timestamp_ms,
        write_count: 0,
        locked_count: 0,
        max_locked_count: 0,
    }));
    let (mut worker, mut now) = {
        let world = &mut state.lock().unwrap().world;
        let application = Arc::new(InterleavingAccounts(Arc::downgrade(&state)));
        let (stores, history) = (ViewStores::in_memory(), world.history.clone());
        let (handle, mut worker) = open_view(config, application, stores, history);
        world.handle = handle;
        world.set_quorum(false);
        let mut staged_writes = StagedWrites::default();
        if backlog.has_staged_writes {
            append_staged_write(world, &mut staged_writes, timestamp_ms);
        }
        let mut set_target = |world: &World| {
            let target = staged_writes.extend_snapshot(world.graphs[NEAR].snapshot());
            world.handle.set_target(target);
        };
        set_target(world);
        while worker.step(world.now) == Step::Busy {}
        let mut operation = backlog.operation.to_vec();
        operation.resize(backlog.operation_bytes, 0);
        let operations = vec![operation; backlog.entry_count];
        world.timestamp_step_ms = backlog.request_length.is_none().into();
        if let Some(request_length) = backlog.request_length {
            for (request, timestamp_ms) in operations.chunks(request_length).zip(0..) {
                for run in request.chunks(RUN_LENGTH) {
                    world.append_operations(3, timestamp_ms, run);
                }
            }
        } else {
            world.append_operations(3, 0, &operations);
        }
        world.deliver_runs(NEAR, usize::MAX);
        set_target(world);
        (worker, world.now)
    };
    let handle = state.lock().unwrap().world.handle.clone();
    let count_merged_entries = || {
        handle.read(ViewKind::Latest).unwrap().length() as usize
            - state.lock().unwrap().write_count
            - usize::from(backlog.has_staged_writes)
    };
    let indivisible_length = backlog.request_length.unwrap_or(1);
    while count_merged_entries() < backlog.entry_count {
        let offset = count_merged_entries() % indivisible_length;
        assert_eq!(offset, 0, "a view ends inside a request");
        if let Step::Idle { deadline } = worker.step(now) {
            now = deadline.unwrap();
        }
    }

    let mut state = Arc::into_inner(state).unwrap().into_inner().unwrap();
    (state.world.worker, state.world.now) = (worker, now);
    assert_eq!(
        state.world.read(ViewKind::Latest).has_staged_writes(),
        backlog.has_staged_writes
    );
    if backlog.has_staged_writes {
        state
            .world
            .append_operations(MISSING_MEMBER, 0, &[[ADD, 1, 2]]);
        state.world.deliver_runs(NEAR, usize::MAX);
    }
    check_converged(&mut state.world);
    assert!(state.write_count > 0);
    assert!(
        state.write_count < MAX_WRITE_COUNT,
        "the merge was published only after the writes had ended"
    );
    assert!(
        state.max_locked_count <= 2 * backlog.write_interval,
        "a write waits for the merge: max_locked_count is {}",
        state.max_locked_count
    );
}

#[test]
fn a_write_that_is_ordered_after_a_merge_does_not_wait_for_it() {
    check_writes_during_merge(HOUR_MS, SMALL_ENTRIES);
}

#[test]
fn a_write_with_a_slow_clock_does_not_wait_for_a_whole_merge() {
    check_writes_during_merge(-HOUR_MS, SMALL_ENTRIES);
}

#[test]
fn a_write_with_a_slow_clock_does_not_wait_for_a_merge_of_few_large_entries() {
    let backlog = Backlog {
        entry_count: 40,
        operation_bytes: 4096,
        request_length: None,
        write_interval: 2,
        ..SMALL_ENTRIES
    };
    check_writes_during_merge(-HOUR_MS, backlog);
}

#[test]
fn a_read_during_a_merge_sees_no_part_of_a_long_request() {
    for entry_count in [3 * STEP_ENTRY_COUNT, MERGED_ENTRY_COUNT] {
        let backlog = Backlog {
            request_length: Some(entry_count),
            // A write waits for up to two requests.
            write_interval: entry_count,
            ..SMALL_ENTRIES
        };
        check_writes_during_merge(-HOUR_MS, backlog);
    }
}

#[test]
fn a_part_of_a_merge_has_whole_requests() {
    let backlog = Backlog {
        request_length: Some(STEP_ENTRY_COUNT / 3 + 1),
        ..SMALL_ENTRIES
    };
    check_writes_during_merge(-HOUR_MS, backlog);
}

#[test]
fn a_write_with_a_slow_clock_does_not_wait_for_small_operations_on_a_large_row() {
    check_writes_during_merge(-HOUR_MS, LARGE_ROW_ENTRIES);
}

const LARGE_ROW_ENTRIES: Backlog = Backlog {
    entry_count: 40,
    operation: &LARGE_ROW_OPERATION,
    operation_bytes: LARGE_ROW_OPERATION.len(),
    write_interval: 2,
    ..SMALL_ENTRIES
};

#[test]
fn a_write_that_is_ordered_after_operations_on_a_large_row_does_not_wait_for_them() {
    check_writes_during_merge(HOUR_MS, LARGE_ROW_ENTRIES);
}

/// A target with staged writes is not divided, but those writes sort last, whatever their timestamps.
#[test]
fn a_staged_write_with_a_slow_clock_does_not_wait_for_a_merge() {
    let backlog = Backlog {
        has_staged_writes: true,
        ..SMALL_ENTRIES
    };
    check_writes_during_merge(-HOUR_MS, backlog);
}
