# goods-model-seeds: violations of the goods model under version 3

New seeds found them. Those that are not marked open are fixed in [rules version 4](../ledger/ledger-rules-4.md).

- **Seed 13,002,701:** a rejected `precheck=false` acceptance left the source too high and unflagged. The waybill's row lacked a cancellation of version 2.
  It now has it, and a source that was not counted since the raise is flagged too, which covers version 1.
- **Seed 14,053,636:** a flag depended on the order of corrections. Only the first corrected end of a handoff used the doubt that its writer had seen. Now each does.
- **Seeds 11,034,404, 14,060,020 and 22,031,627 are open:** a retry after a restore ends another handoff of its name, which books a loss and leaves the delivered one
  open. Both routes are flagged. The failed fix moved the acceptance to the handoff with exactly its quantity. That erased true losses (seed 22,013,945 and
  [depots-2](depots-2.md)), since the records do not show which attempt came first. It was removed.
- **Seed 49,007,746 is open**, with the same cause. The hub accepts 2 nets by name, is restored, and receives the next offer of that name, for 4 rice. Its retry accepts
  2 of those and merges first, which books a false loss. Both routes are flagged. Only the failed fix above would apply.
- **Seed 60,069,499 is open**, with the same trigger. A device cancels a handoff by name, is restored, and receives another offer of that name, which its
  retry cancels. The retry merges first, so the right cancellation is a `duplicate`. The returned truck's handoff is left with its destination's
  acceptance of 0, which books a loss of 4. Both routes are flagged. A request with `instance` is safe, since its retry is `not_found`
  (`retry_with_an_instance_ends_no_other_handoff_after_a_restore`). The node cannot add that: the restored one has only the other handoff.
- **Failed attempt for these five seeds:** the writer's node refused an end by name without `instance` if another offer was indexed under that name. Four seeds
  then passed, and 49,007,746 did not. It also refused the plain second trip of a name, and 16 other tests failed, so it was undone.
- **Seed 30,054,337:** a backlog's acceptance named a handoff that version 2 had ended, and meant the next one. Cancelling that leftover after the recount created goods
  with no flag. Such a conflict now puts the open or next handoff of its name in doubt. One that was rejected before the raise does not.
- **Seed 30,085,047 is open** and not traced: after a raise, with reused waybills, a flagged quantity depends on the order of corrections.
- **Seed 42,015,754:** a truck was reported by a refused acceptance by name, counted, and reported again by an early receipt. The refusal did not find that receipt, so
  nothing was flagged. An early receipt that follows a count is now indexed by its name, unless the name has an indexed offer.
- **Tests.** `regression_seeds_have_no_violation`, `refused_acceptance_flags_the_source_of_a_legacy_cancellation` and
  the model's `known_issue_*` tests.
  `known_handoff_issues.rs` has false losses from a report and from a correction. One has no flag: the early receipt of a smaller second shipment equals
  a short delivery of the first.
