# ledger-10: Only one early receipt of each waybill name was listed

A model tester found it. Three acceptances of WB-17 were credited, and one was listed.

**Cause.** The list took the first record of each row.

**Fix.** It lists every record. The cursor includes the content, so a page may end within a name.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `early_receipts_with_one_name_are_all_listed`.

**Cost.** None.
