# lastfixes-3: reads see a part of a long NDJSON request during a merge (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** A device with a slow clock wrote during a merge of requests of 10,000 lines. Reads showed only a request's first lines.
- **Cause:** The fix of [parts-2](parts-2.md) still divides a request that is larger than a part.
- **Why it stays:** An undivided request would block local writes for its whole execution. No fix was tried, for lack of time.
- **Test:** `known_issue_a_read_during_a_merge_sees_a_part_of_a_long_request`.
