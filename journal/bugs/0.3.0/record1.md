# record1: A removed tablet's `guaranteed` issue sets no flag once its name has other sites

A model tester found it on 9143f610.

- **How it showed.** An offline `tablet-7` of north was removed, its share was released, and the row was counted at 100. A new
  `tablet-7` joined for south. The old one issued 60 as `guaranteed`, and uploaded that. The merge rejected the issue and listed a
  conflict, but the row stayed at 100 with no flag, so the owner issued 100 of the remaining 40. docs/guarantees.md promises that
  such an issue flags its row. Moving the offline tablet to south before its removal has the same effect.
- **Cause.** `discard_foreign_causes` in `crates/kumo-ledger/src/rules/escrow.rs` drops a removed key's flags at a site that it
  could not use. It reads the present site limit of the name, and not one that the key had when it wrote.
- **Script.** `fault_tests/record/reused_name_hides_rejected_issue.py`, also with `--trigger=moved`.
- **Status.** Open.
