# commands-6: an interrupted summary leaves a wrong entry at a confirmed position

- **Found by** a model tester.
- **Symptom:** a client applied half of node B's summary, resumed on node A, and received only `confirmed`.
- **Cause:** all events of a summary but the last had the old cursor, which A took as its own.
- **Fix:** those events have process nonce 0, which no process has.
- **Test:** `the_first_node_replaces_the_entries_of_an_interrupted_summary`.
- **Cost:** one more summary in that case.
