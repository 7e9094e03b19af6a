# clients-19: `status --wait` ignores checkpoints in transit

- **Found by** a model tester.
- **Symptom:** on a slow link it succeeded at confirmed length 1 of 10,001.
- **Cause:** it trusted the last count that the node had received.
- **Fix:** before it succeeds, it pings the nearest hub for its present count, and waits for that. An earlier report of
  the count would only have narrowed the race.
- **Test:** `waiting_for_status_includes_checkpoints_that_are_still_in_transit`.
- **Cost:** one round trip. With a hub of an earlier release, the command behaves as before.
