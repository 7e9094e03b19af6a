# startup-1: the API refuses writes until the view is loaded

- **Found by** a model, because two variants of network-1's script failed in their setup on a busy machine.
- **Symptom:** a tablet with a tail of 13 MB answered `/v1/status`, and then a write with `catching_up`. That happened in 17 of
  50 restarts, and in 14 of 50 on 0dcaae3. A write succeeded within 1.6 s of each start.
- **Cause:** the API held requests back for only 250 ms, however long the first view took.
- **Fix:** while a node computes its first view from its own disk, every request but status and metrics waits for it, up
  to its `timeout_ms`. A membership change waits 1.5 s at most, so that it is still answered within 10 s.
- **Rejected:** waiting whenever the node has no view. A wiped offline device would take 30 s to say that it needs a peer.
- **Test:** `requests_directly_after_a_start_wait_for_the_view_of_a_long_tail`.
- **Cost:** if the load takes longer than the timeout, as a rebuild can, the 503 comes that much later.
