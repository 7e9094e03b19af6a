# convoys-2: an offer of another route hides a refused acceptance

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** The first offer of the name deleted the refusal's record.
- **Fix.** The record stays, so the next offer of every route is flagged, and so is every corrected one.
- **Test.** `refused_acceptance_flags_every_route_of_its_name`.
