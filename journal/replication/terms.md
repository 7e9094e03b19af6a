# Terms: telling two confirmed chains apart

## Problem

After most hubs have lost data, two confirmed chains can exist. An entry names only the number of checkpoints that its writer had seen, so the
other chain confirmed it before its dependencies ([k24](../bugs/k24.md)). A pruned node has no old hashes, so it guessed from log ends, and that
guess failed once both chains had the same entries ([operator-8](../bugs/operator-8.md), [intake-4](../bugs/intake-4.md)). Five mechanisms had
accumulated: `LogEnds`, the refusal of entries past an unreached position, probing requests for those, a timeout that reopened the link, and
log ends in the choice record.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| A run signs its last checkpoint's hash, and the verifier looks that up | No bytes, but a relay that is behind or has pruned cannot verify the signature at all. |
| The run carries that hash | A pruned node cannot compare it, and the graph would read the disk. Runs with different counts could not share a signature. |
| The manifest lists earlier snapshots' hashes | It grows with history, and misses a split after the device's last snapshot. |
| A Merkle mountain range in the chain state | Logarithmic, but only a node with all history can give a proof. The bug is behind a pruned relay. |
| The log's nonce names the term | No format changes, but each election would start 1,200 logs of 250 bytes in every chain state. |
| The chain state lists terms, and each run signs its term | Chosen. |

This is Raft's log matching: one process extends its own proposals linearly, so a term and a count identify a checkpoint. A leader starts a term
whenever the parent is not its own previous proposal. The first idea was to start one only after an operator's intervention. That needs a durable
flag across failed elections, and misses a restore that no hub detects. The term needs a random number, since two leaders can propose equal first
checkpoints and differ later.

## Cost

- A stored run has 8 more bytes. A coded upload has 8 bytes for each change of term, and nothing per run: the flag is the last bit of the
  signature, which is always 0. A first version coded a separate flag, which changed the pinned stream fixture.
- A term takes about 11 bytes in the chain state, which keeps the newest 4,096.
- The start of a term is an effect, but does not stop the leader's pipeline as other effects do. History repair still required a
  certificate for every checkpoint with an effect, so a wiped hub could stall; 3 of 1,600 simulator seeds found that.

## Limits

A term is not checked after 4,096 later ones. A leader that is [reverted with its memory](../bugs/k10.md) continues its term on both chains.

A run states no term if its writer had not seen the raise to protocol version 2. Deleting all five mechanisms was therefore wrong: the backlogs
that cross an upgrade had less protection than under 0.2.0. Three are back, for positions without a term only: log ends in a link's position
and in the choice record, and the refusal of a run that follows uncompared checkpoints. That refusal now also covers a run that overtakes its
checkpoint on an open link. The probing requests and the timeout only saved bytes, and stay deleted. The tests are `tests::first_protocol` in the replica.
