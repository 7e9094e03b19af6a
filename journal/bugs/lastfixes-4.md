# lastfixes-4: a late offer sets no flag if its early receipt precedes the rules upgrade

- **Found by:** A model tester, on real processes.
- **Symptom:** Under rules version 2, a source was counted without a truck's goods, and the truck's early receipt followed. Its offer was
  written after the upgrade. The source was debited twice, with no flag.
- **Cause:** `check_late_offer` ([stores-1](stores-1.md)) needs the offer to record a history of its waybill, and an early receipt of version 2 is in none.
- **Fix:** The HTTP API marks such an offer (`query::mark_late_offers`), and its node records an unknown history for it. The frozen rules then flag
  a source that was ever counted. With a database of 0dcaae3, 2bf44a22 shows 980 for 990 with no flag, and the fix shows it with the flag.
- **Failed attempt:** Setting the history in `Ledger::prepare` alone gave the flag, but `frozen.rs` also pins the bytes that it returns for a plain
  operation, and the checksum of the raise from version 2 changed. With the mark as a separate input, every checksum stays.
- **Tests:** `a_late_offer_flags_a_counted_source_if_its_early_receipt_is_of_the_second_rules`,
  `offer_that_saw_an_early_receipt_of_version_2_flags_only_a_counted_source` and `offer_that_missed_an_early_receipt_of_version_2_sets_no_flag`.
- **Cost:** 16 bytes in a marked offer, and two more row reads for each offer in a database that started with version 1 or 2.
- **Not covered:** an offer in a batch with `conflict.correct`, and an embedded node whose program does not call `mark_late_offers`.
  `known_issue_an_embedded_node_sets_no_flag_for_a_late_offer_after_an_early_receipt_of_version_2` shows the latter.
