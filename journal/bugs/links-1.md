# links-1: A node with a blocked disk blamed the network

- **Found by:** A model tester.
- **Symptom:** A hub whose `fdatasync` was blocked reported the two working hubs as unreachable, and no problem.
- **Cause:** The fix of [lifecycle-3](lifecycle-3.md) closed the node's links, and the status did not know that.
- **Fix:** A blocked sync closes no links ([links-2](links-2.md)), and is the first problem in the status.
- **Test:** kumo-node: `a_blocked_sync_is_reported_and_keeps_the_links`.
- **Cost:** None.
