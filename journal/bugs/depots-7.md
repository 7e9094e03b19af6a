# depots-7: counts do not end the doubt after a refused acceptance by name (open)

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Failed attempt.** Ending that doubt gave wrong stock with no flag ([convoys-6](convoys-6.md)), so it is permanent. The next shipment needs a new name.
- **Test.** `doubt_after_a_refused_acceptance_by_name_is_permanent`.
