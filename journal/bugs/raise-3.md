# raise-3: a rejected acceptance of version 1 neither names nor flags its row

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Its flags were rolled back with the entry.
- **Fix.** The rejection flags both sites.
- **Test.** `random_features_give_a_violation_only_under_version_2`.
