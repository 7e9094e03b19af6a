# Promise check of 0.4.0

The tester is a model that wrote none of kumo's code. It made one large record of the release build of commit 5adaf211 with
[the promise check](../../fault_tests/promise_check/README.md), and did not repeat it.

## Verdict

**The record breaks no safety promise beyond the documented limits and known issues. It fails one timing check, so the checker exits with 1.**

- No confirmed entry, position or outcome was lost or changed. All 123 nodes converged 10.7 s after the faults stopped, with equal digests and lists.
- In 5 of 99,305 samples, a view trailed a held checkpoint by more than G8 allows, by at most 0.23 s. The overloaded machine is the likely cause, but that is inferred.
- The checker as released reported 2 more violations. Both were its own error about one entry.
- 4,717 violations have the label of a documented limit or a known issue.
- The checker detected 68 of 68 faults that were planted in this record, before and after its correction.

## Settings

```sh
python3 run_record.py --hubs 15 --camps 12 --devices 108 --seconds 360 --seed 703 --faults all --write-rate 0.7 --clerk-rate 0.5 \
    --item-count 30 --bulk-rate 400 --backlog 1500 --period-entries 32768 --generation-logs 200 --advance-interval 20
```

The nodes ran on one shared virtual machine with 32 AMD EPYC cores and 125 GiB, over loopback. Each had its own tmpfs, which is the default and which the fault `full` needs.
The 1-minute load average, sampled every 2 s under load, was 12 to 75, with a mean of 46. The hypervisor took 22% of the CPU time.

| Quantity | Count |
| --- | --- |
| Requests, events | 363,141 and 210,320 |
| Confirmed entries | 237,514, with 7 period starts and 5 generations of logs |
| Physical steps, shelves | 19,083 and 720 |
| Process faults, each on 1 to 123 nodes | 76 kills, 60 reboots, 11 pauses, 10 terminations |
| Disk faults | 65 damaged files, 22 full disks, 19 wipes, 9 restores |
| Network faults | 232 changes of the partition, 11 one-way partitions, 10 truck absences |
| Others | 53 bundle transfers, 25 clock shifts, 11 clock advances, 8 replaced devices, 7 waivers, 6 fast-forwards |
| Checks | 6,787,505 of 144 kinds |

## Unlabelled violations

| Count | Check | Cause | Evidence |
| --- | --- | --- | --- |
| 5 | A view trails a held checkpoint by at most 1 s | The machine, inferred | Five devices trailed by 1.28 to 1.79 s, against allowances of 1.27 to 1.56 s. All samples are within 0.9 s, about 5 s after all 123 nodes were killed and restarted at once, while partitions merged. In those 10 s the load average rose from 18 to 47, and the hypervisor took 32%. No run on an idle machine rules out the product. |
| 1 | An acknowledged write is in the final order | The checker, traced | A `conflict.correct` of one part of a delivery was saved as a `batch` that first amends the other part, as the [ledger](../../docs/ledger.md) describes. It is in the order once, under its receipt's id, and is applied. The checker looked for the request's note only on the outer operation. |
| 1 | An entry without a request is automatic | The checker, traced | The same entry. |

## Labelled violations

A label shows that its trigger preceded the violation, not that it caused it. These were not traced singly.

| Count | Label |
| --- | --- |
| 2,049 | A wiped, restored or damaged node first catches up |
| 1,829 | A node that has lost a key saves the request again. No such write counted twice. |
| 295 | A hub that has lost data answers no reads until it has caught up |
| 167 | An issued key has expired |
| 79 | A node does not remember the entries that it lost |
| 74 | Known issue: a removed or demoted device issues its share |
| 66 | A device has pruned the entry, or forgotten its log |
| 65 | A wipe, a restore or damage to both copies destroys a write |
| 37 | A hub still fetches old entries or outcomes |
| 18 | A node shows own writes that wait for lost data |
| 10 | A decision on an outdated entry |
| 10 | Writes that depend on a lost entry need a waiver |
| 7 | A claim fails after a concurrent count has deducted its goods |
| 4 | A device has fast-forwarded past its own write |
| 3 | A hub tells a removed device its outcomes |
| 2 | The view of a node lacks the writer role that it has just regained |
| 2 | Known issue: a reversal merges two periods after an amendment |

## Changes to the check

No limit or label changed.

- The checker recognizes the batch above, but only if all other operations are amendments of `expected` alone. The correction must still match the request's checksum.
- The final reads use a pool of processes, and took 92 s. One list of the 476 conflict groups took 1.5 s.
- On a record that is too small, the self-test names what it lacks and exits with 2. That was the `IndexError` with `--short`.

To save time, a temporary script distributed the checks of tentative tails over processes. Before the correction, the plain checker gave the same totals.

## Smaller records

These ran first, on a busy machine. Those with 5 hubs have 12 devices.

| Seed | Record | Unlabelled violations |
| --- | --- | --- |
| 701 | 5 hubs, all faults, 100 s | None. 68 of 68 planted faults were detected. |
| 702 | `--short` | None |
| 704 | 5 hubs, all faults, upgrade from 0.3.0, 120 s | None |
| 705 | 5 hubs, `--faults rotation`, 150 s | Two, below |

- **No convergence: the recorder, traced.** All digests were equal. The recorder waited for two demoted hubs to vote again, but did not demote the two devices that had
  replaced them, so it got `plan_exceeded`. The checks that need convergence were skipped. This is not fixed.
- **One write took 5.4 s: the product, inferred from its timing and the code.** A rebooted hub that reached no other held its requests until 5 s after its start, when its search for peers ends.
  This reversal then took 0.8 s more. The manual states that search only for a damaged or restored node.

## What is not established

The promises were listed from the manual of 0.3.0. The checker's own ids only group its checks, so this table maps them by meaning.

| Promises | Coverage by the large record |
| --- | --- |
| BR1–BR5, BR7, BR8, G2, G5–G7, G10, G11, G14, G15, G17–G20, G22, L1, H4–H8, H11, H17, H19, H20 | Checked, within the labels above |
| G8 | Failed in 5 samples |
| BR6, BR9–BR11 | Checked at this size only: not 1,200 devices, four days offline, 200,000 pending operations or 50 million entries |
| G1, G3, G4, G9, G13, G16, G24, G28, G29, G31, G36–G39, N4, N15, O11, O14–O16, O20, O22, O23, L2, L4–L9, L11–L14, L16–L19, R1, H10, H12, H13, H16, H18, H23 | Partly: exercised, but only some clauses or their effect on the final state are checked |
| All others, including forks, quotas, access control, chain merges, takeovers, slow links, commands, imports, the console, the library and Android | Not checked |

- A tmpfs loses no unsynced write, so the record says nothing about power losses or slow disks.
- Flagged rows may differ from their shelves: 173 compared rows did. 158 of the 200 final protected rows were flagged or had a conflict, so only 42 were compared.
- Sites with random shipments, including that of the batch above, are compared only between nodes.
- For the last two minutes, the recorder repeated the removal of a device that was already removed, so that replacement did not finish.
- One seed is one sample.
