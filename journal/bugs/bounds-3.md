# bounds-3: competitors are empty after 32 MiB of entries

- **Found by** a model tester. For unconfirmed entries, it was a regression of [storage-1](storage-1.md).
- **Symptom:** a conflict's competitors were an empty last page, although another tablet had issued the stock.
- **Cause:** the search took one page of history for a whole step of 8,192 entries. A page ends at 32 MiB.
- **Fix:** it reads each step to its end. The other readers of history continue from a page's length.
- **Test:** `a_competitor_is_found_behind_more_bytes_than_one_history_page_has`.
- **Cost:** none.
