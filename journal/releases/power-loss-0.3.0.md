# Real power losses with the formats of 0.3.0

## Question

Does a power loss that drops unsynced writes lose a saved write, or change a confirmed outcome, with the mirror, the storage nonce,
the compressed view store, the posting index and compacted history?

One machine cannot answer that. `kumo check` keeps the page cache through its reboots, and the simulator's disk is our own model of a
file system. The smallest cluster that can has three hubs, two camps and the checker, each on its own machine.

## Method

Each machine ran `kumo cluster host --period-entries 200000`, with one hub or three devices. A sixth ran
`kumo check --seconds 560 --rate 1000 --backlog 10000`. A seeded schedule cut the power 27 times, for 3 or 12 s, and removed the boot markers.
Each machine declared its own outages, from a heartbeat file's last time until its restart.

| Lost power | Times |
| --- | ---: |
| One hub | 4 |
| One camp | 14 |
| All hubs | 6 |
| Everything | 3 |

## Result

One run of a release build of ae8b58c9 had no violation in 592,530 requests and 546,147 entries, and no write was exempted as lost. It crossed
two period starts. Each hub compacted nine segments, and every device pruned its history.

It did not cover retired logs, a migration, a snapshot download, or torn sectors. Nothing aimed a power loss at a compaction, and the check reads
no stock card, so the posting index was only reopened.

## The release candidate

The mirror's records, retired logs and the group commit have changed since, and the simulator found an overlap of two syncs. So the same question is
open for f7370e28, on the same six machines. This schedule adds long outages of a camp, each followed by a cut during its catch-up.

One run had no violation in 538,707 requests and 501,072 entries, and no write was exempted as lost. It crossed two period starts.

| Lost power | Times |
| --- | ---: |
| One hub | 4 |
| One camp, once for 122 s and then twice in its first seconds | 11 |
| Both camps | 6 |
| All hubs | 5 |
| Everything | 2 |

A node's log is replaced at each start, so the record does not show whether a cut hit a snapshot download. Retired logs and migrations were not covered;
only the simulator and `scripts/check_upgrade.py` interrupt those.
