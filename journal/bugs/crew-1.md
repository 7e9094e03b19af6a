# crew-1: after a wipe, the console reports a confirmed issue as "Not saved"

- **Found by** a model tester.
- **Symptom:** an issue lost its response, and the device was wiped. The next write reported it as not saved, so it was
  entered twice.
- **Cause:** the console inferred "not saved" from the acceptance of the shared idempotency key, which a wiped node has
  forgotten. An edit in the same dialog had the same mistake.
- **Fix:** an attempt stores the length of the view. Before the console says "Not saved", it searches the device's later
  entries. A similar one from another process, or a failed search, gives "Possibly saved".
- **Test:** `a different write after a wipe...` and `an edited write after a wipe...` in `console/test/retries.test.js`.
- **Cost:** one history request for each superseded attempt.
- **A restored device that has not regained the entry** has the same data as one that never saved it, and still said "Not
  saved". Only the run that was sent the request can know that, so the console compares the node's `run_id`. After any
  restart it says "No record", and names the condition. The test is `a restored device that lacks a confirmed write...`.
- **Rejected:** an id that lasts until the node finds its files copied. No node recognizes a restored disk image.
- **Rejected:** a new key for each different write. A write that is entered again with another note would then count
  twice in plain use.
