# Fault tests on real processes

## Problem

The simulator runs the production protocol, but not its threads, sockets, TLS, LSM tree, HTTP layer or file system calls.
The promises also had to be checked by somebody who wrote none of that code, from what clients send and get back.
`kumo check` does that; [docs/guarantees.md](../docs/guarantees.md) lists its rules and the final counts.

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

The check does not cover stolen keys, the event stream, bundles or `trust-disk`. `order_hash` is compared between nodes,
not recomputed. On several machines, no file was corrupted; locally, no unsynced write is dropped.

## Runs

A local run has every node on one machine, with the seeded schedule. Unless stated, it has 9 devices, a truck of 3 or 4,
and 600 requests per second. All builds used the `fast` profile.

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

The runs on 27 machines used one scripted schedule of about 10 minutes, three times in the long run, with other hubs as the
leader and as the replaced one. Its declared intervals were the scheduled times plus 3 s, compared with the actual ones.
One of its three kills of the leader found no leader, and is not counted.

A seed fixes the draws but not thread timing, so a passing rerun is weak evidence for a fix.

## Bugs found

None lost an acknowledged write or changed a confirmed answer. No limit, timing or workload of the check was changed.

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A wiped hub refilled its history, but still answered 410 `pruned` for it 2 minutes later, and reported no problem. | According to the fix, and not reproduced: it restarted with a damaged snapshot manifest, and the scan for missing outcomes started only if the manifest was readable. | 381fc02, which landed while the run was in progress |
| 2 | A device answered 500 for history and could not supply its camp for more than a minute. | After a segment was truncated, the range to refetch grew by only one checkpoint per attempt. | 709cf95 |
| 3 | A device with a view answered writes with `catching_up` for up to 150 ms. | It had just regained the writer role in its chain, but not yet in its published view. | daad787 answers `not_writer` until then |
| 4 | As in 1, with no damage. | The hub was demoted and promoted while it was cut off, and applied both checkpoints milliseconds apart. It pruned as a device; the scan after the promotion read a view from before the queued prune. | 87aa802 |

The first guess for bug 4 was that the prune waited for a store flush. The record's request times showed the partition,
and that the first `pruned` answer came within a second of the promotion.

## Observations that are not violations

- After a power loss, devices reported a lower confirmed length than before, by up to 62,000 entries in one run: a device
  shows a checkpoint before it has synced it. The prefix is the same once it returns, so P2 holds. The limit is now in
  the guarantees.
- Confirmation sometimes stopped on a side with 8 of 15 hubs until the heal. The check's admin keeps demoting hubs, which
  can leave such a side with 7 of 14. This explanation was not verified from the logs: the check requires progress only
  after the last fault.
- The address file is not synced, and was empty after most power losses. Nodes ignore it and use their peers file.
