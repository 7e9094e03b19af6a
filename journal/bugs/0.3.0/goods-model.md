# Three bugs that the extended goods model found

The model's seeds from 2,000,000,000 on add parts, excess goods, acknowledgments, tasks in receipts' batches, mistyped receipts and late records,
reverted amendments, batched decisions, and the raise from rules 5. They compare each transit line and loss row, and in sound histories even flagged rows.
`each_check_fails_under_rules_5` shows each kind of comparison failing.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A row was 0 instead of 5, unflagged | A correction omitted an outdated receipt, and took its uncounted row for a counted one. This came with the fix of history1. | It flags unless the row records a count. | `correction_flags_the_uncounted_row_of_an_outdated_receipt_that_it_omits` |
| A flagged row was never reconciled again | A merged entry invalidated a reconcile, and raised `flags` by the 1 that the reconciler expected of its own line. | A row that stays flagged after a line is replayed again. That costs one more replay of an uncertain row. | `a_row_is_replayed_after_an_entry_has_invalidated_its_reconcile` |
| A flagged row kept a wrong figure | A reconcile had posted an entry that missed a count, and its void or amendment asked for no replay. | Under rules 6 it sets `concurrent`, unless an exact count has followed. | `a_decision_on_an_open_conflict_corrects_the_reconcile_that_posted_it` |

- **Excused.** A trip with a false or mistyped report, a retry, a contested or possibly outdated decision, or a corrected receipt under a shared name.
  An acknowledgment widens a loss row's range. Sound histories have no short periods, and no late record together with a removal.

## Diversions, variances, previews and weekly numbers

The seeds from 3,000,000,000 on add diverted deliveries and short early acceptances. No acknowledgment may cover a later loss, and a report's losses must equal the loss row.
`variances.rs` has lots, sheets, dated counts and thefts, and compares each count's variance and each column by time. `stock_repairs/previews.rs` in the interface tests compares
each group's preview with its correction. [week4](week4.md) has the flag rates.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A loss and a find that never happened, in 229 of 1,500 histories | A reconcile divided its delta only among the counts that its balance needed. | A further pass reads the earlier counts. A row whose count has cleared its flag is replayed too. That reads each such row back to its previous count. | `variances_and_columns_equal_the_physical_events` |
| A late record was misplaced, unflagged | Devices that had taken a wrong hub's time confirmed that hub's clock. | Such a clock confirms nothing. A dated movement records an unconfirmed clock, in 2 bytes. | `clocks_that_a_wrong_hub_has_corrected_confirm_no_date` |
| A repeated receipt counted twice, unflagged | The fix of week1 took any early receipt of other goods in transit for the only missed one. | Only the receipts' item hashes decide. | `an_early_receipt_of_other_goods_hides_no_repeated_receipt` |
| A reconcile posted a receipt that a correction had omitted | Any correction counted as posted. | It counts only if it had missed a count. Omitting those too left a row wrong and unflagged. | `a_reconcile_does_not_post_a_repeated_receipt_that_its_correction_has_omitted`, `a_reconcile_keeps_an_omitted_receipt_that_has_missed_a_count` |
| A false return stood, unflagged | The omitted correction of the outdated delivery flagged only its destination. | It flags the source too. | `an_omitted_outdated_receipt_flags_its_source` |
| A preview differed from its correction | It interleaved the amendments, which are saved first. | It uses the saved order. | `each_correction_changes_stock_transit_and_losses_as_its_preview_shows` |

## Ambiguous acceptances, and variances after recounts

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Counts kept wrong variances with a right sum, in 9 of 10,000 histories | The leader looked only at a row's last count, so a second recount hid that the first had cleared a flag. | It replays a row with two new counts, back to the count before them. | `a_second_recount_hides_no_wrong_variance` |
| The same, after a reversal | A row with the cause `decision` was not replayed. | It gets a line that changes only variances. | `a_void_that_follows_a_recount_hides_no_wrong_variance` |
| The same, after a restart of the leader | A new leader read only the flagged rows. | It also searches the last 4,096 entries for counts, and replays those rows once. | `a_new_leader_corrects_the_variances_of_recounted_rows` |
| The same in 3 of 20,000 histories, on a row that stayed flagged | A line that changed neither the balance nor the flag was omitted. | It is written if an earlier count needs it. | `a_row_that_keeps_its_balance_and_its_flag_gets_its_variances` |
| After that fix, the leader wrote reconciles without end | With more than 16 counts, the index gave a part to the next count that it had cached, so the part stayed missing. | The index searches for the named count. A line that changes only variances never follows a reconcile. | `the_variances_of_more_than_16_concurrent_counts_need_one_reconcile`, `a_count_that_is_ordered_before_17_concurrent_ones_gets_its_variance` |
| A false return left its source wrong, unflagged | The delivery was a conflict for its task, so no receipt looked repeated. Its correction omitted it, and flagged only the destination. | It flags the source too, unless that has `repeated_receipt`. A source that was recounted before the correction is flagged again. | `an_omitted_delivery_flags_the_source_of_a_false_return` |

- **Seed 3,005,008,649 is undecidable, and flagged.** A device saw an offer of 1, missed its return and the next dispatch of 2, and accepted 1. That is the short second trip, or
  a contradicting report of the first while the second is on the road. The row has `repeated_receipt`, which the model now requires. See [week5](week5.md).
- About 203,000 histories ran during these fixes, and 74,500 of them after the last. Three of those failed, as the next section describes.
  The model of variances passed 20,000 with a restarted leader, before the last two changes of the reconciler.
- **Not generated.** Merged chains.

## Early acceptances that another trip covers

The seeds are 3,016,053,421, 3,016,070,396 and 3,016,072,414. Missing goods stayed in transit, with no flag.

| Cause | Fix | Test |
| --- | --- | --- |
| A short early acceptance used up another trip's offer, so it booked no loss and left no record. | Under a reusable name, each early acceptance leaves a record. A second dispatch that had not seen it flags the row. | `dispatch_that_missed_an_early_acceptance_of_another_trip_flags_its_row` |
| A dispatch recorded only that it saw some short acceptance, which could be last week's. | It records a hash of their ids. | The same |
| An early acceptance after an early `shipment.receive` did not wait for an offer. | It does. | `early_acceptance_after_an_early_part_ends_its_line_in_each_order` |

- **Cost.** About 25 bytes per such acceptance for two periods, and 4 in the next dispatch of its line. Codes and UUIDs gain nothing.
- An acceptance that equals the offer that its writer saw is routine, and leaves no record. It can still be a short second trip, which [trips8](trips8.md) flags.
- **Old recounts.** A new leader now replays each row whose last count has an unknown variance, which the table shows. That costs one replay of those rows per leader or large merge.
  `a_new_leader_corrects_the_variances_of_a_recount_before_4096_entries` failed first.
- **Two old recounts.** A second recount hid that. Under rules 6 a row now counts its counts from one that clears `concurrent` until a reconcile, and a new leader replays
  up to 64 of them. Such a row gains up to 6 bytes, and is replayed once per leader or large merge. `a_new_leader_corrects_the_variances_of_two_recounts_before_4096_entries` failed first.

## With the stricter excuse

The review of [changed tests](changed-tests.md) narrowed the excuse for ambiguous acceptances. Then 94,250 histories ran from 3,022,000,000, and 53,000 from 3,023,000,000 after the first fix below.

| Seed | How it showed | State |
| --- | --- | --- |
| 3,022,031,403 | An early acceptance was taken for a further part, and its own offer then stayed in transit with no flag. | Fixed: it counts as having a dispatch, so that offer flags the row. |
| 3,023,047,902 | A diverted delivery was reported again two periods later, and its row was wrong with no flag. Only the ends of the route were marked. | Fixed: that row is flagged. So is the row of a first diverted early receipt that the view cannot tell from a repetition. |
| 3,022,051,009 | An acceptance saw another trip's offer, and expected that. An early receipt stays. | Fixed: [trips8](trips8.md). |
| 3,023,041,753 | An early receipt had used up two of three offers, and an early acceptance ended the third. Its loss is false, with no flag. | Fixed: [trips8](trips8.md). |

**The goal of 200,000 histories on the final code is missed.** 51,500 ran from 3,024,000,000 after the last fix, and all passed.

## The sweeps of rules 6

| Build | First seed | Histories | Failed |
| --- | --- | ---: | --- |
| The first fixes of [trips8](trips8.md) | 3,030,000,000 | 92,000 | 3,030,012,823, 3,030,062,290, 3,030,082,051 |
| f7c83ae4 | 3,031,000,000 | 58,000 | 3,031,009,164, 3,031,018,511 |
| c925c15b | 3,032,000,000 | 55,000 | None |
| a15057ca | 3,033,000,000 | 216,000 | 3,033,205,476 |
| The fixes of returns, except that of a part after the next trip | 3,034,000,000 | 40,000 | None |
| 1b880400 | 3,035,000,000 | 40,000 | None |
| 0f1ca6ab, the released rules | 3,040,000,000 | 200,000 | 3,040,109,233 |

| Seed | How it showed | State |
| --- | --- | --- |
| 3,030,012,823 | A second resolution of an acknowledgment's conflict merged two periods later, and reopened a loss. | Fixed: it skips the acknowledgment. |
| 3,030,062,290 | The correction of a delivery was contradicted, and the source of a false return had no flag. | Fixed: it flags both ends. |
| 3,030,082,051 | A short acceptance had the quantity of another trip on the road, which took it over and flagged the row. | The model now accepts that flag. |
| 3,031,009,164 | A replay of one site took the row of a much later correction for that of the first. | Fixed: it reports the gap. |
| 3,031,018,511 | A first attempt from before the raise counted twice with no flag. | Fixed in 3b7dc7c3. No release has it. |
| 3,033,205,476 | An early acceptance ended another trip, and its own dispatch merged two periods later with no flag. | Open, with an expected-failure test. The view has forgotten the acceptance, so each outdated dispatch with a reusable name would need a flag. |
| 3,040,109,233 | Three trips had one name, and two receipts merged before their dispatches. Transit had 0 for 1 unit on the road. | Open, and not traced. By reading, it is the listed issue of trips that are open at once. The model has no excuse for it, and no test pins it. |

c925c15b also passed 5,000 histories of variances and 2,000 of escrow. The rules changed again after a15057ca, for [returns2](returns2.md) to [returns4](returns4.md),
[recoveries4](recoveries4.md) and [trips9](trips9.md).
