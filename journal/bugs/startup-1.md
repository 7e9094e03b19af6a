# startup-1: the API refuses writes until the view is loaded (open)

- **Found by** a model, because two variants of network-1's script failed in their setup on a busy machine.
- **Symptom:** a tablet with a tail of 13 MB answers `/v1/status`, and then a write with `catching_up`. That happened in 17 of
  50 restarts, and in 14 of 50 on 0dcaae3. A write succeeded within 1.6 s of each start.
- **Cause:** by reading, the API serves before the first view is published, and a write does not wait for that.
- **No fix was tried,** and there is no test.
