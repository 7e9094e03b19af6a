# clients-10: Concurrent resolves of one group gave 409 `not_found`

A model tester found it. Of four simultaneous requests, most failed instead of returning no receipts.

**Cause.** The batch was built from one view and checked against a newer one.

**Fix.** After `not_found`, the route waits for the newer view and builds the batch again.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `concurrent_resolves_of_one_group_all_succeed`.

**Cost.** None.
