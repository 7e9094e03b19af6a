# Fault tests on real processes

## Problem

The simulator runs the production protocol, but not its threads, sockets, TLS, LSM tree, HTTP layer or file system calls.
The promises also had to be checked by somebody who wrote none of that code, from what clients send and get back.
`kumo check` does that; [docs/guarantees.md](../../docs/guarantees.md) lists its rules and the final counts.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What is the reference? | A linearizability search; comparing nodes only; the final order. | The final order. Confirmed prefixes never change, so one replay checks every confirmed answer of the run at its own length, with no search. Comparing nodes alone would miss a bug that all of them share. |
| How is a write found when its response was lost? | By id; by content. | Each operation has the note `KEY/LINE`, and each membership request adds a member with a new name. That also finds duplicates, and refused requests that took effect. |
| How are external faults known? | Infer restarts from log ids; declare them. | Declared intervals. Inference would excuse a crash. With declarations, every failed request needs a fault of its own node, and a partition excuses nothing. |
| Which lost writes are exempt? | All of a wiped node; only those with no evidence of a copy. | The second. The loss must follow the write, a backup must precede it, and no response may have shown it confirmed. If another node showed it and then wrote, P3 fails. |
| When is a side without a majority? | Track the confirmer set in time; bound it. | At most one hub is demoted at a time, so a side with at most 7 of 15 hubs has no majority in either set. A side with exactly 8 is not judged. |

The first version compared orders with `kumo_order::reference` on one thread. Its cost is entries times logs, and with 345
writers a record of 1.05 million entries took 84 s to load and check. Those comparisons now run on all cores: 46 s on 8 cores, one run each.

A second reading of the documents against the check found two promises that it did not record: the event stream and
`min_confirmed_length`. It also accepted every 403, 404, 409, 410 and 422, and `catching_up` for any read, so a node that
never regained its writer role, or stopped answering reads during a snapshot jump, would have passed. From 4eb41ab on, eight more
clients move between nodes, and each refusal needs a fitting request and a cause. The other clients' draws are unchanged.

One new rule was wrong at first: it allowed no 410 for a node's own receipt. Local seed 411 failed it with three such answers, from
two wiped devices that had jumped to a snapshot and were still fetching the outcomes of their writes from before the wipe. No
document promises those receipts, and a 404 was already allowed there. A 410 now needs the same lost disk as a 404.

The check does not cover stolen keys, `outcome` events, bundles or `trust-disk`. `order_hash` is compared between nodes,
not recomputed. Locally, no unsynced write is dropped.

## Runs

A local run has every node on one machine, with the seeded schedule. Unless stated, it has 9 devices, a truck of 3 or 4,
and 600 requests per second. Builds used the `fast` profile unless stated.

| Commit | Run | Entries | Result |
| --- | --- | --- | --- |
| 186af93 | Local seeds 1 to 3, 45 s | about 20,000 each | No violation. Too short for snapshots. |
| 186af93 | Local seeds 11 to 14, 240 s, 5 or 7 hubs | 149,000 to 178,000 | All four failed: bugs 1, 2 and 3. |
| ad1e11e | Local seeds 21 to 24, 300 s, 3 to 9 hubs | 236,000 to 266,000 | Three failed: bugs 2 and 3. |
| ad1e11e | 27 machines, 15 hubs, 330 devices, 610 s | 1,054,438 | No violation. |
| 452b206 | Local seeds 31 to 33, 300 s | 220,000 to 253,000 | No violation. |
| 905aa1d | Local seeds 100 to 125, 420 s, 3 to 7 hubs, 9 or 18 devices | 303,000 to 437,000 | Seed 104 failed: bug 4. |
| 661dc61 | The failed seeds 11 to 14, 21, 23, 24 and 104, with the same options | 145,000 to 299,000 operations | No violation. |
| 661dc61 | 27 machines, 15 hubs, 330 devices, 1,845 s | 3,290,784 | No violation. |
| 72fe16f | Local seeds 201 to 208, 180 s, 3 to 7 hubs | 124,000 to 167,000 operations | No violation. |
| 6f356e4 | 27 machines, 15 hubs, 330 devices, 1,920 s, release build | 3,371,458 | No violation. The schedule paused for 7 minutes, and its third round was cut short. |
| d39ab88 and two commits near it | Local seeds 301 to 303, 311 to 314 and 321 to 324, 240 to 420 s, 3 to 7 hubs, release builds | up to 351,000 | No violation. |
| 6247aba | 27 machines, stopped after 1,200 s for a newer commit | about 2,620,000 | Not checked: the record is saved only at the end. No node crashed. |
| 6247aba, df67e65 | Local seeds 331, 332, 341 and 342, 200 or 300 s, 300 requests per second, release builds | | No violation. |
| c6e132f | 27 machines, 15 hubs, 330 devices, 1,860 s, release build | 3,852,918 | No violation. Three whole rounds spanned 1,710 s; a short fourth, to reach 30 minutes of faults, was not started in time. |
| ea74f7c | Local seeds 351 to 354, 420 s, 3 to 7 hubs, release build | | No violation. |
| 4eb41ab, cd2dc28, ba80ffd, 0ba7d4e | Local seeds 401, 402, 411 (twice), 412, 422 and 431 to 433, 240 s, 3 to 7 hubs | about 190,000 | Seed 411 first failed a wrong new rule, and seed 422 found bug 5. |
| acabd63 | Local seeds 441 and 442, 240 s, 5 and 3 hubs | about 200,000 | Seed 441 failed to converge: see [the observations](#observations-that-are-not-violations). |
| acabd63 | 27 machines, one round, 510 s | 1,132,450 | No violation. A bug in the schedule kept a hub's and a camp's disks full for 4 minutes, through a power loss; they recovered. |
| 7eb00fa, 0829ee5, 11c184e, 12a6b45 | 27 machines, stopped after 8, 5, 0 and 17 minutes for newer commits | | Not checked. |
| ce1c387 | 27 machines, 15 hubs, 330 devices, 1,970 s, release build | 4,491,822 | No violation. The first and the last fault began 1,886 s apart, and the last ended 38 s later. |

The first two runs on 27 machines used one scripted schedule of about 10 minutes, three times in the long run, with other hubs as the
leader and as the replaced one. Its declared intervals were the scheduled times plus 3 s, compared with the actual ones.
One of its three kills of the leader found no leader, and is not counted. The later ones used a schedule of 9 minutes that also
corrupts files, and took the end of a restart from the time at which its step ran.

The run on ce1c387 had four rounds of 8 minutes with no gap, and a checker built from 9d43839, whose rules are those of ce1c387.
The schedule itself failed three times. The declarations were corrected from the steps' results before the record was checked:

- The first replaced hub was started 5 minutes late, so it missed its restore and was absent for most of the second round. It had
  been demoted, so the other 14 elected a leader after the power loss of everything.
- An index error in the fourth round skipped its backup, restore, clock jump and full disk, and left one hub down for 2 minutes.
- One of the power losses aimed at the leader hit a hub that had just lost that role. It counts as that of another hub.

Of its 24 pauses of confirmation above 4 s, one was a failover of 5 s. The others had no connected majority of confirmers, or were
the wait after a reboot. Each of the 8 on a side with 8 hubs had a demoted or absent hub among them.

A seed fixes the draws but not thread timing, so a passing rerun is weak evidence for a fix.

## Bugs found

None lost an acknowledged write or changed a confirmed answer. No limit, timing or workload of the check was changed to make a run pass,
except the two rules on own receipts that are described here.

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A wiped hub refilled its history, but still answered 410 `pruned` for it 2 minutes later, and reported no problem. | According to the fix, and not reproduced: it restarted with a damaged snapshot manifest, and the scan for missing outcomes started only if the manifest was readable. | 381fc02, which landed while the run was in progress |
| 2 | A device answered 500 for history and could not supply its camp for more than a minute. | After a segment was truncated, the range to refetch grew by only one checkpoint per attempt. | 709cf95 |
| 3 | A device with a view answered writes with `catching_up` for up to 150 ms. | It had just regained the writer role in its chain, but not yet in its published view. | daad787 answers `not_writer` until then |
| 4 | As in 1, with no damage. | The hub was demoted and promoted while it was cut off, and applied both checkpoints milliseconds apart. It pruned as a device; the scan after the promotion read a view from before the queued prune. | 87aa802 |
| 5 | A retry with the same idempotency key got 410 `pruned`, though a 4xx means that a write is not saved. Local seed 422. | The device had jumped to a snapshot and was cut off before it had fetched that write's outcome. The earlier check accepted any 410. | 7eb00fa answers 503 `catching_up`, which the check accepts until 60 s after a fault, if the receipt is answered in the end |

The first guess for bug 4 was that the prune waited for a store flush. The record's request times showed the partition,
and that the first `pruned` answer came within a second of the promotion.

## Observations that are not violations

- After a power loss, devices reported a lower confirmed length than before, by up to 62,000 entries in one run: a device
  shows a checkpoint before it has synced it. The prefix is the same once it returns, so P2 holds. The limit is now in
  the guarantees.
- In seed 441, two devices were wiped 0.3 s after 72 writes. A third had received those, but not yet the 4 earlier entries that
  they depend on. They came back to the wiped devices, can never be ordered, and stay in `own_unconfirmed_count`, so the run did
  not converge. Every later write was confirmed. P1's limit now names this case. **The check still fails on it**: a rule that
  accepts staged entries was written and dropped, because the API does not show whether their dependencies survive, so it would also
  have accepted a real stall. It happened once in about 85 local runs, and looked like a stall until the write-ahead logs were read.
- The address file is not synced, and was empty after most power losses. Nodes ignore it and use their peers file.

## Does a side with 8 of 15 hubs stall?

The first long run suggested so. In the run on 6f356e4, every hub's status was polled each second, and every pause of
confirmation above 4 s was compared with the roles at that time. Exactly 8 hubs were connected ten times: in five partitions,
three one-way partitions and two pauses of the other 7.

| The 8 hubs | Cases | Confirmation |
| --- | --- | --- |
| Were all confirmers | 7 | Never paused for more than 4 s |
| Included the hub that the check's admin had demoted | 3 | Stopped until the heal, as it must: 7 of 14 are no majority, and the promotion needs one |

So the run shows no such stall. The simulator did find a failover of up to 24 s after repeated losses of the leader, which
looks the same ([simulation](simulation.md)); this schedule did not reach it. Every other pause was a fault that left no majority,
and ended within 4 s after it. Devices are slower: after one of two one-way cuts of all uplinks for 20 s, the median device showed a current
confirmed length 11 s after the heal, and after a three-way partition one camp needed 25 s.

On c6e132f, 12 more cases gave the same picture: each of the eight stalls had a demoted hub among the 8, and one failover took 5 s.

## Review of the view store's corruption test

When the view moved into `lsm-tree`, this test began to accept exactly the right rows, besides `Corrupt` or an emptied store.
A model that wrote neither version flipped a bit at up to 400 offsets of each file of the test's store. None gave a wrong row.

| File | Flips that no scan notices |
| --- | --- |
| Oldest table | About 40%: pages that later ingestions replaced |
| Newest table, `current` | Only in the last bytes, which the library never reads |
| Current list of tables | None |
| Superseded list of tables | All |

**Verdict: the exception is needed, but the test was less strict than it had to be.** It asked for one detection in 150 trials,
accepted any error from a point read, read no absent key, and cleared the store at once. Damage in a replaced page could thus have
surfaced unnoticed in the next compaction. Two tests replace it:

- In a store with no replaced page, all damage must give `Corrupt` or an emptied store, as at first, except in a file's last 8 bytes.
- In both stores, every read of present and absent keys must be right or `Corrupt`, also after a compaction and a restart.

The store passes both unchanged. The crash test's change, from the last synced rows to the last committed ones, is stricter.

## Review of other changes to fault tests, up to 6247aba

| Change | Verdict |
| --- | --- |
| `seeds.rs` | Three more seeds; nothing removed. |
| The simulator requires progress during faults | Stricter. The earlier progress check keeps its condition and timeout. |
| Half of the simulated processes use jobs for tiny batches and packs | More coverage. One gap: a job for a received message runs at once there, so only real processes change the replica between such a job and its result. |
| The simulator's links follow the members that a replica reports, not its chain | Closer to the transport. |
| The test of empty devices that learn the members waits 5 s with full disks | The same assertions. It follows a product change, which sends the whole list after 3 s. |

## Review of changes to fault tests, from 10464c3 on

| Change | Verdict |
| --- | --- |
| The events test waits until the restarted hub is ready | As strict. It got the documented `catching_up`, and no assertion changed. |
| `graph.rs` no longer discards an unreadable block and supplies it again | No loss for the product: only this test called `discard_batch`. A node stops writing until its restart instead. |
| `history_repair.rs` truncates until a checkpoint is damaged | As strict. It fails if 20 truncations damage nothing, and the later assertions are unchanged. |
| The simulator's last check skips a node that is removed while it waits | As strict. It already skipped removed nodes, and only read the members too early. |
| A hub's count of snapshot files is checked 1,800 s later | Weaker in time only, as the design now keeps up to 8 replaced snapshots that long. It still finds a leak, `kumo-sync` tests the limit of 8, and the device's bound is checked before the wait. |
| Simulator seeds from 1,000,000,000 on start with a fork | More coverage. Lower seeds draw the same numbers. |

## Regression seeds drift

With its fix reverted, only one of nine regression seeds that were tried still failed (101363). Scripted tests were therefore
written, and each was run with its fix reverted.

| Bug | Reverted | Test that then fails |
| --- | --- | --- |
| Confirmed entries lost after a snapshot (110832) | d5ff1fc | `regressions.rs`. The older test of a power loss in `snapshots.rs` passed. |
| A spill sends an unsynced write (2375) | a692ba0 | `regressions.rs`. `no_entry_reaches_a_peer_before_its_fsync` passed, and so did the first new test: it takes a steady stream of writes under slow syncs. |
| A sole confirmer waits for its own checkpoint (4011259) | 72fe16f | `regressions.rs` |
| A late announcement shortens an offer (6645) | 16e3d34 | `kumo-sync`'s `replication/tests.rs` |
| A link that joins the mesh (342) | 7a84e03 | The same |
| Cached pages after a failed fsync | 7d60c0d | `kumo-store`'s `failed_sync.rs`. A seccomp filter fails `fdatasync`. It shows that the kernel is asked to drop the pages, not that it does. |

Scripts for seeds 1666, 104891, 129672, 155747, 1009665 and 2000982 passed without the fix too, and were discarded. None was
written at first for 101363, 1035401 and 1040052. All nine are stalls that lose no data. A later attempt gave each a test that fails
without its fix ([simulation](simulation.md#directed-tests-for-nine-stalls)).

## Promises outside P1 to P5

The README and the documents were read against the tests.

| Promise without a test | Result |
| --- | --- |
| After a restore of all hubs, a bundle keeps the confirmed entries | **Wrong for a pruned device.** A bundle has no snapshot, so the hub refuses it. The recipe now connects each hub to that device; `recipes.rs` runs both ways. |
| A quantity in a CSV file is read as written | **Wrong for `120¹`**, which was imported as 1201, because NFKC turns a superscript into a digit. Found by reading; a round-trip fuzzer cannot see it. |
| Rolling restart; rebuilding a hub from its identity | Hold. Both processes are of one build, since there is no second version yet. |
| Unknown disk and wire versions are refused; events have no gap across a jump; a clock jump keeps an idempotency key | Hold. |
| An idempotency key lasts 7 days | Beyond a node's newest 50,000 keys, that is by its wall clock. The expiry itself has no test. |
| Autobase's fast-forward cases | Hold (`fast_forward.rs`). Views created in another order do not apply: there is one view. |

## The last run of release 0.1.0

The run on separate machines checked a release build of commit `ce1c387`, and found **no violation**. Its 102 faults spanned
32 minutes. It does not cover three later changes: a new ballot after a stalled validation (`f8adcc0`), the delay of the view's flush
after a jump (`e576811`), and a check of block summaries (`c553dd5`).

It used 27 virtual machines: 15 hubs with 2 cores each, 10 camps of 30 devices with 4 cores each, a truck of 30 devices,
and the checker. Round trips were 100 ms between hubs, and 600 ms with 1% loss to and between camps. The options were
`--seconds 1970 --seed 5 --rate 1000 --truck-devices 30`, so each truck merge had up to 60,000 backlog operations.

| Observed | Count |
| --- | ---: |
| Requests and `confirmed` events | 1,897,025 |
| Acknowledged operations | 4,484,848 |
| Write requests accepted without a majority | 104,094 |
| Entries; checkpoints; conflicts | 4,491,822; 17,763; 186,223 |
| Membership changes accepted; refused | 2,876; 133 |
| Repeated writes; retries with another body, refused | 53,870; 13,172 |
| Confirmed entries; digests; row reads compared | 2,188,592; 185,491; 116,215 |
| Tentative digests compared; tails reordered by the reference | 6,396; 38,134 |
| `confirmed` events; reads with `min_confirmed_length` | 43,406; 16,341 |
| Jumps to a snapshot, at least; history reads answered with `pruned` | 162; 20,710 |
| Guaranteed receipts; of those, rejected after a disk loss or removal | 87,918; 33 |
| Receipts exempt from P1 because a disk was lost | 0 |
| **Violations** | **0** |

| Fault | Count | Targets |
| --- | ---: | --- |
| Power loss of one hub, which drops unsynced writes | 14 | The leader 3 times, and a hub with a full disk 3 times |
| Power loss of several machines | 16 | Four each: 8 hubs during a merge, everything during a merge, a camp just after a wipe in it, one hub with two camps |
| Kill; pause | 4; 11 | The leader; the leader, 7 hubs, or up to 9 nodes during their backup |
| Two-way; one-way; three-way partition | 8; 8; 4 | All nodes |
| Truck absence and merge | 12 | 30 devices |
| Destroyed and replaced machine | 4 | One hub, once each of the two admins |
| Restore; wipe; corrupted file | 3; 4; 4 | 2 or 3 hubs and 6 devices; one hub and 4 devices; 2 hubs and 4 devices |
| Full disk; slow disk | 3; 4 | One hub and one camp; 7 hubs at 30 operations per second |
| Clock jump by 3, 9 or 20 years, and back | 3 | 4 hubs and two camps |

While a majority was connected, confirmation paused for at most 5 s, or for about 8 s after a majority had rebooted.

## Runs before release 0.2.0

All ran on one shared 32-core machine with a load average of 70 to 380, with data on tmpfs. The scripts for field links, row streams and
upgrades are not in the repository.

| Build | Run | Entries | Result |
| --- | --- | --- | --- |
| bb98f59 | Local seeds 901 to 903, 150 to 420 s, 3 to 7 hubs | 443,844 | No violation. |
| bb98f59 | Field links with 0 to 2% loss, seeds 911 to 913, 200 to 360 s | 448,920 | No violation. Row streams had at most 110 kB and no base, so a test with a larger view was added. |
| bb98f59 | Upgrade on field links, seed 921 | 104,936 | 206 refusals with `removed_key`: the checker of 0.1.0 adds removed devices again without `readmit=true`. The device was readmitted from outside, and nothing was lost or changed. |
| bb98f59 | The same, with that parameter added once the admin is upgraded, as the changelog says | 89,731 | No violation. |
| bb98f59 | Row streams, seed 931 | 660,001 | One failure of a wrong rule, which required a view in a process's first response. Its replacement allows the check's 15 s, but starts the device with no peer and also requires a write. |
| A later one | Local seed 904; field seed 914; row streams, seed 931 | 239,537; 164,650; 880,025 | No violation. |
| The same | Local seed 905 with 15 hubs; upgrade on unshaped links; row streams with 3% loss and outages | 241,895; 98,915; 880,025 | No violation. |
| The same | Field seed 915, with uplinks that drop for 3 s in every 13 | 103,897 | **6 violations of diagnosis**, from two absences of a truck of three. |

In seed 915, a truck that was cut off reported a quorum and no cause for 20 to 25 s of a stall. A QUIC link that has carried 24 KiB in 5 s stays
open for 12 s more, outages inflate the measured round trip, and the status repeated the hub's last report until the link closed. The runs
without outages had passed only by the rule's margin: 10 of their 19 absences were reported after 16 or 17 s, and three after 4 or 5 s.

7c75cfc makes the 12 s a minimum of the timeout instead of an addition. On 627f458, seed 915 and a new seed with outages passed, and 11 of 19
absences were reported after 12 to 14 s. The status still claims a quorum while a link is silent.

Replaying the final upgrade records with the new checker gave thousands of differences, from entry 3 on and also for nodes on 0.1.0: it
always replays the newest rules, so it cannot check a database with version 1.

## Review of changes to tests, from 25c4fd6 on

| Change | Verdict |
| --- | --- |
| 76ce562 replaces the view's scheduling tests | Stricter on freshness, weaker on cost. Two tests of 3 applies per entry are gone, and only a unit test of the scheduler now bounds repeated reorders. The largest step between published lengths in a heal rose from 8,000 to 11,000. No comparison with the reference was loosened. |
| 76ce562 sets the simulator's replay budget | Needed, since idle views are no longer flushed. It draws no random number, so it is tied to the memory budget. |
| 17e91d9 adds `trust-disk` to two recipes for restored hubs | As strict. It follows the product, keeps every assertion, and requires that the status names the hubs. The simulator never sets `is_data_copied`, so only real processes test that path. |
| 6b0af79 expects 118 instead of 108 after a failed condition is corrected | Right: both batches moved goods. A new test covers the import, which the old figure was for. |
| 06eaf02 limits the simulator's causal check | Weaker. P1 skips every write of a removed node with a damaged disk, although the documented limit is only for those that follow a lost checkpoint. After any fork, what a writer saw is capped by the view under test. |
| 7074ef2 allows staged writes until their waiver | Stricter overall: it removes an exemption of 06eaf02, and checks receipts again after each waiver. The model takes the set of staged writes from the view under test. |
| 56023b5 lets an entry omit restated members | As strict, except for a hub's first change, which may be omitted whatever its roles. |
| eec86e5 and 9d43839 allow a postponed receipt | The first had no time limit. The second needs the specific message, a fault within 60 s and an answer in the end; a postponed retry of a write is not repeated. |
| Coded streams | The simulator's access check did not classify `CodedCheckpoint` or `CodedBatch`. With both added, as 7c75cfc then did, 2,000 seeds from 91,000,000 on passed, with 19,240 such messages. A coded batch was checked only against keys that were never members. |

## Commits on a full disk

A hub with a full disk retried a refused commit at every step, and logged about 350 warnings a second. It now waits for
the download backoff's probe. In 5 simulated seconds, such a follower's refused writes fell from 407-506 to 44-202, and
its refused commits to one. The remainder are small records that log no warning. Pausing the checkpoint bodies too only
took one case from 202 to 160, and would stop a hub from voting while it still can, so that was dropped.

## Ten more runs on one machine

These checked a release build from after those fixes, with data on tmpfs, 3 to 15 hubs, 9 devices and at most 330 s of faults.

| Runs | Acknowledged operations | Receipts lost with a disk | Result |
| --- | --- | --- | --- |
| Local seeds 941 to 943 | 683,059 | 22 | No violation. |
| Field links, seeds 944 to 946 and 915 | 637,391 | 23 | No violation. |
| Upgrades under the checker of 0.1.0, seeds 948 and 949 | 147,184 | 0 | One report, for an entry that omits a restated member, which is intended. A device that returned on 0.1.0 after the rules upgrade had its backlog confirmed, and refused writes until its upgrade. |
| Row streams under 12 kills, pauses and partitions | | | All digests and rows were equal after each of four merges. |

## Release 0.2.0 on separate machines

[The last section](#the-previews-final-run) has the method. Each machine ran its part of one seeded schedule by its monotonic
clock, and logged when each fault began and ended; the declarations were built from those logs. A partition routes packets into an
unconnected veth pair, since a blackhole route gives the sender an error. The scripts are not in the repository.

| Build | Run | Entries | Result |
| --- | --- | --- | --- |
| 1f49144, `fast` profile | 28 machines, seed 1001: hubs upgraded one at a time, then 2 rounds (920 s) | 1,438,009 | **81 violations of diagnosis** (bugs 6 and 7), and 3 from a wrong rule. No entry was lost. |
| 92db9d0, release | One machine, `--upgrade-from`, seed 1002, 15 hubs, 24 devices, rich data, 240 s | 227,227 | No violation. One receipt was lost with a disk. |
| 92db9d0, release | 28 machines, the same seed and load: 4 rounds (1,840 s), of which the first two repeat the first run | 2,701,220 | **One report**: the 30 devices of a lost machine did not converge. No other violation, and no entry was lost. |

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 6 | Five camps' writes stalled for more than 20 s, one for 34 s, with no cause in the status (80 reports). Their outgoing UDP had been blocked, or the link to the hubs cut in that direction. | Any received byte counted as liveness, and the hub kept sending checkpoints over QUIC. | 8964eea |
| 7 | After 8 hubs lost power, a device said "check the site's uplink" for 11 s, while its relay had one (1 report). | The text was chosen without knowing the relay's links. | 0761318 |
| 8 | A hub with a full disk retried a commit, and logged a warning, about 350 times per second. It broke no promise. | The retry did not wait for free space. | b9c581f |

The last run differed from its plan in four ways:

- The schedule started 80 s late, so all 15 hubs were upgraded at once, after some devices, and the truck's first absence was skipped.
- The hosting service lost one camp's machine in the first round, about 20 s after a power loss, with its keys and logs. The cause is unknown; the other
  camps used 1.2 of 16 GB. It is declared as a replacement that never ends, and its earlier faults from the schedule and a neighbour's log.
- The first check of the record also reported **179 failed connections** to that machine. The power loss that was copied from the neighbour's log still named the
  neighbour. That one declaration was corrected, and the same record was checked again.
- The power loss that was aimed at the leader hit the hub that had led 20 s earlier. The losses of 8 hubs and of everything also hit leaders.

Only one of the five replaced hubs got a new machine; the others lost their data, boot marker and growth record. The truck's 45 s between absences often overlapped a
fault, so its backlog reached 190,000 operations and a merge then took several returns. During merges, hubs and devices list entries that "cannot be confirmed", and
offer a waiver, although the missing entries are only still on the truck. That is true but alarming, and was left.

Confirmation paused for more than 15 s only in three-way partitions, and where the hubs reported fewer than 8 of 14 confirmers in reach, one being demoted. It resumed
within 14 s of a power loss of a majority. All 345 remaining nodes had one length 81 s after the load, when they were first inspected. A separate script recomputed the
367, 112 and 8 records that a lost disk excuses, and found such a loss before each. The 8 are 7 writes, first sent at most 3 s after a restart, and one retry.

### What is promised, and what was checked

| Promises | In these runs |
| --- | --- |
| P1 to P5, convergence, idempotency, atomicity, reservations, a hub's catch-up, gapless events, `min_confirmed_length`, a cause for each stall, no data for a removed member, data of 0.1.0 unchanged | Checked |
| Stolen keys and their quotas, non-members and tokens, the planned hub count, `trust-disk`, waivers, bundles, `kumo recover`, the 7 days of a key, the 1 s of a view | Not checked |

### Changes to the check

| Change | Effect |
| --- | --- |
| A 503 `stopping` is accepted during a declared kill of its node, with no margin. | **The one relaxed rule.** The API documents that answer, and the local schedule only sends SIGKILL, so the rule had never met it. Three nodes of 0.1.0 gave it during the SIGTERM of their upgrade. A failed connection was already accepted there. |
| `--data rich`, `--stop-file`, and the kinds `bridge_partition`, `dropping_link` and `blocked_udp` | More coverage. Blocked UDP excuses nothing, and is no true cause of a stall. The draws for standard data are unchanged. |
| The report counts each exemption. | The same verdicts. |
| Postponed receipts are read concurrently. | The same deadline. One at a time, they took 96 s over a round trip of 600 ms. |

### Where the product differs from the promises as worded

- **P4 and staged writes.** A damaged node shows its own writes that lack a dependency, after all other entries. A peer that holds the same
  entries does not show them, so P4 as worded does not hold for that node's latest view; hiding them would break P1's receipts and P3
  instead. The checker allows the missing dependency, on a corrupted node only, but was not taught the product's position for those writes.
  The API does not say which entries are staged, so such a rule would also accept a wrong order. Such a tail is therefore reported if its order differs.
- **P3 after a restore.** A restored device accepts writes before it has caught up, and they can precede entries that it showed before the restore.
  P3 holds only if "its writer" means the disk and not the key. Refusing those writes would break P5.
- **P1 after a disk loss.** A retry whose idempotency key was lost with the disk is a second entry. Each entry appears once, but the client's write twice.
- **The postponed receipt of eec86e5 and 9d43839** fails no saved write, and P5 does not cover a retry. But any fault of the node within 60 s satisfies it, which
  is nearly always true in this schedule, so the answer at the end is its only real test. A named cause of a stall is likewise almost always accepted;
  the diagnosis rule mainly finds stalls with no message.

## The preview's final run

The 0.2.0 preview ran the [fault check](../../docs/testing.md#running-the-fault-check) on 28 virtual machines, with 15 hubs,
360 devices and 1,840 s of faults. It found **no violation of P1 to P5 within the limits above, no lost write and no
crash**. It reported one
failure to converge: the hosting service lost a machine with 30 devices and their keys after 7 minutes of faults. The
other 345 nodes converged.

The cluster grew from one hub on 0.1.0. Its nodes and then its rules were upgraded under load, while one of two trucks
of 30 devices stayed offline for 19 minutes. The options were `--data rich --rate 1000 --truck-devices 60`. Round trips
were 100 ms between hubs, and 600 ms with 1% loss to camps. Each truck had 512 kbit/s up, and 2 Mbit/s down from a hub.

| Observed | Count |
| --- | ---: |
| Requests and `confirmed` events | 1,100,372 |
| Acknowledged operations; entries under rules version 1 | 2,695,672; 165,174 |
| Write requests accepted without a majority | 83,909 |
| Membership changes accepted; refused | 3,041; 352 |
| Confirmed entries; digests; row reads compared | 6,183,010; 115,876; 72,135 |
| Tentative digests compared; tails reordered by the reference | 4,439; 9,936 |

| Fault | Count |
| --- | ---: |
| Truck absence and return | 17 |
| Power loss that drops unsynced writes: one hub; 8 hubs; camps; a truck; everything | 3; 4; 2; 4; 4 |
| Starts of a truck with no uplink, after a power loss | 5 |
| Kill; pause; simulated reboot of the leader | 4 each |
| Pause of 7 hubs; of a camp for 150 s, through membership changes | 4 each |
| Two-way; one-way; three-way; bridge partition | 8; 4; 4; 4 |
| Dropping links; blocked UDP; full disks; slow disks; clock jumps of 1 to 20 years | 4 each |
| Nodes wiped; restored; corrupted; hubs replaced with their identity kept | 17; 43; 31; 5 |

| Excused record | Justification | Count |
| --- | --- | ---: |
| An acknowledged entry is missing | Its only copy was destroyed. | 0 |
| A retry saves a second entry; is accepted with another body | The idempotency key was lost with the disk. | 367; 112 |
| A receipt's write precedes an entry that its node had shown | The device was wiped or restored in between. | 8 |
| A device reports a lower confirmed length | It lost its disk in between. | 4 |
| A node shows an own write without its dependency | Its disk was damaged. | 0 |
| A guaranteed receipt is rejected, of 49,384 | Its writer was revoked; lost its disk. | 14; 1 |
| No response; `stopping` | The node was stopped, paused or lost, or had a full disk. | 70,134; 3 |
| `catching_up`, with no view | The node had just started, or lost its disk. | 3,811 |
| `catching_up`, for an own outcome | A snapshot skipped it, within 60 s of a fault. | 190 |
| `storage_failed` | The disk was full. | 4,848 |
| `not_writer`; an operation is `writer_revoked` | An admin had removed or demoted the device. | 97; 1,466 |
| A precheck or a membership change gives 409; `idempotency_mismatch`; `no_quorum` | Documented refusals | 16,915; 7,213; 112 |
| History is `pruned`; `min_confirmed_length` times out | Documented answers | 8,112; 978 |
| A status sample shows a write unconfirmed for 20 s | It names a cause that matches the faults. | 68,333 |

This run did not cover:

- Upgrading hubs one at a time: all 15 restarted together. The same build passed `kumo check --upgrade-from` with 15 hubs
  on one machine.
- A device that returns on 0.1.0 after the rules upgrade, a hub with a new key, and restored disk images.
- Stolen keys, non-members, waivers, bundles, `trust-disk` and `kumo recover`, which have [other tests](../../docs/testing.md).
- The limit on how far a view trails its node, and whether the ledger's rules are right: the replay runs the production rules.
