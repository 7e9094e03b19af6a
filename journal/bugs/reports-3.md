# reports-3: a blocked standard error stops the node

- **Found by** a model tester.
- **Symptom:** after Ctrl-S in its terminal, a node answered no request.
- **Cause:** the network thread logged with blocking writes.
- **Fix:** a thread writes the log from a bounded queue, and reports how many lines were dropped.
- **Test:** `a_node_whose_standard_error_is_blocked_serves_and_stops`.
- **Cost:** one thread. Lines beyond 4,096 queued ones are dropped, and a killed process loses those in the queue.
