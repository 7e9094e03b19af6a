# A codec for steps without mixing

## Problem

[Steps](../merge/steps.md) used the [row codec of snapshots](adaptive-codecs.md), which mixes several predictions for each bit. It took 5.4 µs per row, and
17 to 34 CPU s of a hub's first 40 s [when every camp returned](../merge/where-the-time-goes-0.5.0.md). A relay decoded as slowly.
A camp downloaded 11.3 MB, which takes 45 s of its link. [The format](../../docs/formats/compression.md#changes) describes what replaced that codec.

## Method

The inputs are a hub's differences from `kumo bench return` with 150 camps and 300 devices, in steps of four differences, which is about a million operations.
The run on rich data ended after 7.5 of its 9.6 million operations. The truck's input is one step of 9.36 million missed operations.
A test program gave both codecs the same pieces, and checked every round trip. It computed unique prefixes without the rows that come and go within a step, so real ones
are a few bits longer. Times are thread CPU time, on shared cores at load averages of 130 to 400. `step_sizes` of `kumo-microbench` measures a hub's own files.

## Result

Times are the median and the worst of three alternating runs. Merging the differences adds about 0.4 µs per row on a hub.

| Data | Rows, million | Mixing, MB | New, MB | Mixing, µs per row: encoding | New: encoding | New: decoding |
| --- | --- | --- | --- | --- | --- | --- |
| Standard, seed 2 | 2.51 | 9.42 | 8.23 | 4.2; 4.3 | 0.66; 0.69 | 0.79; 0.82 |
| Rich | 1.53 | 12.69 | 11.88 | 10.6; 10.8 | 2.3; 2.6 | 2.5; 2.8 |
| Field | 0.99 | 5.83 | 5.24 | 7.6; 8.8 | 1.0; 1.1 | 1.2; 1.3 |
| A truck's | 0.99 | 3.82 | 3.83 | 3.1; 3.2 | 0.58; 0.71 | 0.71; 0.85 |

The codec was tuned on seed 1 of all three kinds. Seed 2 gave 8.29 MB before the last change below, which it and the truck's data suggested.
**The aim of 1 µs is missed on rich and field data.** A rich task or JSON record has 5 to 40 tokens, and each takes two to six symbols.

These sizes are cumulative, for seed 1. Its standard run ended after 6.7 million operations.

| Change | Standard, MB | Rich, MB | Field, MB |
| --- | --- | --- | --- |
| Mixing | 6.75 | 12.68 | 5.83 |
| One context per symbol, and weights for suffixes | 6.60 | Not run | Not run |
| Packed integers are divided, and a count's variance corrects the amount | 6.27 | 12.58 | 5.55 |
| Unique prefixes; multiples of 10; later counters follow the events; half the prior | 5.94 | 11.93 | 5.28 |
| Of that, the unique prefixes | 0.30 | 0.64 | 0.13 |
| The high field of a time is coded exactly | Not run | 11.87 | 5.24 |

## Choices

| Option | Result |
| --- | --- |
| Static tables for each piece, with rANS or zstd | Not built. A piece has 4 kB, and a step uses thousands of contexts. Tables for a whole step would delay its first byte until it is merged. |
| Independent pieces, for several threads | Not built. A hub has no idle core during a merge, and a tablet has a fifth of one. Each piece would learn the names again. |
| Counts for 16 symbols, which start from a more general context | Chosen. The coder is 100 lines that serve both directions, so there is no library. |
| Hints from the application | Not needed. The codec detects the packed fields that hints would have named. |
| Ranks of keys in the view | Not built. Both ends would read the whole view for each step, and a hub for each difference. Weights and prefixes need only the neighbors of random keys. |
| A prefix and a hash of the key | Rejected. It needs no neighbor, but costs 32 more bits per row, and can fail. |
| A model that continues in the next step | Not built. It would save an estimated 4% on standard data and 15% on rich data, whose steps each spell the same names and words. But camps with different first steps could never share another, and a restart or a change of hub would lose a partial step. |
| Logs of the chain state by a prefix of their id | Not built. It saves 17 of 58 bytes per changed log, or 0.6% of a return (computed). |

Changing any of nine parameters by a factor of 2 or more moved the size by under 0.5%. The reference's digit after the usual shared prefix, as a context of that prefix, gained 0.06%.

**The link decides the encoding.** A plain step has about three times the bytes. A fifth of a core decodes about 0.7 MB of a modeled step per second, so the two take equally
long at about 2 MiB/s (computed). A slow link with a round trip of 40 ms got plain steps of 4 to 11 MB, because its rate was not known yet. Such a step now continues modeled.

## The floor

All rows of the standard return, as one step, take 5.68 MB. The entropy is computed from the generator's distributions.

| Part | Coded, kB | Entropy, kB |
| --- | --- | --- |
| UUIDs of 133,000 open tasks and handoffs | 1,796 | 1,773 |
| Hashes of 282,000 receipts | 824 | 823 |
| Titles, sites and owners of tasks | 463 | 431 |
| 757,000 stock rows | 1,814 | Not computed. [A truck's](../merge/download-floor.md) were within 17% of theirs. |
| 67,000 conflicts, with their times | 671 | About 70 less: table `T` repeats their keys. |
| Others | 114 | |

Nothing else is derivable. A receipt's key hashes a name that the same step has usually created and deleted, and the receiver lacks the entries.

Shorter steps repeat rows. A stock row changes again when another camp moves goods there, a task outlives a step, and each step sorts its random keys by itself.

| Differences in a step, of 46 | 1 | 2 | 4 | 6 | 9 | 12 | 24 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All steps, MB | 10.80 | 9.41 | 8.23 | 7.67 | 7.28 | 6.93 | 6.24 | 5.68 |

A step with the share `f` of the operations thus takes about 5.68 × `f`^0.835 MB. With 40 kB for its chain state and 232 kB/s on the link, that gives these times of the last byte:

| The hubs have confirmed everything after, s | 20 | 28 | 30 | 33 | 36 | 45 |
| --- | --- | --- | --- | --- | --- | --- |
| The best schedule | 35.1 | 38.2 | 39.3 | 40.8 | 42.5 | 48.6 |
| Each step follows the last at once, from 4 s on | 35.8 | 38.9 | 39.9 | 41.1 | 42.8 | 49.0 |
| From 9 s on, and a fifth of the remaining time apart, as before | 38.5 | 40.4 | 41.1 | 41.7 | 43.6 | 49.5 |

**That is what stands in the way of 40 s.** The hubs must finish within 30 s even if installing the last step took no time, and no schedule gains another second.
Each 1% of the bytes is worth about 0.25 s. The first step now starts at once, and the interval is a tenth of the remaining time.

**A later run on separate machines was slower than that model.** With 1,200 devices, the hubs had merged after 34 s, half of the devices after 47.8 s and the last after 56.8 s. A camp's link was full
from about 4 s on, and carried 10.1 MB, where the model has about 8.5. The inputs here have a quarter as many writers, and so fewer open tasks and logs, and the model omits the first checkpoints
and the bulletins. The difference was not divided among those.

A budget of 5 MB a day still cannot keep a view of field data [two hours old](../merge/budget.md#the-age-of-the-view-at-5-mb-a-day). That needs half the bytes, and the codec gained a tenth.

## What went wrong

- **An overload never ended.** A device reported the least count of its site's overloaded views to every peer that had ever been its supplier. After a change of relay, two devices
  reported that count to each other for ever. Their steps then started there, with no old value for any row: 15.8 MB instead of 1 MB in one return. A truck's step took 4.9 MB
  instead of 4.0 and started just as early, which first looked like a loss of the new codec. Only a peer towards the confirmers now gets the report.
- **The first step of a load started within a long difference.** The first four differences are now a quarter as long. Their gain was not measured by itself.
- **The header's estimate was up to three times off,** and the status showed it as the progress. Each piece now states the share of the differences that the hub has read.

`change_stream` and `steps` were each fuzzed for 15 minutes on a shared core, with 155,000 and 65,000 inputs, and found nothing.

## The promise check

With `--absence-operations 200000`, every device caught up by a step in each of four runs of 60 s. **All four still reported violations,** none of them of a view or a step. The absence
gives the founder 500 client keys, and the next round restores it to its first checkpoint. The option is therefore off by default, and one test runs it with a single hub.

| Further options | Violations |
| --- | --- |
| `--seed 2` | The restored hub saved a `handoff.accept` again. The merge applied it to a later handoff of that name, and flagged the rows. The automatic reversal covers only other movements. Not fixed. |
| None | A retry was applied and then reversed, but the check did not excuse it. Probably just under 256 distinct keys lay between the attempts, where the view counts requests. Not diagnosed. |
| None, beside a benchmark on the same four cores | One request timed out, and one stall had no true cause. |
| `--seed 7301 --backlog 20000 --period-entries 20000`, at a load average of 400 to 680 | 118 entries were applied twice. Their issued keys had expired, which [the guarantees](../../docs/guarantees.md#retries) allow and the check does not. Nine requests were refused for too long after a restart, and one stall had no true cause. |

## Entries keep their codec

The same primitives could code entries several times faster, but were not tried. An upload has 6.1 to 6.3 bytes per operation against a limit of 6.5, and each 1% more lengthens a truck's merge
by 0.25 s. Encoding 240,000 operations takes a relay about 1.2 s, or 6 s of a 25 s upload on a tablet (computed). A faster link [gets packs](codec-fallbacks.md).
