# When a hub that lost its data may vote

## Problem

"All confirmers" was an election quorum whatever they had lost, and a node took the confirmer set from its own disk. A wiped or
restored founder is all confirmers of epoch 0. Five flags and three timeouts delayed its election, and a stale tablet's report, the first
record of a bundle, 5 s or a leftover marker each ended the delay. Confirmed positions then changed, with one hub of three wiped.

The tests missed it because the model check had one epoch and no wipe with a reboot, the simulator lost disks only in clusters that began
with three confirmers, and `lost_majority.rs` required wiped hubs to resume from a device by themselves.

## Decisions

**The rule is part of the election quorum.** Each promise carries `Current`, `Unverified` or `Lost`, and `QuorumRule` counts them. A veto
in the pre-vote would have needed no wire change, but pre-votes are neither validated by process nonce nor covered by the model
check. `Readiness` now decides only what clients may do, and delays that matter beyond the fault model.

**Which epochs resume by themselves.** The first rule was "more than half of the planned hubs". Counterexample: with 5 planned, A and B end the
epoch {A, B, C} while C is away, and are then restored. That is 2 of 5, and all three elect a leader. So the epoch's majority must also be at
least half of the plan: 14 hubs for a plan of 15. `counterexamples.rs` has the run.

| Default plan | Resume by themselves | Rejected because |
| --- | --- | --- |
| 1 | Any set | The restored founder remains. |
| 3 | 2 or more | Two restored hubs of five fork the chain. |
| **4** | 3 or more | Chosen. From five hubs on, the counterexample above remains for the epoch of three. |
| 15 | 14 or more | Three hubs would need an operator after every common power cut. |

A single hub's reboot and a restored founder are the same bytes, so no default spares the first an operator and is safe for the second.

**The plan is in the genesis nonce.** A new field would change the encoding that 0.1.0 nodes decode and hash. A local setting alone would
have to be repeated on every hub; it remains as an override for existing databases.

**A new founder under another runtime directory** has the same bytes as a backup from before its first start. Only the inode differs, so `init`
records one file's inode number and change time. Binding every marker to the directory's inode was rejected: it would make a hub
`recovering` after its directory is moved to another disk intact. A link in `/dev/shm` names the newest marker instead.

**A database that outgrows the default plan** forked on real processes: three hubs of seven, restored from when they were all, confirmed a write.
Refusing a fifth hub would break the 0.1.0 deployment steps, and a default of 15 is rejected above. A restore by copying files does change inodes, so
a copy with no marker is now `Lost`; one that is moved intact within a boot stays `current`. Disk images remain, and the status asks for a higher plan.

**Growth is recorded outside the data.** An image of three hubs holds nothing that was written later, so no later change to the data helps.

| Option | Result |
| --- | --- |
| Raise the plan in the chain or in `kumo.toml` as hubs are added | The image restores the old plan. |
| Take the plan to be 15 from the fifth hub on | Five to thirteen hubs would need an operator after a power cut, and the epoch of three would remain. |
| Refuse to resume from data that is old by the wall clock | A timer would decide safety, and a long outage would need an operator. |
| **A file under `XDG_STATE_HOME` with the confirmed length at each start and epoch change** | Chosen. Its absence proves nothing, so unlike the durable marker it may be restored or lost. |

That closes rolled-back data volumes and backups of 0.1.0 on the same machines. Images of whole machines remain, and must: they equal three hubs after a power cut.

**Reverted machines.** A marker's change time shows a copy, and a certificate can show a forgotten vote. A jump of the wall clock was
rejected as evidence: a guest's clock is corrected only after it may have voted, and an ordinary correction would stop a single hub. The
kernel's VM generation id is not read, so a revert with memory stays outside the fault model.

## What failed

- A new key that lost power before its first sync looked wiped, and with one real wipe stalled three hubs (seed 70). A first start now syncs a record.
- Without the timeout that gave a wiped founder an empty view, hubs that all had no view waited for each other (seed 137). An election no longer
  needs a view, and a leader's chain is its own target.

## Measurements

Exhaustive model check, from one founder to three confirmers, with one lost disk and a reboot:

| Faults | Rule | States | Result |
| --- | --- | ---: | --- |
| Wipe | A wipe counts as a reboot, as in 0.1.0 | 9,184 | Conflict |
| Wipe | `Lost` | 186,114 | Safe |
| Wipe or restore | `Lost`, no plan | 14,544 | Conflict |
| Wipe or restore | `Lost` and the plan | 1,218,898 | Safe |

With two elections that search does not finish: it was stopped at 30 million states with wipes alone. Growing from two confirmers to three takes one of the elections.
Bounding when the one ordinary write happens gives searches that do, with a wipe or restore of any node:

| The write | With the plan | Without it |
| --- | --- | --- |
| None | 834,397 states, safe | 1,120,849, no conflict |
| Before the growth | 3,370,979, safe, 40 s on 8 threads | 5,522,727, no conflict |
| After the restore | 3,269,856, safe, 38 s | 4,355,228 with only the founder restored, no conflict |
| Between the two role changes | **Unfinished** after 5 minutes | Conflict after 1,581 |

The second and third are ignored tests. They are weaker than they look: only the unfinished bound exposes a missing plan, so the evidence for that rule is still
the search with one election.

The durable marker, on one hub in the dev profile at a load average of 30, as the median of 200 confirmed writes in three alternating runs:
5.4, 4.2 and 4.7 ms without it; 5.1, 5.2 and 5.8 ms with it. The second medium was tmpfs, so that excludes the medium's own time for the two syncs per
checkpoint, which run on the core thread. Such a sync took 0.24 ms on this machine's disk; no SD card was measured. It is off because it needs a second medium that is
never restored.
