# clients-12: Only one early receipt of each waybill name was listed

A second model tester found it, through the HTTP API. `ledger-10.md` has the symptom, cause, fix and test.
