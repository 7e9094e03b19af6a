# ledger-17: A correction that only opens a handoff was not offered

A second model tester found it, through the HTTP API. `console-4.md` has the symptom, cause, fix and test.
