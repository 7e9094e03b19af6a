# tombstones-3: a fast-forward makes the outcomes of an unverified view permanent

- **Found by** a model tester. A device joined during the upgrade, and later fast-forwarded. Its rows were right, but a receipt stayed
  rejected.
- **Cause.** An installation kept the outcomes, and removed the only evidence that they were wrong.
- **Fix.** An installation waits for a running comparison with the chosen rows, whose result is stored. A snapshot after the raise keeps the
  outcomes only if the view inherited its rows or had the chosen ones. An unverified hub answers no outcome request, and a stored snapshot
  verifies a view only once the view has reached it.
- **Tests.** `a_fast_forward_keeps_no_outcome_of_an_unverified_view`.
- **Cost.** Such a node answers `pruned` for its receipts until it has fetched them from a hub.
