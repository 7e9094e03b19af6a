# K31: no receipt for an own write that a snapshot skipped (fixed where a reachable node has the answer)

- **Found in** the project's records. A model tester added the second trigger.
- **Symptom:** the receipt and the retry of an own write got a 503 until the device had a route to a hub. The device had
  fast-forwarded from another device, or was cut off or killed between storing a hub's snapshot and installing it.
- **Cause:** a snapshot has rows and no outcomes, and only hubs sign outcomes. The installation waited 5 s for them,
  with or without a link.
- **Fix:** a device with no route to a hub supplies checkpoints instead of a snapshot whenever it has them. An
  installation waits as long as the node has no link, also after a restart, and 20 s if it has a route to a hub.
- **Tests:** `a_device_without_a_hub_supplies_the_checkpoints_that_confirm_a_write` and
  `a_device_that_is_cut_off_at_any_step_of_a_fast_forward_keeps_its_receipt`.
- **Cost:** in a camp without a hub, a returning device replays more. A device that is cut off at that moment shows its
  old view until its next contact.
- **Regression:** that wait caused [uplinks-1](uplinks-1.md), whose fix keeps it.

## Still open

The 503 remains if the only linked peers lack those checkpoints, or run an earlier release. In the first case no
reachable node can prove the outcome. Refusing the snapshot would cut the device off from its camp's data. A neighbour's
word would let a stolen key forge a confirmed outcome, and a receipt without an outcome would break clients. A hub link
that fails to deliver the outcomes within 20 s, and then closes, has the same result.
`known_issue_an_own_write_that_every_reachable_node_has_pruned_has_no_receipt` is expected to fail.
