# clients-18: Stock card lines named the wrong site, and lost notes

A second model tester found it, through the HTTP API. `ledger-14.md` has the symptom, cause, fix and test.
