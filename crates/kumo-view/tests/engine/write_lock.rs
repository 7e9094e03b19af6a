//! How many entries the worker executes while local writes wait.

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
const MAX_WRITE_COUNT: usize = 200;
const HOUR_MS: i64 = 3_600_000;

struct MergeState {
    world: World,
    timestamp_ms: i64,
    write_count: usize,
    /// The executions since the write lock was last free.
    locked_count: usize,
    max_locked_count: usize,
}

/// [`Accounts`] with a local write after every `STEP_ENTRY_COUNT` merged entries, unless that write would block.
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
        if let Some(state) = self.0.upgrade().filter(|_| operation == MERGED_OPERATION) {
            let state = &mut *state.lock().unwrap();
            let is_locked = state.world.handle.is_write_locked();
            state.locked_count = if is_locked { state.locked_count + 1 } else { 0 };
            state.max_locked_count = state.max_locked_count.max(state.locked_count);
            if !is_locked
                && context.id.index.is_multiple_of(STEP_ENTRY_COUNT as u64)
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

/// Merges entries whose timestamps start at 0, during local writes at `timestamp_ms`.
fn check_writes_during_merge(timestamp_ms: i64) {
    let config = ViewConfig {
        step_entry_count: STEP_ENTRY_COUNT,
        ..ViewConfig::default()
    };
    let state = Arc::new(Mutex::new(MergeState {
        world: World::new(config),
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
        world.append_operations(3, 0, &[MERGED_OPERATION; MERGED_ENTRY_COUNT]);
        world.deliver_runs(NEAR, 1);
        world.set_target();
        (worker, world.now)
    };
    let handle = state.lock().unwrap().world.handle.clone();
    let count_entries = || (MERGED_ENTRY_COUNT + state.lock().unwrap().write_count) as u64;
    while handle.read(ViewKind::Latest).unwrap().length() < count_entries() {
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
        state.max_locked_count <= 2 * STEP_ENTRY_COUNT,
        "a write waits for the merge: max_locked_count is {}",
        state.max_locked_count
    );
}

#[test]
fn a_write_that_is_ordered_after_a_merge_does_not_wait_for_it() {
    check_writes_during_merge(HOUR_MS);
}

#[test]
fn a_write_with_a_slow_clock_does_not_wait_for_a_whole_merge() {
    check_writes_during_merge(-HOUR_MS);
}
