# clients-4: a resumed event stream replaces confirmed positions

- **Found by** a model tester.
- **Symptom:** a stream that was resumed on a lagging node sent other entries and reorders below its confirmed length.
- **Cause:** the node accepted a cursor ahead of its view, and limited only `confirmed` events by the cursor.
- **Fix:** the node waits 5 s for the cursor's prefix and then answers 503. Events omit what they say about positions
  below the cursor's confirmed length. That filter alone is not enough: a lagging node would repeat confirmed entries at
  later positions.
- **Test:** `a_node_that_lacks_the_confirmed_prefix_of_a_cursor_resumes_only_after_catching_up`.
- **Cost:** a client cannot resume on a lagging node until it has caught up. It can start a new stream there.
