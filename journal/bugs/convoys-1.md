# convoys-1: a refused acceptance flags the wrong route of a reused name

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** A name indexed only one offer.
- **Fix.** It keeps 32 more routes, and a refusal flags them all.
- **Test.** `refused_acceptance_flags_every_route_of_its_name`.
