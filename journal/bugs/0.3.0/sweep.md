# The simulator's sweeps with stricter checks

About 38,600 fresh seeds ran on seven builds, against a goal of 100,000, on a machine that was shared with other work. A model traced every kind of failure.

| Build | Seeds | Failed |
| --- | ---: | --- |
| 55247d0b | 3,600 | 10: [sweep1](sweep1.md). Four were traced, and the others have the same message. |
| That fix, and the checks T2, T8, T9, T10 and T19 | 6,000 | 2000510000469 |
| The first `--late-retries` and `--aged` | 3,200 | 17: [sweep2](sweep2.md). Two were traced, and all pass with its fix. |
| That fix | 5,800 | 2000530000239, 2000530000670 |
| 5d7c3dda | 11,500 | 2000541000026, aged |
| 3dad9b77 | 5,000 | None |
| 71c4e1b6 | 3,500 | 2000560001215, 2000560001432 |

All of these seeds but the first need `--late-retries`.

| Seed | Cause | Change |
| --- | --- | --- |
| 2000510000469, 2000541000026 | The checker's: a writer and its neighbours hold placeholders while a hub has staged the originals. | It tolerates exactly those until the next waiver. |
| 2000530000239 | The operator's: it waived a log while a hub counted as its holder for one scan. | It waits until the status offers a removed writer's waiver. |
| 2000530000670 | The fix of sweep2 refused a retry on a hub that already knew all logs. | It refuses only while logs are unknown. |
| 2000560001432 | That fix saved a confirmed write again on a hub that had lost an archive of retired logs. | It also refuses until the hub has scanned its history. |
| 2000560001215 | A write reserved space in the mirror, and a nested write used it first. The count of spare bytes underflowed. | The reservation is held during the write. |

The last two have only their seeds as tests, which reach the cases only with the present timing.

The scripted tests that replace T22, and that of K91's early final receipt, each fail with their fix removed.

## After the fixes for an aged fleet

Another 10,920 fresh seeds ran on six builds, in eight combinations of modes and all four ranges of seeds. Four failed, and the last build ran 2,100 with no failure.

| Seed | Cause | Change |
| --- | --- | --- |
| 710021017 | A running reload of keys ignored own logs that arrived later. | [sweep3](sweep3.md) |
| 1000740004048, `--periods --aged` | The new status of [K60](K60.md) replaced that of own entries behind a damaged one, if their log was unknown too. | It applies only to other writers' entries without a gap. |
| 2000740003025, `--no-plan` | The checker's: a write followed its node's staged membership change, which a view omits. That change was confirmed, and not yet acknowledged. | It also recognizes the node's confirmed changes. |
| 750004014, `--periods --aged` | [K47](K47.md): an archive was truncated under a running hub. | None. |

## After the later changes to the core

Another 23,080 fresh seeds ran in 13 combinations of modes and all four ranges: 14,060 on af6ee924, 7,180 on f577e4b3, and 1,840 on the latter
with the two changes below. Twelve failed. "Before" is the same seed on f08ab6ee, whose timing can differ.

| Seed | Cause | Before | Change |
| --- | --- | --- | --- |
| 1000830022597, `--custom-application --late-retries` | No bundle was truncated. A hub that had lost data took a linked non-member with as many checkpoints for an importer (d84430d1), and all hubs stayed `recovering`. | Passes | The third fix of [storage6](storage6.md). |
| 1830013996, `--periods --late-retries --aged`; 1000830015185, `--periods --aged` | A relay refuses the runs of an unknown retired log, and its requests back off to 30 s. The hub's answer does not reset that delay. The writer's status names no cause meanwhile. Inferred from the traces of requests. | Fails; passes | A lookup or a scan that makes logs known resets the delay. `a_relay_requests_a_refused_entry_as_soon_as_a_hub_has_looked_up_its_log` failed first. |
| 2000830002014, `--no-plan --late-retries`; 2000830002966, `--periods --aged`; 2000830021654, `--periods` | By their logs, [K24](K24.md). | Pass; the last was not run | None. |
| 1830011874, `--aged` | The operator's: hubs waited for a device's truncated bundle, and it ignored their advice. | Fails | It runs `acknowledge-loss` on the hub. |
| 1830016933, 1000830016228, 2000830017556, 1000830019368 | The simulator's: it reads an archive on a disk that has crashed, outside the node's events. The first fix of [K47](K47.md) had dropped a read that cached the block. | Not run | That read is back. |
| 830018838, `--periods --aged` | The simulator's: the same, while it reads a status. It also fails on af6ee924. | Not run | Such a node has no status. |

## Before release 0.4.0

Another 15,600 fresh seeds ran in 13 combinations of modes and all four ranges. Three failed, each also on dbf69b5f. The later changes to unfinished imports had no sweep.

| Build | Seeds | Failed | Cause | Change |
| --- | ---: | --- | --- | --- |
| d5e3f85f | 7,400 | 940005668, `--late-retries` | The operator's: it ignored the hubs' advice about a truncated bundle, because the importer was a hub without a vote. | It follows that advice. |
| 81932c92 | 1,000 | None | | |
| 0673399e | 2,900 | 2000940009178 | The checker's: a damaged node staged its own write, whose dependency was confirmed in a retired log that it had yet to look up. | It accepts exactly that. |
| | | 1000940008975, `--custom-application --aged` | **Open:** [sweep4](sweep4.md). | None. |
| 6626a24b | 4,300 | None | | |
| bcf0279b | 2,000, in seven modes | None | | |
