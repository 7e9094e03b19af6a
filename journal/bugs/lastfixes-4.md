# lastfixes-4: a late offer sets no flag if its early receipt precedes the rules upgrade (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** Under earlier rules, a source was counted without a truck's goods, and the truck's early receipt followed. Its offer was
  written after the upgrade. The source was debited twice, with no flag.
- **Cause:** By reading, `check_late_offer` ([stores-1](stores-1.md)) needs the waybill's history, which an early receipt of version 2 does not write.
- **Why it stays:** Rules version 4 is frozen, so a fix needs a new version. None was tried.
- **Test:** `known_issue_a_late_offer_after_an_early_receipt_of_version_2_sets_no_flag`.
