# The changed tests of release 0.3.0

A test may be replaced only by one as strict. A model that wrote none of these changes read each diff. It did not revert any fix to see a
changed test fail. The review covers every commit from 0bed1a24 to 30507ff2, and the earlier changes that are listed here.

## Weakened

| Check | Change | Result |
| --- | --- | --- |
| The simulator's timeout for a waiver of ranges | From 10 s to 60 s in every run, for one reply of 10.5 s | Narrowed to 10 s plus 500 times the run's injected view delay. That seed was not run again. |
| `retry_undecidable` on a failing disk | Excused for any write on any node | Narrowed by its author to a first attempt, on a member whose disk was lost, damaged or cloned |
| `retry_undecidable` on a node with a clone, in an upgraded database | Excused for the whole run. The guarantees allow it only just after the clone's entries arrive. | **Still wider than the guarantee.** It can hide a needless refusal, but no wrong answer. |

## Justified by a documented change of behaviour

| Tests | Behaviour |
| --- | --- |
| Amendments in `crew_jobs` and `jobs.test.js` | An amendment is one `entry.amend` of the original entry. The test of two disconnected nodes now also requires no flag. |
| Report columns in `reports`, `crew_jobs` and `jobs.test.js`; a site's CSV row | New columns |
| `admin_transfers_only_to_a_confirmed_successor`, deleted | Its precheck is gone. A unit test of the renewal and two tests on real processes cover the same double spending. |
| Setups in `escrow`, `reservations`, `ledger_operations` and the goods model | An owner changes by a transfer. The assertions remain. |
| `counts`, `periods`, `shipments`, `ledger_operations` and two goods scenarios | A movement just after a count can flag its row on the same device. New cases cover both results. |
| `site_index`: the 410 after a reversal | The device now has the hub's answer. A new test covers the remaining 410. |
| `catalogue`: the hub's repeated import; a message in `stock_repairs`, `repeated_deliveries` and `row_conversion` | Clerks save expiry dates; `additional` |
| The store's mirror filter | The mirror keeps the keys of confirmed writes. |
| Hashes in `pinned`; the fixture `rows-2` | Rules 5 and that codec were unreleased. |
| The fault check accepts `retry_undecidable` for a mismatched retry | Only after a disk loss. A new test shows that it fails after a kill. |
| The simulator accepts `retry_undecidable` without the history of an earlier release | The guarantees state it. |
| The simulator lets a node disclaim a log that the newest chain retires | The log's state must still be exact. |

## The test was wrong

| Test | Reason |
| --- | --- |
| `audit` (0bed1a24), `disasters` | They ignored the automatic `clock.verify`. Their counts are still exact. |
| `a_cloned_process_relays_the_winning_branch_*` | A fork proof could rightly overtake the entry. The receiver can still get it only from the clone, and one test now has 30 seeds. |
| The simulator ignores a panic after a simulated crash | That process would have ended before. |
| The simulator's `not_writer` | It still requires that the node lacked the role, now at any checkpoint during the request. |
| The simulator's convergence between waivers | A state can need a second waiver. The last one must still converge within the usual timeout, but a slow convergence before it now passes. |
| The simulator's wait for a fork proof | Only for a forked write, with the usual timeout |
| The simulator after a start without the genesis record | Only unreadable writes are excused. Staged ones also need a reported repair. |
| The light camps' benchmark test | Its merge was too short for any write. The workload is heavier now. |

## As strict, or stricter

The two known issues that became regression tests, the retry test, the snapshot budget, `forks`, the only hub's replay, the simulated operator's waivers
for removed writers, the goods model's comparison of the stored index, the waybill unit tests, the split of `retries.test.js`, the copies in `view_store`, the
upgrade script, the fuzz targets and the Android test. The goods model excuses a mistyped row only in its new seeds, and only until an amendment.

Not checked: whether the goods model's pinned seeds still reproduce their bugs. Its generator has changed since.

## Later changes

Another model read these two, and ran neither.

| Change | Verdict |
| --- | --- |
| The pruning tests have five periods instead of three | As strict. The limit is still a third of the hub's growth, so a steady leak of the 3.1 MB per period that the failure suggested still fails. The margin is small: about 9.8 MB against a variation of up to 9.5. |
| `a_reported_outcome_appears_only_in_a_view_that_applies_the_revocation` | It checks the states before and after the revocation, and its first assertion needs the view's fix. No test covers the replica's part, which delays the outcomes until the revocation is durable. |

## Faults that the review of the code found

| Fault | Test |
| --- | --- |
| An open conflict forgot its [amendment](../ledger/amendments.md) after two periods, so its correction posted the mistyped quantity without a flag. | `amendment_of_a_conflict_lasts_while_the_conflict_is_open` |
| An outflow just after a count was mistyped as too large for the variance. Neither it nor its amendment set a flag. The goods model never defers a mistyped record. | `amendment_flags_its_row_if_the_new_quantity_fits_the_variance_of_a_recent_count` |
| The precheck refused a greater outflow that a later count included. | `precheck_allows_a_greater_outflow_that_a_later_count_includes` |

## Changed after the review

`a_hub_with_a_gap_in_its_history_of_the_first_rules_continues_with_an_acknowledged_loss` failed once in CI, and in 1 of 60 further runs. A wait for the hub alone timed out
in 14 of 220 runs. In the one that was inspected, `acknowledge-loss --legacy-rows` had had no effect, the status still named the problem, and a second call worked. By the code,
a hub ignores the acknowledgment unless its view is waiting at that moment; why the view had left that state is not traced. The test now repeats the command, as the manual
says to. **That is weaker than before, and the product is unchanged.** Nobody else has reviewed it.
