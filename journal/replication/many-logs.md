# Many logs

Each process start opens a log, so a fleet of 1,200 devices has 500,000 after a year. Four costs grew with that number.
All figures are single runs on a loaded machine. `cargo run -p kumo-microbench --example many_logs` gives those of the table:
the median time to sign, order, propose and confirm one write, the resident memory, and the compressed chain state that a device
fetches with a snapshot after missing 4,800 logs.

| Logs | Time before | After | Memory before | After | Fetched before | After |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 6,000 | 0.50 ms | 0.044 ms | 6 MiB | 7 MiB | 0.49 MB | 0.49 MB |
| 15,000 | 1.45 ms | 0.043 ms | 14 MiB | 11 MiB | 1.14 MB | 0.50 MB |
| 100,000 | 76 ms | 0.063 ms | 73 MiB | 31 MiB | 7.4 MB | 0.58 MB |
| 500,000 | 239 ms | 0.039 ms | 345 MiB | 124 MiB | 37.1 MB | 0.50 MB |

## Slots: the time and the memory

A graph numbered every log that it had ever stored, and a dozen tables and loops were as long as the highest number.

- Renumbering now and then would rebuild the order of the whole tail, and the cost would still grow in between. Not built.
- Reusing a slot as soon as its log is confirmed conflicts with a view that lags, and adds local writes to an older snapshot. Not built.
- **Chosen:** a graph drops a log once it is confirmed and no anchor is left, and the slot is freed with the last snapshot that has it.
  No two live snapshots then disagree about a slot. The first version indexed past the shortened tables; the random histories caught it.

## Snapshot chunks: the fetched bytes

The log table was sorted by id and cut every MiB, so each new log changed every later chunk. Content-defined cuts alone would not
help, since ids are random. Sorting by the last change leaves old logs in unchanged chunks. The pieces still concatenate to
a valid encoding of the state. A 0.1.0 node would build another manifest and report a divergence, so the new split starts with rules version 2.

## Heads

An incarnation listed every unconfirmed earlier one, because only references from the same log covered a head. Now one reference from any
own log covers an own log. That alone leaves two offline devices listing all of each other's logs, so two own logs also cover
another writer's head. One is not enough there: a cloned process could fork that log, and drop the only path.

CPU seconds for each 500 offline starts of a real process, with one write each: 19, 61, 136 and 193 in the 0.1.0 release build;
13, 17, 22 and 26 in a development build now. The write-ahead log fell from 29 MB to 0.67 MB. In 0.1.0, 946 writes still waited 20 s after
reconnecting, with no problem listed on the hub; now all 2,000 are confirmed in 0.4 s.

## The log quota

A stolen key can imitate any chain of restarts, so only amounts can tell it from an honest device. The burst rose from 1,024 to 32,768
logs, about 8 MiB of table. The limit on unconfirmed logs cannot rise that far, since each may be a head of other writers' entries.
With a majority it is only flow control, provided that the oldest logs come first. But a batch lists logs by id, so the quota filled with
logs that waited for refused ones. Logs that continue the held entries are now admitted first, up to 4,096.

## Still linear

[Retired logs](retired-logs.md) later ended this growth on devices, and changed the benchmark.

The table of confirmed logs stays in memory, at up to 250 bytes per log, and a new device downloads it once. A snapshot build
decodes and hashes all of it. Forgetting a log would let a replayed run be ordered twice, so flat memory needs that table on disk.

A table entry has 120 bytes, 96 of them an id, a key, a nonce and a hash; the rest is the slack of B-tree nodes and of the allocator. By arithmetic,
an index in place of the writer's key would save 28 bytes of the 120, and would change every user of `LogState`. Not built.
