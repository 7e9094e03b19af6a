# K8: A removed node that lost its checkpoints and its receiver records never uploaded

- **Found by:** The project's records.
- **Symptom:** By reading; the simulator then reproduced it.
- **Cause:** The upload needed both the `WrittenChain` and the `Receivers` record.
- **Fix:** Without a record that covers them, the node sends its own entries, and no others, to a hub of its remaining
  chain or a proven later member that reports its removal.
- **Test:** kumo-sim `scenarios`: `a_removed_device_uploads_writes_after_it_loses_checkpoints_and_receiver_records`.
- **Cost:** After that double damage, the node cannot distinguish a hub from the stolen key of one that was removed in
  the lost checkpoints. Such a key can obtain the node's own unconfirmed entries. The alternative loses them.
  No check on the device can prevent that: the damage removed all evidence of the removal, and a removed device may
  receive no later checkpoint. Signatures of a majority of the hubs would narrow it, but need a new exchange. kumo-sim
  `scenarios` shows it in `known_issue_a_device_without_receiver_records_uploads_to_the_stolen_key_of_a_removed_hub`.
