# clients-11: a wrong clock expires new idempotency keys

This is also the clock part of K14, from the project's records.

- **Found by** a model tester.
- **Symptom:** a key that was written while the clock was 30 days behind was deleted after the correction, so a retry
  saved twice. A forward step deleted all but 50,000 keys early.
- **Cause:** the wall clock decided both the order and the age of keys.
- **Fix:** records carry a clock that continues from the newest record and counts the process's monotonic time. It
  never runs faster than real time, so no key expires early. A sequence number would have fixed only the order, and
  needed a new record format.
- **Test:** `idempotency_keys_expire_by_running_time_and_in_their_order`.
- **Cost:** time while a node is off does not count, so keys beyond the newest 50,000 are kept longer. Keys that an
  earlier release wrote keep their wall-clock timestamps.
