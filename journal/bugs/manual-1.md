# manual-1: `trust-disk` confirms over checkpoints that the hub is downloading

- **Found by** a model tester, who followed the advice of `kumo status` on a slow link. 0dcaae3 has it too.
- **Symptom:** two chains, each of which issued the only unit of insulin.
- **Cause:** the request did not look at the checkpoint counts of linked peers.
- **Fix:** a hub without a quorum refuses it while a linked node that is not known to be on another chain reports more. A
  device's report that no certificate proves counts until the download has stalled for 60 s, since a stolen key can send one.
- **Test:** `a_disk_is_not_trusted_while_a_linked_device_has_more_checkpoints`.
- **Cost:** the operator may have to repeat the command.
- **Limit:** a hub knows only of the nodes that are linked to it. With several hubs, the operator must still compare counts.
- **After a detected loss,** the command also needs `--accept-data-loss`: `a_restored_hub_is_trusted_only_if_the_operator_accepts_the_loss`.
