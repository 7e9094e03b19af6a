# lastfixes-3: reads see a part of a long NDJSON request during a merge (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** A device with a slow clock wrote during a merge of requests of 10,000 lines. Reads showed only a request's first lines.
- **Cause:** The fix of [parts-2](parts-2.md) still divides a request that is larger than a part.
- **Why it stays:** It breaks no promise. A request is *saved* whole on its own node, and each line is a separate entry. Only a `batch` is
  applied as a unit. Replication divides a request too: on a slow link, with no merge and no local write, a hub *confirmed* one of 10,000 lines in
  steps of 2,848, 3,000 and 4,152. Release 0.1.0 took two steps (one run each). An undivided merge would therefore delay local writes, and still give
  readers no such guarantee.
- **Test:** `known_issue_a_read_during_a_merge_sees_a_part_of_a_long_request`.
