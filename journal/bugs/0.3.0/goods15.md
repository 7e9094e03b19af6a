# goods15: The conflict of a diverted delivery was not listed for the site that has the goods

A model tester found it on 2dee6307.

- **How it showed.** The clinic's lists were empty, and the conflict named the planned destination.
- **Cause.** Only the route of a receipt was used.
- **Fix.** The conflict names the receiving site, and matches it besides the route.
- **Tests.** `diverted_receipt_conflict_omits_site.py`.
