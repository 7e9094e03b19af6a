# Simulation

## Problem

The promises must hold under combinations of faults that real processes meet too rarely to test. `kumo-sim` runs the
production `Replica`, `Storage` and `ViewWorker` with the ledger in one thread, over a simulated clock, network and disk.

## Decisions

| Question | Choice, and why |
| --- | --- |
| When to check | After every step. Each published view is compared with the reference ordering rule and a plain replay, so a tentative order that later heals still fails. |
| Cost of the reference | It sees only the entries after the confirmed prefix, with indexes rebased. A seed takes about 0.1 s of CPU, against a goal of tens of milliseconds. About a third is Ed25519, which stays real. |
| Network | Links have the transport's guarantees: two ordered lanes, stalls, resets. Any message may be duplicated; only confirmers' messages are also lost or reordered within a link. The topology is a random tree plus lateral links, not the dialing protocol, which has its own simulation. |
| Forks | Two processes start from one disk with the same randomness. Both branches then take the production path, with no hand-made entries. |
| Which writes may be lost | Only those that were unconfirmed when their own node's disk was wiped or restored or its WAL was damaged, and those of a forked process. [Any that the node still stores](test-gaps.md) must be confirmed. |
| Fault mix | Each run enables a random subset of the fault kinds and draws tiny or production limits for segments, spilling and snapshots. |
| Forks as a focus | Only 1 run in 16 had a fork, and forks caused two of the last three rare bugs (8023486 and 21063729). From seed 1,000,000,000 on, every run starts with one. The first 1,500 such runs found a bug that over 400,000 others had missed. Lower seeds are unchanged. |
| Liveness | Before the faults end, an intact and connected majority of `current` confirmers must confirm a write within 30 s; about 4 runs in 10 have one. After the faults, all members must converge and go idle. Then a minority of confirmers is broken for good, and the rest must confirm a write. |

## Can the checkers fail?

`tests/seeds.rs` breaks each promise through the driver or the environment, and expects its checker to fail.
`experiments/simulator-mutations/run.py` removes safeguards from the production code instead. Failing seeds:

| Removed safeguard | First fault generator | After the change named below |
| --- | --- | --- |
| fsync before the reply | 34 of 380 | |
| fsync before the vote | 7 of 380 | |
| fsync of the WAL directory | 85 of 380 | |
| fsync of the history | 153 of 380 | |
| Majority round trip before a membership change | 98 of 380 | |
| No reads behind the boot marker | 8 of 380 | |
| Adopting the highest chain | 17 of 1,500 | 23 of 1,500 (a) |
| Boot marker | 2 of 1,500 | 19 of 1,500 (a) |
| Ignoring `recovering` promises | 3 of 1,500 | 17 of 1,500 (a) |
| fsync before sending an own entry | 1 of 1,500 | 99 of 300 (b) |
| No spill of unsynced own entries | | 6 of 300 (b) |
| Second reference to a head | 0 of 1,500 | |
| Discarding WAL frames ahead of the history | 0 of 1,500 | |

(a) I had assumed that uniform faults exercise recovery. They mostly leave no majority at all, so a wipe rarely met a bare
one. Two in five runs with three or more confirmers now keep a bare majority working and hit only hubs. (b) Waiting for a
duplicate needs a power loss and a retry as well; the checker now fails as soon as a peer holds an unsynced write.
The simulator misses the last two. The tests of `kumo-order` and of `kumo-store` catch them.

## Bugs found

A seed reproduces a run only on the commit that it was found on. The seeds stay in `tests/seeds.rs`, but other tests
guard the bugs marked with an asterisk, and those under [Directed tests](#directed-tests-for-nine-stalls).

| Seed | Effect | Cause and fix |
| --- | --- | --- |
| 110832 | **Confirmed entries lost** | Confirmers signed a snapshot before their history was synced. After a power loss of all hubs, each jumped to it and dropped its accepted copy. They now sign after a sync. |
| 17663* | **A retried write saved twice** | A leader served a pack with its own unsynced entry, then lost the idempotency record. It now waits for the sync. |
| 2375 | **The same** | Spilling merged an unsynced own entry into one run with a durable one, which was then sent whole. Such batches are no longer spilled. |
| 2890, 3593, 7178* | **An entry ordered before its head** | An anchor's cut was not closed on a node that held the other branch of a fork. It is now closed over the local branch. |
| 342 | A saved write never confirmed | A wiped hub kept sharing only anchored entries on a link that had become a mesh link. |
| 6645 | The same | A late `Have` shortened the offer that a later batch had made. |
| 205, 1097* | Writes refused on an honest device | Its earlier entries waited for a discarded branch. It now opens a new incarnation. |
| 1666, 101363 | A cloned process refused writes, or stopped relaying | It drew its twin's next nonce; it limited the twin's entries to its own durable length. |
| scripted* | No confirmation | A leader with a full disk held no entries, so it stayed idle as leader. It now steps down. |
| 1791* | The same | A cut-off leader kept its majority through a hub with a full disk, which relayed votes but no entries. |
| 129672 | The same | A candidate with a full disk kept asking for promises, and could not save its own. A hub now sends no confirmation message while its vote is refused. |
| 103021, 104324* | The same | Elections waited for a certified checkpoint whose only certified copy was damaged. That confirmer now gives it up and stops; after a restart it is `recovering`. |
| 2000982 | The same, until the next write | A leader that delayed its first proposal and lost its quorum for a moment never tried again. |
| 1035401 | Old history unreadable on all confirmers | Nobody asked the former confirmer that kept it behind its own snapshot jump. |
| 1009665, 1040052 | A range of history failing for good on a device | The damage lay before a jump, or its only peer had the same. It now counts as pruned. |
| 26, 53* | A view stuck for good | Nothing refetched damaged history. |
| 104891 | The same | A device that lost early history waited for a snapshot that did not exist yet. |
| 155747 | A view stuck for minutes | A device that needed a snapshot neither downloaded it, since it could build it, nor built it before its usual delay. |
| 5071261* | No confirmation for over 30 s | A leader whose disk filled went silent. The others waited for a timeout that earlier elections had raised, and it won again with its last free bytes. It now sends `Resign`. |
| 5037271* | Damaged history never repaired on a device | Its relay had lost the same file and took it for pruned, although no snapshot existed. A device now refetches whatever no snapshot replaces. |
| 5084952* | The same | It kept the damage because a removed peer had the range, and never asked that peer. One function now answers both questions. |
| scripted* | **Lost checkpoints certified over** (beyond the fault model) | A wiped hub took the zero count that a peer reports to non-members for its catch-up target. That status now says `catching up`. A wiped founder also forgot its wipe at the next reboot. |
| 6400432*, 6405837 | A new database waiting for `trust-disk` | Exposed by that fix: a founder that lost power before its first sync looked wiped, and the false target had released it. It now syncs its genesis record at its first start. |
| 6904648* | **Synced checkpoints lost on a new node** | A power loss tore the history's first chain state, so recovery started from the WAL's genesis record, and then discarded that with the torn tail. The next start had neither. The record was restored only for an empty chain; now always. |
| 8023486* | **A write ordered before an entry that its writer saw** | The fix of 2890 closed an anchor's cut over the local branch of a fork, and also removed what that added from the heads. A node with the other branch found no path to it. Only what an anchor lists now ceases to be a head. |
| 8031794* | **Old history pruned on every node** | Two hubs swapped the confirmer role in consecutive checkpoints. Each pruned on the other's earlier report that it had everything. A report now counts only from the current epoch. |
| 21063729* | **An honest hub's saved writes never confirmed** | Its fork proof followed its anchors of the losing branch in one log, so it waited for the closure that only it could bring. The other hub's proof was confirmed after that hub's demotion, and had no effect. A hub appended a proof once; now again whenever its entry is not held. |
| 1000001207*, and 4 more in about 3,000 | **A membership change ordered before entries that its node had shown** | Its heads were computed at the append, after the round trip through a majority. A fork staged those entries again in between. The request now keeps the heads of the view. |
| 1000030722*, 1000034206, 1000035034 | Writes behind a cloned process never confirmed | The bug of 101363 again: a process sent no more of its log than it had synced itself. That fix lifted the limit when it saw the fork, which a snapshot jump can hide. The limit now exists only while an own write is unsynced. |
| 31002929*, 31028262, 31045947 | **Old history lost after one damaged disk** | Hubs were demoted in turn, and each pruned on the report of one confirmer, whose file had damage that it had not read, or whose disk was then wiped. A majority must now report all history. A former hub links to only one of them, so each confirmer counts the reports and passes on the result. |
| 1000033423*, 1000039162 | An endless storm of fork reports | New evidence was reported at once. Two runs displaced each other in a cycle of devices, and each wrote a record. These runs did not fail: they hung, and took 20 GB. Evidence now waits for the next report. |
| 34028405*, 1000112157 | A burst of millions of status messages | After a majority was lost, nodes on a cycle counted their distance up to 12 along every path. Two such runs ended and passed after 1.3 and 3.4 million events, so only the new limit of a million events per run showed it. A link now announces at most 16 routes per 250 ms; the seven runs take 4,000 to 25,000 events. |
| 34086250* | No confirmation for 33 s | A candidate's early promiser was cut off before it validated. A later promise does not count in that ballot, and the phase waited for two backed-off timeouts. A reply from outside the set now starts a new ballot after one timeout without backoff: 1.1 s instead of 48.6 s in the test in `kumo-confirm`. |
| 388, 740 and others | Stalls around snapshots | Checkpoints withheld from a peer that had passed its snapshot; outcomes never refetched. |

The simulator had no file truncation at first, and the fault check on real processes found a stall there. It has now.

Five failures were the simulator's own: a retry after a backup or a clone may repeat an unsynced write, since the idempotency
key lives on the disk that was copied; a retry may run in a forked process; a rejected membership entry has an outcome;
a removed device was given an upstream peer that it did not know; and the last check waited for a device to repair its history
after a late fork proof had removed it (seed 30059258). One fix passed only with logging on, because it called a
function inside a `tracing` macro.

The tests for the seeds from 5,000,000 on were run with their fixes removed. Two passed all the same, because an unflushed view
kept the history in use; they now wait for the flush.

## Directed tests for nine stalls

Nine stalls had only their seeds, and six earlier scripts had passed without the fix. One build with every fix behind an environment variable
made an attempt take seconds. Each test below fails with its fix disabled.

| Seed | Test file | What the script needed |
| --- | --- | --- |
| 1666 | `identity.rs` | The twin opens the next incarnation first; a signed fork then closes the node's own. |
| 101363 | `identity.rs` | The losing branch is shorter, so no proof removes the writer, and the node writes nothing afterwards. |
| 104891, 1009665, 1040052 | `history_repair.rs` | A flushed view, so that the damaged history is not in use. |
| 1035401 | `history_repair.rs` | The former confirmer's bulk lane is stalled until it has jumped. |
| 155747 | `history_repair.rs` | The device has given up the damaged range before its view fails. |
| 2000982 | `regressions.rs` | The leader has no entry of its own, and is paused for 1 s while it waits for heavier anchors. |
| 129672 | `regressions.rs` | Both this fix and that of 5071261 disabled: the later one ends the candidacy too. The election then takes 1.8 s instead of 0.4. |

## The stall with 8 of 15 hubs

The fault check saw confirmation stop on a side with 8 of 15 hubs, and blamed its own demotions. The simulator shows another
cause. With 100 ms round trips, the leader and six others are cut off, and the network heals for 2 s after each confirmation:

| Partition | 1 | 2 | 3 | 4 | 5 | 6 to 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Time to confirm, before | 1.2 s | 2.0 s | 3.4 s | 6.5 s | 12.4 s | 24.5 s |
| After | 1.2 s | 2.0 s | 3.4 s | 6.3 s | 6.4 s | 6.3 to 6.5 s |

The timeout doubled with each leadership shorter than six timeouts, so the longer it grew, the more leaderships counted as short.
A certified checkpoint now reduces it to 6 s. A fixed limit of 6 s was rejected: a disk that needs over 12 s for a sync would never
finish an election. The logs of the original run were not examined, so its stalls may also have had two causes that are by design:
a demotion, or a `recovering` hub among the eight.

## Catching up before an election

A sole confirmer had a special delay. Two or three hubs that all lost their disks had none, and certified over what devices held.

| Option | Result |
| --- | --- |
| No vote until the node's own certified chain is as long as its marker and its peers show | Not built. It deadlocks within the fault model, when the only certified copy is damaged and the others hold accepted copies. |
| The candidate checks the adopted chain | Not built. Each failed adoption is a round, which raises the backoff. |
| A `recovering` node grants a pre-vote only to an **accepted** chain that covers them | Chosen. Within the fault model some confirmer has such a chain, so only the search time is added, and only to elections that need all hubs. |

A restored and rebooted hub has no evidence. Waiting for a device without a timeout is safest, but a database with one enrolled and
lost tablet would then stop after each power cut. Devices redial a hub every second, so hubs wait 5 s, and a hub that has reached no
member waits 30 s.

## The long run

`cargo run --profile simulation -p kumo-sim -- --seed FIRST --count COUNT --threads 26`, on a shared 32-core virtual machine.

| Commit | First seed | Seeds | Time | Failures |
| --- | --- | --- | --- | --- |
| 661dc61 | 1,000,000 | 100,000 | 830 s | 5, all unreadable history after convergence; none of P1 to P5. They pass since 779ec00. |
| 779ec00 | 2,000,000 | 10,000 | 63 s | 1: the stalled leader of seed 2000982 |
| 779ec00 with that fix | 3,000,000 | 10,000 | 60 s | 0 |
| cba3d31 | 4,000,000 | 15,000 | 93 s | 1: seed 4011259, which passes since 72fe16f |
| 72fe16f | 5,000,000 | 100,000 | 654 s | 3, all of liveness: seeds 5037271, 5071261 and 5084952 |
| 8b14b3f to 12dc08a, as they changed | 6,000,000 | 88,500 | | 3: seeds 6400432, 6405837 and 6904648 |
| 6247aba | 8,000,000 | over 31,000, then stopped | | 2: seeds 8023486 and 8031794 |
| 9706556 | 10,000,000 | 125,000 | about 25 minutes on 10 to 16 cores, with `target-cpu=native` and thin LTO | 0 |
| 2e535a6 to e31a5ba, as they changed | 20,000,000 | about 60,000 | | 2: seeds 21063729 and 21122127, which has the signs of 1000001207 |
| 2630a2f to 5b16106, with forks | 1,000,000,000 | about 28,000 | | 5 like 1000001207, 3 like 1000030722, and 3 that hung like 1000033423 |
| 7eb00fa | 30,000,000 | over 59,000, then stopped | | 1, the simulator's own: seed 30059258 |
| 0829ee5 | 31,000,000 | over 45,000, then stopped | | 3, all like 31002929 |
| 12a6b45 | 34,000,000 | 100,000 | 1,239 s, at a load average of 130 to 470 | 4: three like 34028405, and 34086250 |
| 12a6b45, with forks | 1,000,100,000 | 20,000 | 971 s, at the same time | 4, all like 34028405 |
| ce1c387 | 35,000,000 | 100,000 | 1,500 s, at a load average of 110 to 450 | 0 |
| ce1c387, with forks | 1,000,200,000 | 10,000 | 1,386 s on 3 threads | 0 |
| f8adcc0 | 37,000,000 | 48,000 | 424 s | 0 |

The first 100,000 runs covered 29 simulated days, 4.4 million saved writes, 2.6 million checkpoints, 40 million checked views, 134,000
crashes at an I/O call, 169,000 wipes and restores, 24,000 epoch changes and 6,300 forks.
The stalled leader did not appear in them, so bugs of that rarity may remain. Seeds 6904648, 8023486 and 8031794 confirm it: their
faulty code was already in 72fe16f, whose 100,000 seeds missed it.

That clean run of 125,000 seeds was weak evidence. The next 300,000 or so found seven more bugs, all in code that it had run. Three
first appeared in runs that start with a fork, and one needed the limit on events. The lost history of seed 31002929 came three times in 45,000
seeds and never in the 59,000 before them, although the rule was the same. A run that hangs prints nothing: one batch ran for 25 minutes
before that was noticed.

In seed 4011259 the only confirmer rebooted without its last checkpoint in its history, and waited for a peer whose copy was damaged.
It now counts its own accepted checkpoints.

## Results for release 0.1.0

All 100,000 simulator seeds from 35,000,000 on pass on `ce1c387`. They cover 30 simulated days, 4.5 million saved writes, 135,000
crashes at an I/O call, 165,000 wipes and restores, 23,000 epoch changes and 6,300 forks, with at most 5 hubs. So do 10,000 seeds from
1,000,200,000 on; from 1,000,000,000 on, every run starts with a fork. So do 48,000 seeds from 37,000,000 on, on `f8adcc0`. The
[bugs that the simulator found](simulation.md) were as rare as one in 100,000 seeds, and earlier clean runs of that size missed
several, so more may remain.

The model check finds no violation on `12a6b45`, whose confirmation code is that of `ce1c387`: 92.1 million states with two elections and a
wipe, 8.4 million with two elections and two writes, and 3 million in random walks. It covers one epoch. `f8adcc0` adds a timeout that starts
an election, which the model allows at any time; only its small bounds were run again.

Each of the 12 fuzz targets whose decoder last changed ran on `ce1c387`. Eleven found nothing in 10 minutes. `storage_frames`, which edits
files and forges their checksums, found two panics at a node's start. Both are fixed and kept as regression inputs, and it has not run since.

## The production topology and bulk inbox

The simulator chose links itself, and ran each message's job at once. Every fourth seed now runs `Topology` and `BulkInbox` on each node, with silent links.
The others keep the old choice, which makes more shapes, and keeps the meaning of earlier seeds.

One of the first 1,700 such seeds failed (1000050306). The two copies of a cloned relay displaced each other at the hub several times per second, so the
requests of the camp's other devices were lost until their backoff reached a minute. A device that learns of its clone now leaves its site, as one with a full disk does.
