# fullscale-4: a newly promoted hub answers 410 (fixed)

- **Found by** a model tester. It lasts 10 to 30 ms, and showed up to 1.4 s after a promotion on a busy machine. The hub has the data.
- **Cause.** A candidate fetched the checkpoints that it had skipped or pruned, but not their outcomes. `OutcomeRepair` looked for
  those only once the node was a confirmer, and a history read or receipt without an outcome is `pruned`.
- **Fix, part 1.** A candidate fetches all outcomes as soon as it has all checkpoints. With a gap it does not, because no hub may have those
  outcomes, and requests for them would block those for its own entries.
- **Fix, part 2.** The promotion does not wait for that fetch. So a confirmer that has every checkpoint answers 503 `catching_up`
  instead of 410 (`convert_pruned_read`). That is always temporary: if no hub supplies the outcomes, it replays its history after 60 s.
- **Cost.** A candidate that is never promoted has downloaded the outcomes in vain. No format changes.
- **Tests.** `a_fast_forwarded_member_has_all_outcomes_once_it_is_a_confirmer` in the simulator for part 1, and
  `a_promoted_hub_without_old_outcomes_answers_catching_up_until_it_has_them` on real processes for part 2. Each fails without its part.
- **Real promotions**, two for each build, with 400,000 entries: 2 and 8 answers were 410 before the fix, and none with part 1 or both.
- **Checker.** The fault tests allowed `pruned` for every history read. They now allow its replacement for history reads too,
  by its message, and for no other request.
- **Unchanged.** A hub that lacks checkpoints, as after a wipe, answers 410 until it has them. It cannot tell whether that gap is permanent.
- **Not tried.** The candidate could withhold its probe reply while outcomes arrive. That changes the promotion protocol.
