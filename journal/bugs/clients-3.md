# clients-3: A pruned device said that a conflict had no competitors

A second model tester found it, through the HTTP API. `ledger-15.md` has the symptom, cause, fix and test.
