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
