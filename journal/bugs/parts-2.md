# parts-2: reads see half of an NDJSON request during a merge

- **Found by** a model tester, as a regression from the fix of [storage-8](storage-8.md). Each merged request added up to 0, and a
  device with a slow clock read sums such as 72.
- **Cause.** A part ended after exactly 16,384 entries.
- **Fix.** `find_part_end` extends a part to the next end of a request, whose entries share one log and one timestamp. At twice
  its size, a part also ends with a signed run, as replication may. So only a request that is larger than a part is cut.
- **Test.** `a_part_of_a_merge_has_whole_requests`, and `a_request_that_is_much_larger_than_a_part_is_divided` for the limit.
- **Cost.** A part may have twice its size and one more run.
- **First attempt.** Ending at the first end of a request or run passed the script, but still cut requests of 5,000 lines.
- **Not built.** Ending only where every log is at the end of a run: stored runs merge many requests, and those of interleaved logs
  need never end together, so the merge would not be divided.
