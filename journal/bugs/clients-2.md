# clients-2: The stock card disagreed with the stock at a site with over 256 rows

A second model tester found it, through the HTTP API. `ledger-4.md` has the symptom, cause, fix and test.
