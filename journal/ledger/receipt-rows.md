# What a device keeps of each delivery

## Problem

[No codec](../merge/download-floor.md) meets the goals on `bgan` and on rich data. They need about 1.05 and 2.1 MB fewer rows, and receipt rows took 1.1 MB.

A receipt row lets an offline device, and the merge, tell a repeated receipt from one that precedes its dispatch. For names that
clients choose, that is a set membership test. With no false negatives and a false-positive rate of ε, it needs log2(1/ε) bits per delivery.

## Results

These are downloads from `compression rows` at full size, which is deterministic. A megabyte takes 34 s on `bgan`.

| Change, by itself | Standard, MB | Rich, MB | Field, MB | Kept |
| --- | --- | --- | --- | --- |
| Before | 5.171 | 9.385 | 2.056 | |
| [A shortage's bit length](late-records.md) instead of the counting member's hash | -0.089 | -0.012 | +0.020 | Yes |
| No digest of the goods for a complete delivery of a UUID or a code | -0.236 | -0.091 | -0.001 | Yes |
| A code's row is keyed by its serial number | 0 | 0 | 0 | Yes |
| After | 4.846 | 9.282 | 2.076 | |
| Keys of 32 bits (computed) | -0.27 | -0.28 | -0.18 | No |
| No row for an accepted UUID (the table's size) | -0.82 | About -0.3 | 0 | No |

- **Codes.** No generated workload uses them, although the console does. Among 4,000 deliveries from 40 processes, a code's row takes
  0.54 bits, and a UUID's 29.7. Two codes also no longer share a hash, and a repetition at another destination is refused.
- **Shorter keys.** With a million rows, one early receipt in 4,000 would be refused as a repetition, and the goal would still be missed.
- **No row** is [built](../../experiments/no-receipt-rows), and is the only option that reaches the bytes for `bgan`. It passed 12,000 histories of the
  goods model, a third of them with UUIDs, because the repetition is a listed early receipt. But tablet A accepts an offer by name, and offline tablet B
  enters the same delivery from its waybill: the goods then count twice until a clerk reverses one. Released rules refuse that, so it weakens a promise.
- **Detection by the hub** could reverse that second receipt from the posting index, and answer the precheck of a connected device.
  An offline device would still accept it. Not built: it replaces one row by two mechanisms, for names that the manual does not recommend.
- **Rich data** misses its goal with any of these. Without any receipt row it has 8.29 MB, of which 7.3 are open tasks, handoffs and JSON records.

## Wrong guesses

- **The counters of stock rows are overhead.** Without `reports`, a count misses an issue and a receipt that cancel out, and is wrong with no flag.

## Cost

Without the digest, a UUID's early receipt is
refused by a collision about once in a million at the fleet's full load, instead of 128 times less often. 

A second, equal part of a delivery that precedes its dispatch is refused too, and no node can tell it from a repeated entry.
`precheck=false` saved either, but skipped every other check and left both sites flagged until a recount. Accepting it by default would count
each repeated entry twice. The clerk now states `additional`, and the dispatch checks that statement: the flags end if it covers the goods.

## On real processes

The full merge over `bgan` showed no gain. Each run was verified, and they ran in this order:

| Build | Merge, s | All bytes down, MB | Flagged rows | Load average |
| --- | --- | --- | --- | --- |
| After | 157.0 | 4.73 | 11,273 | 118 to 127 |
| Before | 156.4 | 4.74 | 2,984 | 74 to 95 |
| After | 161.4 | 4.83 | 13,639 | 129 to 159 |

At a scale of 0.1 on `field`, the download fell from 0.85 to 0.74 MB. We did not find where the 0.3 MB go at full size. The
[additional flags](late-records.md#the-counting-device) cost some, and a slower setup gives counts more distinct times.
