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

## The changes since 1c4f9d43

The reviewer is a model that wrote none of these changes. It read the diff of each test, checker, fuzz target and harness file that lost or changed lines.
It ran the simulator's scenarios with `uses_steps` both ways, `a_coded_upload_continues_after_each_lost_link` in its former form, and the escrow and goods models without their new exceptions.
It ran no fault test, console test or real-process test. `.ci` is unchanged. A row may stand for several tests with one change.

### Weaker, and restored

| Test | How | Repair |
| --- | --- | --- |
| `fast_forward.rs`: the two tests of a lagging view | They set `uses_steps = false`, although they pass with the default. | They run both ways. |
| `snapshot_rows.rs`: the restart of every node, and the release of a base | The same | They run both ways. So does `…_builds_it_first`, which is unchanged but had come to run only with steps. |
| The escrow model: unconfirmed grants | The excuse for a writer that was demoted or lost its entry also covered a holder's `escrow.grant`. | It covers only an owner's entries again. Seeds 0 to 3,199 and the pinned ones pass. A longer run may meet the [documented exceptions](../../docs/guarantees.md). |
| The goods model: `check_collection` | It let a stock row with an unverified line remain. | The exception is gone. The default seeds and 4,000 with closures pass. The ledger keeps such a row on purpose, so a longer run may need the exception. |
| `an_installation_leaves_space_for_local_writes` | It set `uses_steps = false`. With the default it failed, since a step was installed with 2 MiB free and a reserve of 3 MiB. | 2fb35d43 fixes that regression, and adds `the_installation_of_a_step_leaves_space_for_local_writes`. Both pass. |

### Weaker, and not restored

| Test | How | The stricter form |
| --- | --- | --- |
| `a_download_leaves_space_for_local_writes` | It sets `uses_steps = false`. Its counterpart for steps requires only that twelve writes succeed. | With the former limit and duration, the counterpart failed before 2fb35d43: 852,463 bytes stayed free, where over 1,310,720 are required. A step reserves only its own size. |
| The goods model: `write_false_receipt` | It no longer repeats a part that could fill its dispatch exactly. | The default seeds pass, but 1 of 4,000 others fails: 2000001365 has a balance of 10 without a flag, and 9 on the shelf. Under rules 7 this is a known issue. |
| `thirty_empty_devices_download_once_between_them` | The lower bound fell from 0.9 snapshots to 1.84 MB, since the site sometimes gets a row stream. The upper bound of two snapshots is unchanged, so two whole row streams would pass. | Not run. Its author saw it fail. |
| `unlimited_admission_is_found` | It has larger backlogs, and a new control. The other overload tests keep the backlogs with which `BoundedTail` no longer finds this defect. | Not run. Its author measured 4,050 entries against a limit of 4,231. |
| `record_escrow_check.py`: `revoked_grants` | A revoked holder's `escrow.grant` now also excuses rejected issues of that lot, at any site. | Not run |
| The coverage of rules 6 | The console's tests, the promise check and the escrow model's final checks moved to rules 7, and CI repeats none under rules 6. The goods model, a stage of the escrow model and the tests of mixed releases still use them. | Not run |
| `parked_truck_delays_camp_write`, which is newer than 1c4f9d43 | Its setup now waits until the truck's links have closed and its backlog is 17 s old. A younger backlog is no longer tested, and P4 was narrowed to match. | It failed in CI, since a device hides only a returning device's backlog. |

### Obsolete by design

| Test | Change | Is the replacement as strict? |
| --- | --- | --- |
| P4: three tests in `scheduling.rs`, one in `scheduler.rs`, and the fast-forward in `recovery.rs` | The timers that showed a backlog are deleted. | For the new P4, yes. P4 itself promises less: with a quorum, no time limits how long a backlog stays hidden. The simulator's new checker bounds only outages, and trusts the view's `hidden_entry_count`. Only scripted tests check that nothing but a backlog is hidden. |
| `delivery/tests.rs`, and `camps_that_return_together_…` | Steps replace intermediate snapshots. | Yes. The limits on bytes and time are unchanged, and the steps are bounded both ways. |
| `a_device_whose_base_is_damaged_gets_whole_rows` | It sets `uses_steps = false`. | Yes. With steps it fails only because fewer bytes are sent. |
| `merged_checkpoints_precede_the_request_of_a_snapshot_…` | It sets `uses_steps = false`. | It still covers snapshots. With steps, the device caught up in 0.8 s with 406 bytes of merged checkpoints, which no test asserts. |
| Four tests in `site_escrow.rs` | Holders pass shares without the owner, and a hub keeps no part. | Yes. They assert exact shares. |
| Console: a short acceptance, a second scan, and two equal parts | The rest stays in transit until it is closed. | For the loss, yes. A second equal part asks no question under rules 7, which is the known issue above. |

### As strict

| Test | Change |
| --- | --- |
| `mixed_releases_pass_shares`, `old_owner_waits_for_absent_laptop`, `random_site_owners --mixed` | They start under rules 6, the newest that 0.4.0 runs. The last accepts a 400 for its raise, and does not assert the resulting version. |
| Six fault tests of damage, and the console's recall | Another LAN or owner gives the owner the part that they need. |
| The waits for the newest rules, and the reference model's last raise | Version 7 replaces 6. |
| Receipts of less than was sent, in the CLI's, console's and fault tests | `--close` gives the former default, and a box is gone. |
| The promise check, `wrong_clock_repeats_share_entries` and the escrow demo | They recognize the typed escrow entries. |
| `slow_link.rs`, `abandoned_chunks`, `fast_forward_disables_restore_detection` | They also recognize a step, with the same limits. |
| `a_coded_upload_continues_after_each_lost_link` | It waits for the first batches to arrive. The former form fails. It still requires an incomplete upload at each reset. |
| `a_download_ends_with_an_error_if_the_disk_refuses_writes`, and `connected_tablet_gets_the_shares_…` | Sixty keys keep the download large, and the hub's view is awaited. |
| The view's tests of newer rules, of a large batch and of changed outcomes | The unsupported version is 4, and the last two have no backlog filter. |
| The escrow model's variant with unseen stock | Its exceptions apply only to that new variant, which takes about 6% of the seeds. |
| The simulator's links and bundles, `layers.rs`, `tls.rs`, the fixtures and the fuzz targets | They follow new interfaces. The test of `UplinkBatchSize` moved. |

### Stricter

| Test | Change |
| --- | --- |
| `bundle_only_device_never_ends_loss`, `is_repeated_decision`, `verify_history` and the default timeouts | The weaker forms of the first review are gone. |
| `returning_camps_overload_hubs --pause` | It allows 1.05 applies per entry instead of 1.55. |
| `cases.toml` and `overload.rs` | Four open cases and the expected failure of the votes must now pass. |
| The escrow model | It adds wipes, a second raise and interrupted demands, and allows five rounds instead of six. |
| The simulator's checkers and `kumo check` | They add decisions, urgent rows, hidden entries and stored steps. |
| The receipt's JSON, the transport's channels and `kumo bench shares` | They cover the decision, the fifth channel, and a camp that has just lost its uplink. |
| `a_killed_download_resumes_…` | It kills after a quarter of the bytes, and allows 2.07 MB after the restart. The former limit could exceed a whole download. |

### After that review

[The next review](#the-changes-since-81cd9f90) covers these.

| Test | Change |
| --- | --- |
| The order's random histories | They also add each local write to a partial snapshot. |
| `kumo demo` | It waits for the division that ends the protection's wait. It required exactly one division, and hung once in CI when an empty one followed. |
| `kumo check` | A backup waits until every thread of its node has stopped. One run in CI ended with a missing file, probably from a rename on a busy disk. |

## The changes since 81cd9f90

The reviewer is a model that wrote none of these changes. It read the diff of each existing test, checker, model and benchmark default that lost or changed lines.
It ran only the escrow and goods models, with their former checkers too. A row may stand for several tests with one change.

### Weaker, and restored

| Test | How | Repair |
| --- | --- | --- |
| The goods model: `check_shelves` | It now repeats parts that may fill their dispatch, but excused every repeated receipt of a listed shipment. A ledger that listed a part where it must flag the row would have passed. | The excuse also requires `may_fill_dispatch`, the condition under which the former model omitted that receipt. The default seeds pass. |

Of the 4,000 seeds from 2000000000 on, only 2000003238 fails, also with the former checker: a stock row remains after two idle periods. That is not diagnosed.
The seed 2000001365 of the previous review passes.

### Weaker, and not restored

| Test | How | The stricter form |
| --- | --- | --- |
| The escrow model: `forget_known_events` | After a count, it still excuses missing goods up to the quantity of lost outflows that lacked that count. It no longer finds a double spend within that quantity, and one outflow can excuse several such events. | It passes the default seeds, and fails the regression seeds. [The argument](../ledger/grants.md) for seed 4000782 matches the documented exception for goods that were never delivered. |
| `kumo check`: the absence, which is newer than 81cd9f90 | It was the default for runs of 60 s. After violations, e28ce453 omitted it with short periods, and d7ff86e6 everywhere. The default run equals that of 81cd9f90, but this workload was withdrawn because it failed. Its one test has a single hub and 2 s of faults. | Not run. [All four runs of its author had violations](../codecs/step-codec.md#the-promise-check): a repeated `handoff.accept` that is not reversed, an undiagnosed retry, timeouts and stalls without a true cause. |
| `record_load.py`: the courier (O8) | A bundle that is refused for its encryption is exported again with `--recipient`, unless the exporter lists the destination. O8 no longer finds that refusal for a member that the exporter does not know, which is a known issue. An error from `/v1/members` also counts as not listed. | Not run. A refusal for a listed member still fails. |
| `kumo bench follow`: `--keys` | The default changed from client keys to issued keys, which take less traffic: 3.2 against 5.8 kbit/s on `starlink`, where the goal is 6. Batches had no keys, which is `--keys none`. | Not run. `--keys none` is the former workload. The figures for `field` and `bgan` have no counterpart with client keys, and are not comparable with those of 0.4.0. |

### Obsolete by design

| Test | Change | What covers the property |
| --- | --- | --- |
| `only_a_fast_merge_that_is_far_from_its_end_is_a_load` | Deleted with `LoadDetector` | The index no longer pauses. `check_postings` compares its traces with a replay. |
| `orders.rs`: `send_bundle` | It names the recipient, which its offline exporter may not know. | `encrypted_bundles.rs` |
| Console: the override in `jobs` | A supervisor approves it. | The same final assertion, and the tests of supervisors |

### As strict

| Test | Change |
| --- | --- |
| `kumo check`: `names_true_cause` | Only in the new runs with a budget, that camp may name it as a stall's cause. There, any text with "budget" passes for the whole run, even while the camp's upload stalls. No test runs that option. |
| `kumo check`: the backup | It waits for stopped threads, and checks the same. |
| `kumo demo` | Its wait for exactly one division was a race, not a check. It still requires each acknowledgement. |
| `create_pruned_second_chain` and `wait_for_index_file` | They wait for the snapshot and the index run that their tests use. |
| `run_limit_abort` | Its setup waits for the entry instead of a length, and asserts the answer. Its counts and limits are unchanged. |
| `connect_as_device`, and three fault tests that parse a bundle | They export without encryption, with the same assertions. |
| `data_format.rs` | Version 4 replaces 3, with one more interruption. |
| Console: links and dates | They leave the home screen, and expect the same dates in the local format. |
| The simulator's overload mode | One seed in eight has a slow view instead of no fault. The limits are unchanged. A step's changed row costs 1 µs with the new codec. |
| `kumo bench return` and the probes | Above 150 camps each has its own site, and above 500 relays are sampled less often. Only the new mode across hosts omits the wait for idle devices. A probe's wait for a permit counts in its time. |
| The verifier, fixtures and unit tests of the transport, replication, bundles and retries | They follow new interfaces or share their setup. |

### Stricter

| Test | Change |
| --- | --- |
| The goods model: `parts.rs` | A repetition that fills its dispatch is accepted only if its shipment was listed. A question that expired at a period's start counts as listed, and the model answers none. |
| `check_postings` and the test of a posting's decoding | They also compare traces and the new encoder. |
| The order's random histories | They also compare a partial snapshot after each local write. |
| `kumo bench merge --tablet` | A device has 20% of a core instead of 50%. |
| `amended_part_reopens_closed_shipment`, and the models' regression seeds | One open case and three more seeds must pass. |
| The fuzz target `steps`, the example `seat_booking` and `.ci/run` | They add long keys, the guide's output and the alert rules. |
| Two tests in `narrow_reversals.rs`, which are newer than 81cd9f90 | They wait for a write that follows the retries. Before, the wait could end before the retries had merged. |

Not reviewed: `the_installation_of_a_step_leaves_space_for_local_writes` began to fail once its link got a modeled step, because a full disk during decoding discarded that step. The product now keeps it.
The test's setup is unchanged under the name `the_decoding_of_a_modeled_step_leaves_space_for_local_writes`, and the old name uses a link of twice the rate, which gets a plain step.
