//! How many entries the worker executes while local writes wait, and where the parts of a merge end.

use std::sync::{Arc, Mutex, Weak};

use kumo_view::{
    Application, Context, KeyList, Outcome, Reason, Step, Transaction, ViewConfig, ViewKind,
    ViewStores, open_view,
};

use crate::{
    application::{ADD, Accounts},
    check::check_converged,
    world::{NEAR, World},
};

const STEP_ENTRY_COUNT: usize = 200;
const MERGED_ENTRY_COUNT: usize = 20 * STEP_ENTRY_COUNT;
const MERGED_OPERATION: [u8; 3] = [ADD, 1, 1];
const RUN_LENGTH: usize = 20;
const MAX_WRITE_COUNT: usize = 200;
const HOUR_MS: i64 = 3_600_000;

/// The entries of a merge.
#[derive(Clone, Copy)]
struct Backlog {
    entry_count: usize,
    /// `MERGED_OPERATION` is padded to this size.
    operation_bytes: usize,
    /// The entries that share a timestamp, in runs of `RUN_LENGTH`. Without it, timestamps ascend from 0.
    request_length: Option<usize>,
    /// The merged entries between two local writes.
    write_interval: usize,
}

const SMALL_ENTRIES: Backlog = Backlog {
    entry_count: MERGED_ENTRY_COUNT,
    operation_bytes: MERGED_OPERATION.len(),
    request_length: None,
    write_interval: STEP_ENTRY_COUNT,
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
        if let Some(state) = self
            .0
            .upgrade()
            .filter(|_| operation.starts_with(&MERGED_OPERATION))
        {
            let state = &mut *state.lock().unwrap();
            let is_locked = state.world.handle.is_write_locked();
            state.locked_count = if is_locked { state.locked_count + 1 } else { 0 };
            state.max_locked_count = state.max_locked_count.max(state.locked_count);
            if !is_locked
                && context.id.index.is_multiple_of(state.write_interval as u64)
                && state.write_count < MAX_WRITE_COUNT
            {
                let result = state
                    .world
                    .write_locally(state.timestamp_ms, &[[ADD, 1, 2]]);
                result.unwrap();
                state.write_count += 1;
            }
        }
        Accounts.apply(operation, context, transaction)
    }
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
        world.set_target();
        while worker.step(world.now) == Step::Busy {}
        let mut operation = MERGED_OPERATION.to_vec();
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
        world.set_target();
        (worker, world.now)
    };
    let handle = state.lock().unwrap().world.handle.clone();
    let count_merged_entries = || {
        handle.read(ViewKind::Latest).unwrap().length() as usize - state.lock().unwrap().write_count
    };
    let indivisible_length = match backlog.request_length {
        Some(length) if length > STEP_ENTRY_COUNT => RUN_LENGTH,
        length => length.unwrap_or(1),
    };
    while count_merged_entries() < backlog.entry_count {
        let offset = count_merged_entries() % indivisible_length;
        assert_eq!(offset, 0, "a view ends inside a request or run");
        if let Step::Idle { deadline } = worker.step(now) {
            now = deadline.unwrap();
        }
    }

    let mut state = Arc::into_inner(state).unwrap().into_inner().unwrap();
    (state.world.worker, state.world.now) = (worker, now);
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
    };
    check_writes_during_merge(-HOUR_MS, backlog);
}

#[test]
fn a_request_that_is_much_larger_than_a_part_is_divided() {
    let backlog = Backlog {
        request_length: Some(MERGED_ENTRY_COUNT),
        write_interval: 2 * STEP_ENTRY_COUNT,
        ..SMALL_ENTRIES
    };
    check_writes_during_merge(-HOUR_MS, backlog);
}

#[test]
fn a_part_of_a_merge_has_whole_requests() {
    let backlog = Backlog {
        request_length: Some(STEP_ENTRY_COUNT / 3 + 1),
        ..SMALL_ENTRIES
    };
    check_writes_during_merge(-HOUR_MS, backlog);
}
