# record1: A removed tablet's `guaranteed` issue sets no flag once its name has other sites

A model tester found it on 9143f610.

- **How it showed.** An offline `tablet-7` of north was removed, its share was released, and the row was counted at 100. A new
  `tablet-7` joined for south. The old one issued 60 as `guaranteed`, and uploaded that. The merge rejected the issue and listed a
  conflict, but the row stayed at 100 with no flag, so the owner issued 100 of the remaining 40. docs/guarantees.md promises that
  such an issue flags its row. Moving the offline tablet to south before its removal has the same effect.
- **Cause.** `discard_foreign_causes` in `crates/kumo-ledger/src/rules/escrow.rs` drops a removed key's flags at a site that it
  could not use. It reads the present site limit of the name, and not one that the key had when it wrote.
- **Script.** `fault_tests/escrow/reused_name_hides_rejected_issue.py`, also with `--trigger=moved`.
- **Fix.** Under rules 6 a limit [belongs to a key](rechecks1.md). A removed key's flags are dropped only at a site that its
  invitation excluded, and only if no admin has changed that limit since.
- **Rejected on paper.** Recording when each limit changed: the rules know only the checkpoint count of an entry's writer, and a
  forger chooses that.
- **Tests.** `site_limits.rs` in the ledger tests: `issue_of_a_removed_key_flags_its_row_whatever_sites_its_name_has`. The script.
- **Cost.** A forged entry of a removed key that was limited by hand, or moved, can flag protected rows of any site ([K52](K52.md)).
- **A lead that did not hold.** Correcting that conflict draws on no share of the namesake, since a correction draws on none:
  `correction_of_a_removed_keys_issue_draws_on_no_share_of_its_namesake`.
