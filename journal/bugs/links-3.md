# links-3: Without a quorum, the rotation among hubs restarted a slow upload

- **Found by:** A model tester.
- **Symptom:** A batch of 250 kB at 28 kbit/s had reached no hub after 130 s and three uplinks.
- **Cause:** The fix of [consensus-2](consensus-2.md) left a hub without a quorum during a transfer, and the next hub
  lacked the partial message.
- **Fix:** When the stall timeout expires, the device first finishes the bulk messages that are queued or partly
  received. It does not wait for an idle link, since steady writes would then keep a camp with a removed hub.
- **Test:** kumo-replica: `a_hub_without_a_quorum_is_reported_only_after_the_message_in_transfer`.
- **Cost:** A busy device leaves such a hub 30 to 60 s after those messages end.
