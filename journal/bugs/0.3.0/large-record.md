# A record of 15 hubs and 108 devices on 350da0ff

**The tester is a model** that wrote none of the product. It ran [the promise check](../../../fault_tests/promise_check/README.md),
and corrected the checker itself. Nobody has reviewed those corrections yet.

## Verdict

**No run lost or changed a confirmed write, split the order, or overdrew a protected lot. The large record still fails the checker:**
it shows one new bug, and breaks the limits on time. A second bug showed in smaller records. The checker caught all 68 planted faults in the large record.

- **scale1.** A `duplicate` receipt becomes `writer_revoked` if its device is demoted before the merge, although the write is applied.
  `fault_tests/retries/duplicate_becomes_writer_revoked.py` shows it, also on release 0.3.0.
- **scale2.** A device that had fast-forwarded previewed a group's correction differently from 21 other nodes with the same digest: a loss of 36
  and 6 units in transit, instead of 34 and none. It did so again from its saved directory. The likely cause is that `list_missed_entries` ignores pruned history.
  It has no script, and no control.
- **Response times and the bound on a view's lag are not established.** The load average of the shared 32 cores was 40 to 450.

## The large record

It ran once: `--hubs 15 --camps 12 --devices 108 --seconds 360 --seed 501 --write-rate 0.7 --clerk-rate 0.5 --item-count 30 --bulk-rate 400
--backlog 1500 --period-entries 32768 --generation-logs 200 --advance-interval 20`, with all faults, on a release build.

| Requests | Entries | Periods started | Process faults | Wipes, restores, damage, full disks | Partitions | Checks | Convergence |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 266,825 | 204,267 | 5 | 125 | 19, 4, 43, 13 | 190 | 4.4 million | 15 s |

Clerks overdrew none of 93 protected lots, and 30 of 37 unprotected ones. Every compared row that differed from its shelf was flagged.
Losses of disks destroyed the unreplicated writes of 61 of 30,740 responses, as P1 allows.

| Violations without a label | Count | Cause |
| --- | --- | --- |
| A final list differs | 1 of 2,606 | scale2 |
| A view trails by more than 1 s, at most 41 s | 3,881 of 71,941 | Probably load. No quiet run has confirmed that. |
| A request takes 5 s, at most 36 s, or a wait ends late | 97 | The same |
| `catching_up` on three damaged devices, for at most 2.2 s past the allowance | 49 | The checker took a late answer of the stopped process for the end of the catch-up. |
| A connection closed 3 to 5 s after its node's restart | 2 | Not traced |

**The final reads were shortened.** Listing the conflict groups took 14 s of CPU on a device, for one group of 1,954 conflicts, because the preview
decodes a checkpoint for each conflict. The first pass took 25 minutes, and the recorder discarded it and began another, probably after a timeout.
The tester then removed that list from the running recorder, so it was compared on 22 nodes. All other lists were compared on all 123.

## Smaller records

| Runs | Hubs, devices, seconds | Count | Failed before the corrections |
| --- | --- | --- | --- |
| `--short`, which CI runs with seed 1 | 3, 6, 30 | 24, and 8 on a debug build of fb0ab502 | 0 |
| `--short --faults=short-loss`, an extended case | 3, 6, 30 | 10 | 0 |
| `--short`, seeds 31 to 42 | 3, 6, 30 | 12 | 1 |
| Longer, three of them with wipes | 3, 6, 120 | 5 | 3 |
| All faults | 5, 12, 150 | 1 | 1 |
| An upgrade from 0.3.0, with wipes | 3 or 5, 6 or 12, 100 to 150 | 5 | 4 |

None checks timing. Each failure was traced, and its record passes now, except two whose recorder was at fault. Those were run again.

| Report | Cause |
| --- | --- |
| A write that passed the precheck was rejected on its node. | scale1, twice. Once the checker missed a placeholder whose reason was `writer_revoked`. |
| The final site limits differ. | Model: a key's limit replaces that of its name. CI's run could have hit this. |
| A protected issue was rejected. | Model: a concurrent count made the owner's reversal skip the row, which was flagged. CI's run could have hit this too. |
| Writes that a waiver keeps are missing. | Checker: their offline writer was wiped afterwards. |
| A write with an issued key counted twice. | Its first attempt was merged two periods after the key's, and the rows were flagged. The guarantees allow that for a forgotten key, but also promise a reversal, which did not happen. |
| A row that is never counted differs. | Checker: under rules 5 an outdated decision posts nothing, and flags the row. |
| Equal lengths have different rows. | Checker: release 0.3.0 words one recount reason differently. |
| A node does not start. | Recorder: it gave a node of 0.3.0 a new identity file. |

## Narrowed excuses

Each of 534 applied protected issues of one record was given a false reason in turn.

| Label | It now needs | Excused before | Excused now |
| --- | --- | --- | --- |
| `LOST_SITE` | An unseen limit that removes the site, the flag, and for a guaranteed issue an unseen release or a loss of data | 534 | 0 |
| `COUNTED_CLAIM` | Another member's unseen count that reduced the row or preceded the writer's reversal, and the flag | 45 | 44 |

`COUNTED_CLAIM` stays broad, since it does not compare quantities.

## Later corrections

Another model made these. The record itself was no longer available. `test_record_labels.py` has a planted fault for each of the first two.

| Failure | At fault | Evidence | Change |
| --- | --- | --- | --- |
| 49 `catching_up` | The checker | It ended a catch-up at any write that was answered 0.5 s after the fault began, also by the process that was being stopped. A constructed record gives the same alarm. | The write must have been sent after the loss. |
| 2 closed connections | The recorder, by inference | A node closes no connection within 20 s unless 2,048 newer ones open. The recorder reused a connection to the stopped process if its event loop had not yet read the end of the stream, as a test shows. | It asks the kernel before it reuses a connection. The check is unchanged. |
| A final list | The product | [scale2](scale2.md) | Fixed. A preview also no longer reads the entry of each conflict. |

A record of 5 hubs and 24 devices for 200 s, with all faults, then had equal final lists on all nodes, five or more of which had fast-forwarded. At a load of over 100, it broke the limits on time
549 times. Its only other violation was one `catching_up` on a readmitted device, 40 ms before that accepted a write. The node had stored its role, and its view lacked it.
The product does that on purpose, since `not_writer` would be wrong, and `kumo check` allows it. The manual now states it, and the checker has the label `PENDING_GRANT`, with planted faults.
