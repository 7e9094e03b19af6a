# K23: a write did not follow its node's own membership change after a fork

- **Found by:** the simulator, with seed 1000423067173 on release 0.3.0. A model traced it.
- **How it showed:** a node answered a membership change, and its next write did not depend on that entry (P3). It was no write of an operation, as was
  first assumed, and no checkpoint had confirmed it.
- **Cause:** the change followed a branch of a forked log, and its reply waited for the view. A checkpoint then discarded that branch. The reply to a
  staged change waited only for the checkpoints that the change follows, so it left at once. But a write names withdrawn entries only on a view that has
  the discarding checkpoint, and the view had neither that nor the change.
- **Fix:** the reply waits until the view has the checkpoints that the node had when it found the change staged. The seed then passes on release 0.3.0.
- **Cost:** that reply takes one more step of the view.
- **Test:** `a_write_follows_a_change_that_a_checkpoint_withdraws_before_the_view_has_it`, in `crates/kumo-sim/tests/scenarios/losing_branches.rs`. It failed first.
