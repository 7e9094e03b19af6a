# shelves9: Two early acceptances that add up to the offer book a false loss

- Found by: a model tester.
- How it shows: a hub offers 100. An offline tablet without the offer accepts 70 and then 30. The merge books a loss of
  30, and lists the second as an early receipt. If the offer is ordered last, there is no loss.
- Cause: crates/kumo-ledger/src/rules/early_acceptance.rs `settle_early_acceptance` ends the line at the first
  acceptance, but the precheck lets its writer accept that line again without `additional`.
- Script: `fault_tests/shelves/early_acceptance_in_parts_books_loss.py`
- Status: open
