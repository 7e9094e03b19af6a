# fleet4: A linked device could not reverse or amend an entry of a retired log

A model tester found it on f08ab6ee.

- **How it showed.** `not_found` for a line of the device's own stock card.
- **Cause.** A forgotten log read as an empty one, so the entry did not count as pruned, and no hub was asked.
- **Fix.** `ViewReader::check_entry_known` holds the test. `read_operation`, the ledger's `load_entry` and receipts call it.
  So a hub that lacks old logs also fails such a query, instead of answering that the entry does not exist.
- **Tests.** `device_cannot_decide_retired_entry.py`, also with `--fast-forward`.
- **Cost and limits.** On such a device, a mistyped id costs a query, and its error says that the entry is no longer stored.
