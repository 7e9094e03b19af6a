# Recovery beyond the fault model

## Problem

All hubs are restored from a backup and confirm one write. A tablet that is ahead then halted each hub that it reached, for good, and
`trust-disk` still answered that the hub votes again. If the two chains had different confirmers or equal lengths, no status said anything.
Nothing could replace a lost majority of hubs or the last admin. Reading the code showed one more loss: a tablet on the shorter chain could jump
to the other chain's snapshot, which dropped its confirmed writes silently.

The options were compared by reading the code; only the chosen ones were built.

## Bringing the lost chain's writes back

| Option | Result |
| --- | --- |
| Each tablet writes its operations again | Ids change, a restored hub's own writes have no author left, and two tablets with the same chain write twice. |
| An admin wraps them in new entries, with a row against duplicates | It needs a rules version and changes to history, audit and receipts. A signed original that arrives later is ordered again. |
| Send the original entries through replication | Devices keep no signatures of confirmed entries. An entry waits for its `checkpoint_count`, which the chosen chain may not reach for days, and stays invalid if only the lost chain enrolled its writer. The order that checkpoints gave is lost. |
| A new database with the old view | Log ids include the database id, so every offline write has the problems of the first row. |
| **Recovery checkpoints with the original entries** | Chosen. |

A pack is verified by its hash, so it needs no writer's signature, and only confirmers check roles and dependencies, as [waivers](../replication/waivers.md) showed.
The hub that reads the bundle verifies the lost chain's certificates and the signatures of its unconfirmed runs. The leader drops what its chain
has, by each log's length, and proposes the rest with the lost chain's cuts. That length is the only state, so a repeated, concurrent or interrupted merge orders
nothing twice. The checkpoint is certified like any other. The other hubs rely on the first one's verification, which is within the fault
model: confirmers follow the protocol.

Bundles travel as files. An upload from the tablet would save a step, but then a writer's key would start a merge that skips quotas and role checks.

A node leaves its chain by downloading the other one beside it, and renaming two directories. Truncating in place would download less, but history,
view, snapshots, receipts and votes would each need a rollback that ordinary operation never tests.

## New confirmers

| Who authorizes a checkpoint without a majority | Result |
| --- | --- |
| A timeout | A partition becomes a split. |
| The signature of an admin or of a remaining hub | Devices follow by themselves. But a former admin's stolen key then splits off every device that has not seen its removal, and it fails if all such keys are gone. |
| **Each node's operator, with the checkpoint's hash** | Chosen. No message gains any authority. It costs one command on every device. |

A takeover must change the confirmer set, since only a new epoch voids the votes for its index. A new admin alone needs no takeover: the hubs
still certify, so a majority of their operators approves and no device does anything. One approval would make each hub's API token an admin's.

## Detection

Each link starts with both sides' last checkpoint hash, and the longer side compares it. Waiting for a checkpoint that does not fit would miss
chains of equal length, and a node that is offered a snapshot instead. The first version still closed the link on a refused checkpoint. The tablet then
reconnected and sent the same checkpoints every 1.5 s, so the link now stays open, with no subscription.

Refusing entries only after the comparison was not enough. A tablet uploads before the hub's answer, so the test once found its offline write confirmed
by itself, which nothing orders after the lost checkpoints that it had seen. A hub now also refuses a device that is ahead of it until that has compared.

## One large run

On real processes in the dev profile, three restored hubs confirmed 70,000 writes over a lost chain of 150,001 writes from four writers, and two tablets
had 90,007 more offline. Two hubs merged the tablets' bundles at the same time, and the leader was killed after the first recovery checkpoint. Every
writer's total was exact on all nodes, including a device of release 0.1.0. A takeover by one hub and one tablet followed, and a wiped device
joined it from a snapshot.

## Limits

- A device of the chosen chain does not leave a relay that has the other one. Its status names the cause.
- A lost chain whose start every node has pruned cannot be merged, since a log has no gaps. The hubs must follow it instead.
- A device of release 0.1.0 compares nothing, and devices do not wait for each other's comparison. A write that reaches the chosen chain that way is
  ordered once, but possibly before lost entries that it had seen.
- A lost chain's fork proofs remove their writers, but do not close their logs.
- The simulator does not run these commands. `kumo-cli`'s `disasters.rs` runs each recipe on real processes.
