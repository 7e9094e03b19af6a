# Review of the changed tests

The reviewer is a model that wrote none of these changes. It read the diff from 2dee6307 to 49d6d2d5, and ran no test.
New tests are not listed, unless they were changed after they landed. Seven changes were weaker at first, and 49d6d2d5 restored six.

| Test | Reason for the change | Verdict |
| --- | --- | --- |
| Goods model and ledger tests: rules version | They run the newest rules, now 6. | AS STRICT after the review: the earlier seeds also run under rules 5 again. The scripted ledger tests run under rules 6 unless they name a version. |
| Console `restores.test.js`: a different or edited write after a wipe | The node now refuses the superseding write. | WEAKER: no test reaches "Possibly saved" for a superseded attempt that history has. A wiped node now recognizes the key, also under rules 4. The restore test covers only "No record". A case with the attempt in history and its key forgotten would restore it. |
| Console `restores.test.js`: a refused retry after a wipe | It first waits until refusals are final. | AS STRICT after the review: a new test retries just after the wipe, from the banner. |
| Cluster checker, `failures.rs` | A retry is `catching_up` while reads are (history7). | AS STRICT after the review: the checker repeats such a retry, and requires its answer. |
| `formats_2.rs`: `start_fixture` | A copied device reports its restore (rollout6). | AS STRICT after the review: only the tablet may report it. |
| `encoding.rs`: resending history | A client cannot write `clock.verify` (rights10). | AS STRICT after the review: the operation is checked again, and resending it must fail. |
| `known_losses.rs`: hubs that copied part of a backup | It failed intermittently with a directory, and now truncates one file. | AS STRICT after the review: CI runs the directory case as the fault test `other_hubs_trust_partial_import`. |
| Fault test runner, `.ci/run`, `k16_guaranteed_issue_rejected.py` | One runner replaces `check_known_issues.py`. | AS STRICT: the script must still fail, and pass its control. The runner's timeout rose from 600 to 900 s; the script's own timeouts are unchanged. |
| `history_damage_spends_share_twice.py` | A holder now returns half of its share, so the tablet gets all units. | AS STRICT: same trigger and check. |
| Goods model: the final release skips the precheck | Another member's protected reservation cannot be released. | AS STRICT: it only prepares the check of expiry, and `reservations.rs` tests an admin's release. |
| Goods model: new features and checks | Partial deliveries, losses and flagged rows. | AS STRICT: only new seeds have the features that the transit sum skips. |
| `reservations.rs`: one spender for each unit | A rejected claim stops the row until a count. | AS STRICT: one more assertion. |
| `encoding.rs`: the view counts `south` first | `before_count` needs a count. | AS STRICT |
| `late_decisions.rs`: dated count of an idle row | The leader reconciles dated counts. | AS STRICT: it still requires a flag. |
| `pinned.rs` | It names version 5. | AS STRICT: same hashes. |
| `rules_upgrade.rs`, `reports.rs`, `outdated_backlog.rs`, console `support.js` | The newest rules are 6. | AS STRICT |
| `disasters.rs`: `export_bundle` | An export does not replace another chain's bundle (restore4). | AS STRICT: no assertion changed. |
| `library_members.rs`: demotion without consent | The setup promoted a hub before it was connected. | AS STRICT |
| Console `jobs.test.js`: stray receipt | A match needs a confirmation (browser14). | AS STRICT |
| Simulator `mirror.rs`: retry on a full disk | An intact mirror takes the write (disks4). | AS STRICT: three more assertions, and a storage test has the intact mirror. |
| Simulator `retries.rs`: another body under an old key | The bug is fixed. | AS STRICT: it must now pass. |
| Simulator `upgrade.rs` | It also draws rules 5. | AS STRICT: it adds the raise from 5 to 6. |
| Simulator `clients.rs`, `operator.rs` | A new error wrapper, and a changed import reply. | AS STRICT: a wrapped refusal needs the same cause. |
| Cluster verifier and launcher, ledger fixture: periods | The raise from 5 continues the periods. | AS STRICT |
| Verifier, fixtures and fuzz targets: recorded operations | Only a node writes `stock.reconcile` and `clock.verify` (rights10). | AS STRICT |
| Unit tests of locks, lockouts, dates and workbooks | Added inputs and assertions. | AS STRICT |
| Other helpers and checkers | Changed signatures, fields and visibility. | AS STRICT |

## Since 55247d0b

A model that wrote none of these changes reviewed them, up to commit 1af50e1f. It read the diffs, and ran no test.
Eight changes were weaker at first, and six are restored. The `T` rows say whether a replacement meets the requirement of the earlier audit.

| Test | Change | Verdict |
| --- | --- | --- |
| Promise check: three "open case" labels | They excuse a final 4xx for a saved write, and an erased loss report. | AS STRICT after the review (656b2313): the cases were already fixed, so the labels hid regressions. They are deleted. |
| Promise check: another body under a used key | `retry_undecidable` passes. | AS STRICT after the review (656b2313): it passed on an intact node, and now needs a loss of data. |
| Promise check: `explain_catching_up` | It excuses every request within 60 s of a loss, and every message about an old log. | AS STRICT after the review (656b2313): the first is limited to a hub's reads until it has a quorum. The second needs a loss or a fast-forward, ends at convergence, and is documented. |
| Promise check: rejected protected issues | `OWNER_CLAIM` and `is_counted` excuse `insufficient_stock`. | AS STRICT after the review (656b2313): both also excused a draw on a share. They are now labels for an unreserved claim, after the transfer or a concurrent count. |
| Goods model: `is_ambiguous` | An acceptance can end the wrong trip (week5). | WEAKER: under rules 6, transit and the row's loss are not compared if two such trips were open at once. The review added that condition and an expected failure (44c145b6). Only a fix of this known issue can remove the excuse. |
| `kumo check`: `find_reversed_retry` | A node reverses a retry (K13). | AS STRICT after the review (44c145b6): it excused any key, and now needs 256 other client keys between the copies, as the guarantees do. |
| Simulator: postponed waiver | It was changed after seed 2000530000239 failed. | WEAKER in time only: a hub may withdraw its offer of a waiver for up to 8 rounds. Before the review it could do so permanently (5688b4fd). It has since been restored, with [a fix and a scripted scenario](withdrawn-waiver.md). |
| `policies.rs`: `reinstated_default_owner_*` | The owner got a site limit after one timeout, which was not reproduced. | AS STRICT after the review (44c145b6): the unlimited owner was no longer tested, and is a second test now. It requires at most one unit in total. |
| Promise check: other labels and conditions | Excuses for fixed bugs are gone. New ones cover `possibly_saved`, waivers, site limits, bundle gaps, automatic entries and removed devices. | STRICTER: the manual supports each, and there are new checks. `--short` skips the timing checks, which a default run keeps. |
| Promise check: final reads and roles | Final reads are repeated if an entry interrupts them. | AS STRICT: the record keeps every audit, and the deadline of each convergence is unchanged. |
| `kumo check`: T1, T3, T11, T12, T25 | The excuses have more conditions, and planted faults. | STRICTER: all are met. The second message for a skipped outcome has the conditions of the first. |
| Simulator: T2, T3, T8, T9, T10, T19 | The simulator derives its excuses itself. | STRICTER: met, except that a forked process keeps T2's excuse, and a cloned one T8's, for the whole run. Neighbours may hold placeholders only while a hub has staged the originals. |
| T13, T14 | The expected failures are back. | STRICTER: both are met. |
| T17, T18, T22 | They are scripted or component tests. | STRICTER: all are met, and the seeds still run. T17's stale removal is a test of the chain. |
| T4, T5, T7, T24 | Loops repeat only on named codes, and the helper requires 503. | STRICTER: all are met. |
| T6: `unread_rows.rs` | No change. | AS STRICT: T6 is **not met**; see [K58](K58.md). |
| T15: `derived_reads.rs`, `corrections.rs` | They run under rules 4 to 6, and compare whole operations. | STRICTER: met. |
| T16: frozen cards | They read the production index. | STRICTER: met, but the two random models resume at 2 prefixes instead of 16. |
| T20, T23 | They have fixed limits, required faults and released programs. | STRICTER: both are met, T23 in the extended cases. |
| T21: `check_upgrade.py` | The carried backlog is back. | STRICTER: **partly met**, since `.ci/run` does not run the script. |
| Fault scripts and `cases.toml` | Open cases became fixed, others are new, and one setup waits for its hub. | STRICTER: no case is gone, and no trigger or check has changed. |
| Goods model: other checks | It checks later losses, reported losses, late records and the posting limit. | STRICTER: only new histories accept `pruned`. The new check of reported losses skips histories with destroyed entries, an [open bug](goods-model.md). |
| Escrow model | It has replacements, late raises and late protections. | AS STRICT: the seeds are other histories, and up to two fifths omit some actions until the raise or protection has spread. |
| Ledger tests: counts, amendments, shipments, periods, receipts, protected rows, reservations | They asserted bugs that are now fixed. | AS STRICT: each assertion is still an equality. |
| Frozen ledger: two expected failures | They are deleted, since they ran no node. | AS STRICT: the interface tests in [D12](D12.md) cover both. |
| `issued_keys.rs`, `deliveries.rs`, `wrong_clocks.rs`, console `known.test.js` | Tests of bugs now require the right behaviour. | STRICTER |
| `restored_state.rs`, `lost_disks.rs` | A hub that lost data serves no read without a quorum. | AS STRICT: a precheck tests the same view, and the read waits for `ready`. |
| Days of cover, data format version, reworded messages, bundle length record | The expected values follow the product. | AS STRICT |
| Other helpers, fixtures, fuzz targets and unit tests | They have new signatures, fields and inputs. | AS STRICT |

Another model read the changes from 1af50e1f to 94a7c95f. One is **weaker**: `record_escrow_check.py` excuses `not_owner` for a writer that lost its
role before the entry's position, which the README lists, but requires neither a takeover nor the row's flag. The others are as strict or stricter.

## Since f08ab6ee

A model that wrote none of these changes reviewed them, up to commit 0c78b96d. It read the diffs, including those of tests that were added and then
changed. It built nothing, and ran one script. Of 21 groups, 3 are weaker in part, 11 are as strict and 7 are stricter. The repairs are neither applied nor tested.

Of the three earlier weaker changes, the postponed waiver and the `not_owner` excuse are restored. `is_ambiguous` is only partly restored.

| Test | Change | Verdict |
| --- | --- | --- |
| Goods model: `has_flagged_acceptance` | It replaces `is_ambiguous`, and requires a flag or an early receipt. | WEAKER in part: it is stricter for trips that are open at once, but now also excuses consecutive trips of one name, which were compared. The flag or early receipt may belong to any shipment of the row. Repair: restore `are_open_at_once`, and require it in `is_other_trip`, unless the acceptance's writer had not seen `truck.dispatch` (seed 3,005,008,649). Replace `early_receipt_count > 0` by a negative line for the route and item in the transit row of `truck.name`. |
| `write_lock.rs` | One test replaces the test of a divided request and its expected failure ([K79](K79.md)). | WEAKER in part: a write may wait for 1,200 executions instead of 800, which is the recorded cost of the fix. The old test required the bug. But the request also shrank from 4,000 entries to 600, so the workload of the expected failure no longer runs. Repair: run the test for each of `[3 * STEP_ENTRY_COUNT, MERGED_ENTRY_COUNT]`, as both `request_length` and `write_interval`. |
| `range_waivers.rs`: `the_status_never_advises_to_keep_an_index_that_is_waived` | It isolates the device after its first placeholder (d24c46ef). | WEAKER in part: it reaches the faulty state, but compares the advice once instead of at every step. Repair: put the deleted `run_until` back after `heal_network`. |
| Simulator: `saved_changes` (43a56b90) | An own membership change is also known once it is confirmed. | AS STRICT: the checker was wrong. It knew such a change while stored and once acknowledged, but not in between. The excuse still needs an own entry, and an open fork or lost data. `seeds.rs` lacks the seed, 2000740003025 with `--no-plan`. |
| `merged_share_is_spent_twice_after_wipe.py` | The setup repeats for up to 180 s, on status 409 or a flag. | AS STRICT: the first issue must still be guaranteed, and the final check is unchanged. A merged share that stays spendable is spent at the first attempt. The script still finds a double spend on 0.3.0, but so does its control, so that run does not isolate this bug. |
| Console `support.js` | Timeouts of up to 2 s expire only while a node is paused. | AS STRICT: no assertion changed, and tests with a paused node still reach the fallback. The one stalled stock lookup, in `safeguards.test.js`, does not need it. The tests no longer limit a response to 1 or 2 s, which none had asserted. |
| Console `browser_clocks.test.js` | The case of +400 days has two hubs ([console7](console7.md)). | AS STRICT: same assertions. With one hub, a fast device equals a slow hub. A new test has exact assertions for that case, and the next row keeps its expected failure. |
| `only_hub_does_not_decide_expiry.py` | Its second check needs `--fast`. | AS STRICT: both checks run. The first is a fixed case, and the second an open one that the README lists. That bug is not fixed. |
| Console `lots.test.js`, `app.test.js` | The count follows its receipt, and a new question is accepted. | AS STRICT: same assertions. |
| Simulator `restart.rs`, `retries.rs` | The expected failures of K57 and K30 pass, and a log of an earlier release has no mark. | AS STRICT: no offline node can have the digest of a lost checkpoint. The test requires instead that both writes are confirmed. It restarts the node once more. |
| `shipments.rs` | Two lists of tables have one more row. | AS STRICT: both are equalities, and the transit row must still be collected. |
| `issued_keys.rs`, `reversals.rs`, `known_losses.rs` | Setups wait for a quantity, or write larger values. | AS STRICT: same final assertions. |
| Other fault scripts | They have new options and checks, and a lint fix. | AS STRICT: each default run keeps its trigger and its checks. |
| `.ci/run`, fixtures and helpers | A failed step's output is repeated. There are new fields. | AS STRICT |
| Promise check: `COUNTED_CLAIM` | It replaces `OWNER_CLAIM` after another member's concurrent count. | STRICTER: it is a subset of the old excuse, and never covers a guaranteed issue. It does not compare the deduction with the shortage. `ledger.md`, which the label cites, only implies the case. |
| Promise check: `not_owner`, and the model | The excuse needs a missed revocation, a missed takeover, and a flag or a later count. | STRICTER: restored. The model follows rules 6. |
| Simulator `stalls.rs` | The postponed waiver is deleted. | STRICTER: restored, with a scripted scenario. |
| Escrow model | Fewer actions are excluded during a protection. | STRICTER |
| Expected failures in the ledger tests, `retired_logs.rs` and `first_protocol.rs` | They pass, and narrower ones show what remains. | STRICTER |
| Other console tests and workbook tests | `todo` marks are removed, and there are more cases. | STRICTER |
| `cases.toml` | Open cases became fixed, and others are new. | STRICTER: no case is gone. The scripts in `merges`, `parts` and `shares` are not listed yet. |

## Since 0c78b96d

A model that wrote none of these changes reviewed them, up to commit 9e58948e. It read the diffs, and built and ran nothing.
Of 22 groups, 7 are weaker at least in part, 10 are as strict and 5 are stricter. The repairs are neither applied nor tested.

All three weaker changes of the previous review are repaired: `has_flagged_acceptance`, `write_lock.rs` and `range_waivers.rs`.

| Test | Change | Verdict |
| --- | --- | --- |
| Promise check: `explain_repetition` | After a loss, both attempts of an issued key may count if one merges two periods late. | WEAKER: it excuses an open bug under `FORGOTTEN_KEY`, the label of a documented limit. The guarantees promise a refusal or a reversal, and neither happened. The README lists the bug, but the review found no expected failure. `has_flagged_rows` requires nothing at annexes, camps and stores. Repair: use a known-issue label, add the expected failure, and require a flag or a later count at those sites. |
| Promise check: a waiver's kept ranges | A later loss of the writer's data excuses a destroyed write. | WEAKER in part: a wipe can destroy such a write, but the interval has no end. A wipe long after a wrong placeholder was confirmed excuses it too. Repair: end the interval when that index is first seen as confirmed. |
| Promise check: `COUNTED_CLAIM` after a reversal | A concurrent count makes the writer's own reversal skip the row. | WEAKER in part: `ledger.md` states the skip, and a flag or a later count is required. But any reversal after the count suffices. Repair: require that it was applied, and that its target precedes the count. |
| Promise check: `explain_difference` | An outdated decision before the raise excuses a row that is never counted. | WEAKER in upgrade runs only: the README lists wrong stock under earlier rules, and "equals its shelf, or is marked" has no such excuse. But it covers any difference, in all six checks that call it. Repair: limit it to balances, and to the quantity of that decision. |
| Promise check: `REVOKED_DUPLICATE` | It labels the open bug [scale1](scale1.md). | WEAKER until that is fixed: it is narrow, and the bug has an open case and a README line. Delete it with the fix. |
| `kumo check`: `LOST_CHECKPOINT_TEXT` | A receipt may get `catching_up` after any earlier disk loss of its node. | WEAKER in part: the 404 that it replaces passed only for an entry beyond the node's confirmed length. The new arm lacks that condition. Convergence still requires an answer, and a planted fault tests the arm. Repair: add the condition of the 404 arm. |
| Simulator: `ignore_importing_devices` (87622733) | The operator runs `acknowledge-loss` on a hub that advises it for a device's bundle. | WEAKER in part: following the advice is right, and no safety check changed. But `has_imported` is also set by a whole bundle, so false advice no longer stalls a run. [The sweep](sweep.md) found such advice for a non-member. Repair: act only if the device's import was truncated or refused. |
| Promise check: `is_destroyed` | A revoked writer's placeholder counts as destroyed. | AS STRICT: a missing acknowledged write still needs a loss of both copies. It is stricter for kept ranges. |
| Promise check: `remove_reason_messages` | Upgrade runs compare recount reasons without their messages. | AS STRICT: the check was wrong, since releases word one differently. Other runs still compare the messages. |
| Promise check: `LOST_CHECKPOINT` | It excuses the new `catching_up`. | AS STRICT: it needs that message and a loss of the node's history, and ends at convergence. |
| Promise check: model, recorder and self-test | A key's site limit replaces the name's, an old release creates its own identity, and a planted outcome moved. | AS STRICT: outcomes are still compared for equality, and the planted fault must still be found. |
| `events.rs` | The helper omits `clock.verify` entries. | AS STRICT: the clients' entries are still an equality, and confirmed ranges must be contiguous. The cause was inferred, and not reproduced. |
| `known_losses.rs` | One setup deletes the posting index. | AS STRICT: the same 503 is required, and the setup now ensures that the card needs the lost history. This cause was inferred too. |
| Console `interruptions.js` | It waits for the kill before the restart. | AS STRICT: no assertion or timeout changed. |
| `restored_hubs_import_backup.py`, `dated_batch_removes_clock_correction.py` | The first also waits for the receipt. The second has `--expiry`. | AS STRICT: the 150 s and the final checks are unchanged. The second's default run keeps both checks, as an open case. |
| `shipments.rs`, `short_receipts.rs` | A list of tables has one more row, and a waybill is named `wb 1` instead of `WB-1`. | AS STRICT: the assertions are an equality and the same flag. |
| Fixtures, `variances.rs` and the merge benchmark | They have new fields and parameters. | AS STRICT |
| Promise check: `LOST_SITE`, `REVOKED_GRANT` and the rest of `COUNTED_CLAIM` | They need an unseen cause or a flag, or cover fewer reasons. | STRICTER |
| Goods model: `has_flagged_acceptance` | It needs trips that are open at once or a receipt that lacked its dispatch, and a flag or its own negative line. | STRICTER: repaired as proposed. |
| `write_lock.rs`, `range_waivers.rs` | The request of 4,000 entries and the continuous comparison are back. | STRICTER: repaired as proposed. |
| `log_archives.rs` | An archive has two files. | STRICTER: each file is damaged in turn, and three tests are new. The expected failure damages both. |
| `damaged_checkpoint_stops_offline_writes.py`, `seeds.rs`, `cases.toml` | They have a check of receipts, two more seeds and more cases. | STRICTER: no case is gone. |

Another model then repaired four of these rows. `test_record_labels.py` and the tests of `kumo check` have a planted fault for each.

| Row | Repair |
| --- | --- |
| A waiver's kept ranges | The interval ends when a node shows the placeholder as confirmed. It now starts at the status that advised the waiver: in one record, the writer was wiped between that status and the request. |
| `COUNTED_CLAIM` after a reversal | The reversal and its target must be applied, and the target must not have seen the count. It need not precede the count, since the rules skip the row in either order. |
| `explain_difference` | An outdated decision excuses only a balance, and only a difference of its own quantity. |
| `LOST_CHECKPOINT_TEXT` | It has the condition of the 404. |

The earlier row about `restores.test.js` has been repaired since b114b96e.

## Since dbf69b5f

A model that had written none of these changes reviewed them, up to commit 1b880400. That includes tests that were added and then changed.
Of 27 groups, 8 were weaker at least in part, 14 are as strict and 5 are stricter. The reviewer repaired 5 of the 8, and nobody has reviewed those repairs.

It ran the goods model, the ledger tests of counts, losses and short receipts, `test_record_labels.py` and `run_record.py --short`.
It also ran the scripts that the table marks with "Ran", once each and with their controls, most of them on a developer's build of about that commit. All passed. It only read the rest, including the simulator, `kumo check`, the console and the cluster tests.

| Test | Change | Verdict |
| --- | --- | --- |
| Simulator `seeds.rs` | The expected failure of [sweep4](sweep4.md) is deleted, since its seed no longer reaches the case. | WEAKER: the bug is open and in the README, but has no test. It needs a scripted scenario. |
| `kumo-clock`: the drift test | The clock must be unconfirmed after 8 days instead of 6, and starts 29 s wrong. | WEAKER than its first version: it follows the limit of [returns1](returns1.md). That limit permits the wrong stock of [lastfixes4](lastfixes4.md), an open case that the README lists. |
| Promise check: `hub_busy` | A group correction may get it, except on a permanent hub. | WEAKER in part: it is a cost of [scale2](scale2.md), and `api.md` has the code. As for cards, the excuse needs neither pruned history nor a fault of a hub. |
| Goods model: `may_be_taken_for` | An acceptance may be wrong if it has exactly the goods of another trip that was on the road. | WEAKER in part, narrowed: the README lists the limit, and promises a flag. A negative transit line also sufficed. This case now needs the flag. |
| Promise check: `has_flagged_rows` | It covers every site, and accepts a later count instead of the flag. | WEAKER in part, repaired: a rejected count sufficed. It must now be applied or corrected, with a planted fault. |
| `random_damage_around_elections.py` | It no longer killed the node during its repair. | WEAKER, repaired: the kills are back. Ran. |
| `repaired_history_flags_rows.py` | It waits 15 s for a flag, but no run had a reboot between the starts. | WEAKER in part, repaired: `--reboot` is a listed case. Ran. |
| `cases.toml` | `decisions/random_amendments` was listed and then removed, with no reason. Other cases are new or became fixed. | WEAKER, repaired: it is listed again. Ran. |
| Promise check: `PENDING_GRANT` | A write may get `catching_up` just before the view shows a regained writer role. | AS STRICT: the checker was wrong. Such a view could only refuse the write otherwise, and `kumo check` already had the excuse. It needs an earlier request, and the grant in the first read after 3 s. `api.md` gained its sentence with the label. |
| Promise check: `duplicate` from a revoked key | G24 and the model accept it. | AS STRICT: the model requires rules 6 and an earlier attempt. The entry is still rejected. |
| Promise check: `has_accepted_write`, `is_reusable` | A write of the stopped process ends no catch-up, and the recorder reuses no closed connection. | AS STRICT: both were false alarms, and have planted faults. |
| Simulator `checker/staged.rs` | An own write may be staged behind a retired log that its node has yet to look up. | AS STRICT: the checker was wrong. The node must have lost data, and the model's chain must have the dependency. The excuse ends with the lookup. |
| Simulator `get_status` | It returns `None` after a panic. | AS STRICT: only for a failed read of a crashed disk, as in `handle_event`. |
| `counts.rs` | An unprotected row is flagged again after its recount, and two helpers count as a node that has lost nothing. | AS STRICT: the old test required the bug. Protected claims keep their exact states, and a new test has the wiped node's own count. A narrower expected failure remains. |
| `slow_link.rs`, `bootstrap.rs` | The setup waits for the hub's snapshot length, and a message is longer. | AS STRICT: the old length could exceed every snapshot. The base snapshot and the byte limits are still required. |
| `trusted_hubs_confirm_no_own_write.py` | The operator also waives a log that the status names. | AS STRICT: its promise was to confirm or to name a remedy, and the limits are unchanged. Ran: the default case used no waiver, and `--lost-dependency` used one. |
| `merge_refuses_replaced_hub.py` | It demotes the old hub if the error advises that. | AS STRICT: it still requires 70 units and an applied issue. Ran. |
| `retry_of_old_reversal_is_refused.py` | It repeats the retry for 40 s. | AS STRICT: it accepts the same answers, including a lasting `possibly_saved`. |
| Console `tapTwice`, `input.test.js` | Timers of over 150 ms wait for the second tap. | AS STRICT: the taps were 150 ms apart before, and no assertion changed. |
| `lost_disks.rs` | The running node is paused during its backup. | AS STRICT: the backup is still of a node that did not shut down. |
| `policies.rs`, `stock.rs`, `formats_3.rs` | They expect one more table, or a longer message. | AS STRICT: each is still an equality. |
| Other scripts, `kumo_check.py`, fixtures and helpers | They have new options, fields and setups. The wrapper parses the report's first line. | AS STRICT: the final checks are kept. |
| Promise check: `LATE_RETRY`, kept ranges, `COUNTED_CLAIM`, `explain_balance` | The excuses are narrower, and `REVOKED_DUPLICATE` is deleted. | STRICTER |
| `kumo check`: `LOST_CHECKPOINT_TEXT` | It has the condition of the 404. | STRICTER |
| Simulator: `ignore_importing_devices` | It acts only after a truncated or refused import, and also for a non-member or a hub that is no confirmer. | STRICTER: false advice after a whole bundle stalls a run again. |
| Expected failures of the ledger, the goods model and the console | They must pass. Seed 3,033,205,476 is a new one, which the README lists. | STRICTER |
| `check_upgrade.py`, `.ci/run` | They check a spent share, the old conflicts and the labels. | STRICTER |

All seven weaker rows of the previous review are repaired:

| Row | State |
| --- | --- |
| `explain_repetition` | It has the label `LATE_RETRY`, an expected failure, and a flag or a count at every site. The bug is open in one order. |
| A waiver's kept ranges | The interval ends at the confirmed placeholder. |
| `COUNTED_CLAIM` after a reversal | The reversal must be applied, and its target must have missed the count. |
| `explain_difference` | It excuses only a balance, by the decision's quantity. |
| `REVOKED_DUPLICATE` | It is deleted. Entries before the raise to rules 6 get `EARLIER_RULES`. |
| `LOST_CHECKPOINT_TEXT` | It has the condition of the 404. |
| `ignore_importing_devices` | It needs a failed import. |

## Since 1b880400

A model that wrote none of these changes reviewed them, up to commit bcf0279b. It only read them, and built and ran nothing.
That includes the previous reviewer's repairs (e8b357f1). Of 11 rows, 1 is weaker, 4 are as strict and 6 are stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| `budgets.rs` | The snapshot's limit is 13 MB instead of 12. | WEAKER: it is the cost of the fix of [clerks7](clerks7.md), which the changelog and `performance.md` record. The recorded maximum is 12.8 MB, and the other limits are unchanged. No test has the goal of 12 MB now. |
| `thin_link_never_downloads_site_index.py` | It also accepts an installed index. | AS STRICT: the test was wrong, since installing deletes the page. The script deletes the index after the join, and the tablet lacks the start of history, so only a complete download creates that file. The rate and the 400 s are unchanged. |
| `check_retry_around_raise.py` | `--control` omits the periods, and `ccrppw` is an open case. | AS STRICT: a run without that flag keeps its steps and its check. The README lists the bug. `cases.toml` has no other order of steps. |
| `kumo_check.py` (23a88f2c) | It parses the first line of the output. | AS STRICT: it still requires a partition, and returns the checker's exit code. |
| `formats_3.rs`, `released_messages.rs` | A helper is extracted, and a test is new. | AS STRICT: no existing assertion changed. |
| Goods model: `has_flagged_acceptance` | An acceptance that only has another trip's goods needs the flag. | STRICTER: the excuse is a subset of the old one. |
| Promise check: `has_flagged_rows` | A later count must be applied or corrected. | STRICTER: the excuse is a subset of the old one, and has planted faults. |
| `random_damage_around_elections.py` | It kills the node during its repair again. | STRICTER: it is the loop of ad3d473a. `cases.toml` does not list the script, so it runs only by hand. |
| `repaired_history_flags_rows.py` | It has `--reboot`. | STRICTER: both cases are listed, and the default run is unchanged. |
| `cases.toml` (e8b357f1) | `decisions/random_amendments` is listed again. | STRICTER |
| `cases.toml` (5adaf211) | Two cases of `imports` became fixed. | STRICTER: their scripts are unchanged, and no case is gone. |

A model that did not write them read the last changes of the promise check. They are AS STRICT: a correction in a batch must still match its request's checksum, and
only amendments of `expected` may precede it. The final reads only use processes instead of threads, and the self-test still fails on a record that is too small.
