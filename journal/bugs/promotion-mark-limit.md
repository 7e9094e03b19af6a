# The promotion mark takes a request of 20,000 members over the limit

- **Found by** a model tester, as a lead from reading. The simulator reproduced it.
- **Symptom:** the request is refused, but its new hubs stay enrolled as readers.
- **Cause:** the mark is one more change, and the entry's length was checked only after that enrolment.
- **Fix:** membership entries of [format 2](../replication/protocol-version.md) have no mark, so an entry has exactly the requested changes.
