# clients-1: a sweep of idempotency keys writes a WAL frame that cannot be read

- **Found by** a model tester.
- **Symptom:** after 800,000 keys expired at once, a clean restart reported a damaged WAL, and the hub stopped voting.
- **Cause:** one frame held all deletions, and recovery decoded it with the memory limit of a network message.
- **Fix:** a sweep writes 16,384 deletions at a time. What a node has stored under a checksum is decoded without a
  memory limit, so such a frame of an earlier release is read too.
- **Test:** `a_write_beyond_the_memory_limit_of_a_message_is_read_back`. The tester's script advances only the wall
  clock, which no longer expires keys (see [clients-11](clients-11.md)).
- **Cost:** none.
- **Old data:** a hub whose 850,000 keys 0dcaae3 had swept opened with the fixed build as `current`, with every write.
