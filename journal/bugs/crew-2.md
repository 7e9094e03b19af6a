# crew-2: Retry counts twice if another member answers at the address

- **Found by** a model tester.
- **Symptom:** a tunnel led to another node, and Retry saved the issue there too.
- **Cause:** attempts were stored per origin, but a key has effect only on one member.
- **Fix:** an attempt stores the node's public key. The console reads the status before it reuses a key, and offers only
  Dismiss for another member's attempt.
- **Test:** `a write is not retried on another member at the same address` in `console/test/retries.test.js`.
- **Cost:** one status request per write while a result is unknown.
