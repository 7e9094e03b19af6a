# Checking and freezing release 0.3.0

A model ran these checks on one shared 32-core machine, at a load of 30 to 440. [Fuzzing](../testing/fuzzing.md) has its own entry.

## Upgrades

`scripts/check_upgrade.py` upgraded an idle cluster that wrote only receipts. No node had a conflict or a snapshot, so it could not show that those survive.
Its second cluster now has three hubs, a camp and a truck of two devices under load, open conflicts, and a snapshot before and after the raise. The truck stays offline
on the old release until after the raise. One of its devices merges by bundle first, and a wiped device is restored from the old hub's bundle.

| From | Saved writes, each confirmed once | Conflicts corrected | Changed confirmed outcomes |
| --- | ---: | ---: | ---: |
| 25c4fd6 | 144,333 | 149 | 0 |
| 0dcaae3 | 144,319 | 158 | 0 |
| 76cf9550 | 144,201 | 161 | 0 |

That is one run each on f7370e28. About 140,000 of the writes are bulk receipts, which only force the snapshots. The check caught both faults that were
planted in a copy of it: a wiped truck, and a write that no client had recorded.

Two wrong guesses were about the harness:

- A device with no peers is not offline, since hubs that lose their quorum dial it. It also needs another port.
- One idle upgrade did not converge, which looked like a lost backlog. 341 repetitions passed. With kills at random times and starved cores, 14 more of about 950 failed, and
  all had the same state: 20 writes too many for each other old device, each of them once. Old devices that no hub accepts link to each other, so the first to be upgraded carries the
  others' backlogs. The second device now writes after that upgrade, which also makes its bundle the only way for those writes. Two others read the status just before
  it named a device that the fleet page had named, so the check now waits for both.

## The reproductions of 0.2.0's bugs

Models had written 164 cases against earlier releases, which are not in the repository. Unchanged, 139 passed on 0bed1a24. None of the other 25 was a new bug:

| Cases | Cause | Adaptation |
| ---: | --- | --- |
| 14 | `trust-disk` needs `--accept-data-loss` | The flag. A 15th case had passed only because of that refusal, and now has the flag too. |
| 3 | A thin link gathers checkpoints, so 13,500 round trips missed the script's limit of 220 s. So did a loaded machine. | Twice the uplink and the backlog, and 400 s |
| 2 | New stock first repays a shortfall | A delivery that also covers it |
| 1 | Releases do not connect | The old relay is offline, so the case now shows little. |
| 1 | A cluster cannot outgrow its first hub count | A demotion first |
| 1 | A run's signature covers a term id | The forged entry has one. |
| 1 | State expires by periods, not by age, and rows have `counted_at` | Short periods. Four times the history then costs a new device 1.11 times the bytes, against 2.35 within one period. |
| 1 | The disk was five times a snapshot, which rules 5 make smaller than the script's own writes | Rules 4 |
| 1 | A removed writer's `guaranteed` issue is rejected | None. It is a [limit](../../docs/guarantees.md#further-promises). |

With those, 163 pass on f7370e28. Two needed a second run for the harness: another script had taken a port, and a marker directory was on the data's file system.
On 27ebcf71, the 27 cases of consensus, recovery and the network, the three upgrades, and the installation from a package and from a Git URL passed again.

In the first of the three slow cases, the wait for each checkpoint grows with the device's unconfirmed tail: 3 ms at 2,000 entries, and 21 ms at 12,000. Release 0.2.0
was slower there. The likely cause is that each checkpoint displaces the whole tail; that was not profiled.

## Fixtures

| Option | Assessment |
| --- | --- |
| A directory from the release binary | Compaction needs over 8,000 checkpoints, and a log archive over 65,000 process starts. |
| A directory from the simulator | It has no view store, posting index or site index. |
| **The release's code with smaller thresholds** | Chosen. The formats are the same, and two nodes with three bundles take 670 kB. |
| Hashes of the goods model's histories, to pin outcomes | Any change of the model or of its random generator would change them. |
| **A replay of the fixture's history** | Chosen. It has about 2,150 entries, a raise from rules 4 and five period starts. It has no `clock.verify` entry, and only those rare cases that a random workload met. |

The messages were recorded from the simulator's scenarios, one of each variant. Five methods that no scenario calls have none: application queries, missing logs, legacy rows, old members and
`trust-disk`. The bodies of the query for holders are checked only as bytes. The scripts that wrote the fixtures are not in the repository, since nobody may regenerate them.

Comparing each command's help and the OpenAPI document with those of 0.2.0 found two renamed schemas for the changelog. It also found that `kumo cluster power-loss`
aborted in debug builds.
