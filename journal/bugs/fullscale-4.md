# fullscale-4: a newly promoted hub answers 410 (partly fixed)

- **Found by** a model tester. It lasts 10 to 30 ms, and showed up to 1.4 s after a promotion on a busy machine. The hub has the data.
- **Cause.** A candidate fetched the checkpoints that it had skipped or pruned, but not their outcomes. `OutcomeRepair` looked for
  those only once the node was a confirmer, and a history read or receipt without an outcome is `pruned`.
- **Fix.** A candidate fetches all outcomes as soon as it has all checkpoints. With a gap it does not, because no hub may have those
  outcomes, and requests for them would block those for its own entries.
- **Cost.** A candidate that is never promoted has downloaded the outcomes in vain. No format changes.
- **Test.** `a_fast_forwarded_member_has_all_outcomes_once_it_is_a_confirmer` in the simulator, which fails without the fix. The case
  was not repeated on real processes.
- **Still open**, without a test. The promotion does not wait for the outcomes, so a fetch that takes longer than the promotion
  still gives 410. The candidate could withhold its probe reply while outcomes arrive; that was not tested.
- **Rejected.** Answering 503 `catching_up` on a hub. The fault tests' checker does not allow that of a responsive node with a view.
