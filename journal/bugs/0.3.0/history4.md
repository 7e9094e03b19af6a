# history4: a recall ignored the amendment of an open conflict

A model tester found it on 2dee6307.

- **How it showed.** An outflow of 4 instead of 400.
- **Cause.** Readers decoded the conflict's bytes without its decision row.
- **Fix.** Recalls and conflict lists share `decode_amended_operations`.
- **Tests.** `report_gaps.rs`: `a_recall_and_a_conflict_have_the_amended_quantity`.
- **Cost and limits.** One row read per conflict.
