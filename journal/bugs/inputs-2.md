# inputs-2: a stock card keeps every closed handoff in memory

- **Found by** a model tester.
- **Symptom:** after 1,000,000 handoffs of another item, a one-line card took 456 MiB.
- **Cause:** rules version 3 keeps rows for ended handoffs, and the card replayed and kept them all.
- **Fix:** the scope of [inputs-1](inputs-1.md). The card also drops the rows of its own ended handoffs, unless their
  name is in the scope.
- **Test:** `a_card_keeps_no_row_of_a_closed_handoff`.
- **Cost:** that of inputs-1. A card still keeps one small row for each replayed request with an idempotency key, and
  the rows of the names in its scope.
