# inputs-6: a large conflict group is a 413

- **Found by** a model tester.
- **Symptom:** a group of 24,000 moves with long names could not be resolved.
- **Cause:** a group action was one write of at most 16 MiB.
- **Fix:** it is split into several writes. Only the last has the idempotency key, so a replayed response proves that
  all are saved.
- **Test:** `a_group_whose_resolution_exceeds_one_write_is_resolved`.
- **Cost:** such an action is not atomic. After a crash between its writes, the remaining conflicts stay listed and need
  another action, or a retry ([convoys-5](convoys-5.md)).
