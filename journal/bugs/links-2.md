# links-2: A slow disk made a node drop its only link

- **Found by:** A model tester.
- **Symptom:** With 10 s per `fdatasync`, a tablet had no link for 30 of 70 s.
- **Cause:** The fix of [lifecycle-3](lifecycle-3.md) closed all links during any sync job of over 14 s, although the
  core thread still forwarded entries, and even if there was no other route.
- **Fix:** During a long sync, the node announces the route of a node with a full disk. Peers leave it only for a better
  route. Only a blocked core thread closes the links.
- **Test:** kumo-node: `a_blocked_sync_is_reported_and_keeps_the_links`. kumo-transport `loopback`:
  `device_leaves_a_hub_whose_disk_is_blocked`.
- **Cost:** None beyond that of lifecycle-3: each sync job of over 14 s can change the routes twice.
