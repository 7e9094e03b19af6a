# The changed tests of release 0.5.0

A model that wrote none of the changes read each existing test and checker that changed since release 0.4.0. Each must be as strict as before,
or be obsolete because its design was deleted on purpose. In that case, another test must cover what users relied on.
Changes of only a comment, a signature or a struct field are not listed. The review ran only what the tables name.

## Weaker

| Test | How | Repair |
| --- | --- | --- |
| `storage/bundle_only_device_never_ends_loss` | It made the hub the escrow owner, since the site's device is now the default. Unchanged, it passes on 0.4.0 and fails now: the wiped device cannot issue a new lot without a count. | The original runs with `--owner`, as an open case. The regression is a known issue, and is not fixed. |
| `floods.rs`: `a_flood_in_batches_of_any_size_…` | It now has snapshots, and its flood fits into the admission window. It passed when the heaviest writer was admitted first. | The new `other_writers_overtake_a_flood_that_waits_for_credit` fails with that defect. A flood whose rows are as large as its entries remains untested on a slow downlink. |
| The row streams' fixture and fuzz target | An error of the encoder only ended the stream, and the result of `finish_job` was ignored. | Both assertions are back. |
| `record_check.py`: `is_repeated_decision` | It accepts a new kind of automatic entry, and had no test. It requires a `not_found` original by the same writer, with equal fields and the counted attempt in place of a duplicate. | It accepts one repetition of each decision, and a test plants seven faults beside it. A kill between a repetition and the deletion of its record can cause a second, which then fails the check. |
| The escrow model's clock | The planners' clock stood still during the check that connected nodes stop writing, since demands would expire. | It advances in each round in which no write waits for shares. The 200 seeds pass. |
| The verifier: `verify_history` | It repeats a read after 408, 503, 504 or a transport error, so a needless transient error passes. Every item is still compared, and a lasting error ends in the caller's timeout. | It repeats no read. Only `kumo bench return`, which is new, waits while a hub answers that it is still restoring outcomes after a snapshot. |
| The fault tests' default timeouts | The shortest for a request rose from 45 to 60 s, and for a command from 120 to 150 s. Others fell. The scripts about files no longer use QUIC. | The defaults are 45 s and 120 s again, now for every script. |

## Obsolete by design

| Test | Change | What covers the property |
| --- | --- | --- |
| Two unit tests of `backlog_pacing.rs` | Deleted with the pacing by downlinks | `entries_or_rows.rs`, and the overload mode's time until every node has merged |
| `coded_streams.rs`: `a_fresh_write_overtakes_the_backlog_that_the_leader_holds` | The leader holds no backlog for a slow downlink. | Its successor confirms the backlog and the write within 500 ms. The new flood test covers overtaking. |
| `admission/tests.rs`: the unsent count, admission after an interval, other confirmers' entries, and half a window for heavy writers | Credit replaced them. | Tests of each share's exact limit, of `neither_time_nor_a_full_queue_returns_credit`, and `scenarios/admission.rs` |
| `counts.rs`: `a_recount_without_a_variance_ends_the_flags_of_protected_claims` | It required no flag where a retry counted twice. | It requires exactly `requested`. `successor_of_a_removed_owner_spends_only_after_a_count` spends a share under that flag. |
| Console: `side_effects`, the trace of other spellings | A trace includes them instead of offering them. | The same two spellings, and no third |
| Console: `random_run.js` | It acts on the page before a reload, which now acknowledges a result. | Its final comparison is unchanged. `unseen_results` reloads without an action. |

## As strict

| Test | Change |
| --- | --- |
| The fault tests' layout and harness | All 453 cases of 0.4.0 are still listed, and none left the default suite. [Both forms have equal results](fault-test-harness.md). Of 443 scripts, five lost a comparison or a numeric constant to a shared helper, and two lost an excuse. Sixteen converted scripts were read. |
| `check_retry_around_raise` | It starts under rules 5 with the present program. Before, 0.3.0 only created the empty database. It still fails on 0.4.0, and its control passes. |
| `grant_share` | It waits for automatic writes. Twelve of its cases also pass without that wait. |
| `record_check.py`: `explain_lost_site` | An owner's issue has a new encoding, and keeps its excuse. The issue of a share gets none. |
| `run_fault_tests.py` | It runs modules, and can select by prefix after it has checked the number of cases. |
| `coded_streams.rs`: the limit of streams, and the deferred backlog | The senders exceed the new limit by two, as before. A slow disk defers the backlog, with the same assertions. |
| `admission/tests.rs`: order, overflow, fresh writes and a lagging view | Ported to credit |
| The simulator's checkers | Only the new overload mode samples views and skips pruned positions. |
| `snapshot/tests.rs` and `rows/tests.rs` | The limit applies to encodings instead of streams. |
| The goods model | It corrects clocks as a node does. A seed that already failed is now an expected failure. |
| `write_without_the_precheck_takes_no_share_of_another_member` | The holder is disconnected, since it would pass its share. |
| Console: `jobs`, `sites`, and the share in `side_effects` | They make the hub the escrow owner, to get a partial share. |
| Console: `safeguards` and `results` | The lot `41` is misspelled where `417` no longer is. The banner's test scrolls to the last row itself. |
| `formats_4.rs` | A copy without a site has the digest and the lists, and one with its site has the card and the keys. |
| `pruned_recipes.rs` | It waits for the device's quorum before it requires a status without problems. |
| `retries/reversals.rs`, the tests of photographs, and the ledger's fixture | Shared setup. The old inputs and assertions remain. |

## Stricter

| Test | Change |
| --- | --- |
| The escrow model | It adds demands, LANs, the incremental planner and two checks. Only the new `check_outcomes` has new exceptions: an override, earlier rules, a writer without the protection, and any history with a demotion. |
| `record_escrow_check.py` | The excuse for a claim after a count is deleted, with its test. |
| `cases.toml` and `counts.rs` | Nine open cases and one expected failure must now pass. |
| The order's fleet tests | Half of the nodes have no block cache. |
| Console: the acceptance of a handoff | It expects the question about the remainder. |
| `.ci/run`, the fuzz seeds and the benchmarks' tests | They add a check of links, the admission messages and the profile. |

## The new overload case

CI runs `returning_camps_overload_hubs --pause`, which allows 1.55 applies per entry. Release 0.4.0 had 1.53, so that check does not find its collapse.
[Two other checks do](return-benchmark.md#the-overload-test): 52 anchors where none is allowed, and 1,516,000 unconfirmed entries where 1,114,112 are.
The case also requires equal digests, and that every operation is confirmed. The limit of 1.05 applies only in the extended suite.
In CI, the simulator's `LinearWork` invariant also bounds the applies.

The case has failed in CI with 1.84 applies, since hubs apply their tails again after a pause. That check was removed and then restored unchanged.
[A later change](return-benchmark.md#the-overload-test) removes one cause, but the case may fail again.

## Tests that are newer than 0.4.0

- The test of a raise that skips absent devices was deleted with that feature. `clocks/fast_hub_clock_raises_rules` requires the wait again.
- A demand has one more step, so the escrow model allows six rounds instead of five.
- `one_tablet_of_an_offline_camp_issues_a_whole_delivery` no longer asserts the missing quantity, which depends on timing. `site_escrow.rs` asserts the exact message.
- `clocks/fast_hub_clock_raises_rules` waits until the hub has evaluated the raise. `counts/random_reconciler_comparison` aligns the periods of its two hubs. Their assertions are unchanged.
- Since that change, seed 0 of the simulator's split decodes no block on a core thread, although the defect remains. Its expected failure was first deleted, which a reviewer
  found to lose coverage. It now runs seeds 0 to 2, of which 1 and 2 show the defect.

`kumo check` did not change.
