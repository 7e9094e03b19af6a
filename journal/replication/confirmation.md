# Confirmation

## Problem

A majority of up to 15 hubs must fix a prefix for good, in one round trip, with no acknowledgment from any writer. Hubs may return
with an old or empty disk, which ordinary Raft and Paxos do not allow. Unnumbered majority votes either deadlock on a split vote or
let a confirmer vote twice, so there are ballots. The rest of the protocol exists for lost disks.

## Each rule, and the execution that needs it

The rules were first found on a throwaway model (88 million states for 3 confirmers), by removing each in turn. Each row is now a
test of the real code in `crates/kumo-confirm/tests/protocol/counterexamples.rs`. The last three rows were found while writing it.

| Without | What goes wrong |
| --- | --- |
| Validate | B helps elect ballot 2, is wiped, recovers in ballot 1; both certify. |
| The nonce in Validate | A wiped process validates its predecessor's promise. |
| The nonce in a ballot | A wiped leader reuses its ballot for another chain. |
| Atomic adoption | Part of a chain in ballot 2 outranks the certified whole. |
| "Accepted never decreases" | A late message erases acknowledged checkpoints. |
| Ignoring `recovering` promises | Wiped A and lagging B elect a leader that omits a certified checkpoint. |
| Naming processes in the adoption | C helps elect ballot 2, is wiped, and signs in a delayed ballot 1. |
| Two separate marker values | A restored node's next promise reaches the marker, and it restarts as `current`. |
| Marker before send | A restore goes undetected. |
| The fresh entry | An old certificate makes a stale node `current`. |
| Staying `recovering` on a chain that ends the epoch | B votes in the new epoch, is wiped, recovers in the old one, and enters the new one as `current`. |
| Adding only `current` nodes | With C dead, adding D to {A, B, C} blocks confirmation. |
| The election by all confirmers | Confirmation is stuck for good after a majority reboots. |
| Signing that epoch's last chain all the same | The design had a named process neither sign nor recover there. If all hubs reboot with such a checkpoint accepted, nobody could ever sign it. |
| No signature below the adopted length | A node accepts a certified chain in the certificate's ballot, so a certificate of part of the adopted chain breaks atomic adoption. |
| The last synced state in the vote record | Power loss keeps the new record and loses the bodies that it names; the old record, with acknowledged checkpoints, is gone. |

To check the tests, each of 14 of these rules was removed from the real code. The first version of the tests missed three:
unverified signatures hid a reused ballot, a new leader happened to propose the lost checkpoints again with equal hashes, and the
duplicate proposal was also stopped by a second check. All 14 now fail a scripted test. Random fault runs alone caught 5 of the 14,
so they are no substitute for the scripts.

## Choices

- **One signature per checkpoint per confirmer.** Signing only the newest durable index needs fewer signatures, but followers batch
  their syncs differently, so under load a majority may never sign the same index. Measured: exactly 14 signatures sent per checkpoint
  with 15 confirmers and a full pipeline. Lost signatures are detected and requested, never repeated by a timer.
- **The leader is its own follower.** It handles its own messages through a loopback queue, so there is one path from proposal to
  disk to marker to vote.
- **Synchronous host calls, not outputs, for commit and body checks.** With outputs, the state machine and the host disagree about the
  chain between two calls.
- **Pacing by member count.** Each checkpoint costs every device a certificate check and about 700 bytes, so 1,215 members get at most
  5.5 small checkpoints a second, and a small cluster 500. The first write after a pause is never delayed.

## Timeouts

Virtual time; 15 confirmers and 100 ms round trips unless stated.

| Case | Result |
| --- | --- |
| Write to certificate at the leader | 102 ms: one round trip and one sync |
| New cluster, 1 ms round trips | 4 to 8 ms |
| Leader lost, 7 times in a row | 1.13 to 1.22 s |
| Leader lost, 2 s and 6 s round trips | 10.2 s and 28.2 s, then no further election |
| Leader cannot receive; leader's disk is full (5 and 3 confirmers) | 1.9 s; 1.2 s |
| 7 processes that each run 100 ms and stall up to 3 s, for 5 minutes | 148 of 150 writes confirmed by the end, in 16 rounds |

Wrong guesses:

- The election timeout was first three round trips for everyone. Failover at 2 s round trips took 15.5 s. Heartbeats arrive
  periodically whatever the delay, so only a leader or candidate needs the round trip: 10.2 s. A follower also never refreshed
  its sample.
- Backoff made followers wait 24 s for a leader that had already given up and, with a full disk, could not stand again. The whole-system
  simulator found it. A pre-vote from the owner of the promise now ends the wait.
- Recovery was checked only when the chain grew. A node that jumps to a snapshot gets the certificate later.

## Model checking

stateright drives the real `Confirmer` for 3 confirmers. Any message may be delivered at any time, repeatedly or never, and anyone may
stand at any time. No violation was found.

| Elections, writes, wipes | Unique states | Run |
| --- | --- | --- |
| 2, 1, 0 | 57,586 | every test run |
| 1, 1, 1 | 111,493 | every test run |
| 2, 2, 0 | 8,342,323 | once |
| 2, 1, 1 | 91,779,439 | once, 17 minutes on 4 cores |

These searches restrict each candidate to one other confirmer, make syncs immediate and deliver no certificate announcements.
Without the restrictions, one election and one write already had 203,851 states, because real code keeps retransmission state that
a model would omit. The unrestricted system, with crashes between sync, marker and send, is covered only by random walks (3 million states, once). Epoch
changes and 5 confirmers are covered only by the seeded fault runs: 1,500 seeds for each of four cluster shapes passed once. Those
seeds ran before the last two fixes above. The searches and walks were repeated on 896c096, with `Resign` and the pre-vote's chain size:
8,353,801 and 92,105,329 states, and no violation, in 10 minutes on 4 cores. They gave the same result on 6247aba.

With one write no two chains can conflict, so the checker also requires that a leader adopts whatever a lower ballot certifies.
