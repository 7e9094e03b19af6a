# waybills-2: an acceptance by a device that missed the raise flags every later trip

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause and fix.** Those of [waybills-1](waybills-1.md).
- **Test.** `counts_end_the_doubt_that_a_legacy_acceptance_caused`.
