# A hub's table of logs

## Problem

A hub must know every log, for receipts, audits and the [lookups of devices](retired-logs.md). It kept them all in memory, at 250 bytes per
process start, and wrote them again at the start of each history segment. A segment is at least four times its state, so the replay at a restart grew too.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| A hub forgets like a device, and answers its own lookups from a file | No new failure. But about ten callers assume that a hub's table is complete, and each would need a second path. A follower would also trust the leader about every retired head. |
| Rows in the view store | The view lags the chain, and is discarded after damage. Ordering would wait for it. |
| A memory-mapped table | A bad sector is a `SIGBUS`, and a flipped bit is a wrong length unless each read has a checksum. |
| One merged file | It is rewritten in every generation. A revocation reads the table of an old checkpoint, so it would need versions. |
| **One immutable file per generation, below the same map** | Chosen. |

## Design

`LogTable` is one map, whose older entries are in [archives](../../docs/formats/storage.md#log-archives). Archiving changes no value, so the safety argument
of retired logs holds as it is. A stored chain state lists its archives, and is therefore exact at every old checkpoint too.

Each new log is a miss in the table, several times per entry until it is confirmed. An index of 6 bytes per log stays in memory, so a miss
reads no file: 4 bytes of the id, and 2 of the writer's key for the logs of one member. That index grows by 11 MB a year.

A read can now fail, and `None` would mean "no confirmed entry", which could order an entry twice.

| On a failed read | Result |
| --- | --- |
| Return an error | More than 100 callers of the table would have to handle it, many in the ordering code. |
| Mark the table incomplete, and return `None` | A caller that had checked `is_log_known` just before would use the wrong answer, and so would a view whose tail has that log. |
| **Read a second copy, and otherwise remove the file and end the process** | Chosen. The next start knows no retired log, which is the state of a wiped hub, and scans its history. |

The copy costs 108 bytes per start, or 0.2 per operation. It was in the same file until [K47](../bugs/0.3.0/K47.md).

## Results

`cargo run --release -p kumo-microbench --example many_logs` opens a hub's storage. The figures before are those that a node with every log had
in [release 0.2.0](retired-logs.md#problem), as a whole process.

| Process starts | Heap; peak, MB | Before: RSS; peak, MiB |
| ---: | ---: | ---: |
| 100,000 | 11.2; 19.1 | 52; 86 |
| 440,000 | 12.7; 20.6 | 168; 277 |
| 1,750,000 | 21.4; 29.3 | 585; 1,070 |

A segment's state has at most two generations, or 8.3 MB. After a year it would have had 190 MB.

Opening 44 archives takes 20 ms. The whole open still takes 0.6 to 1.1 s there, at a load of 100 to 200, against a device's 0.1 s. Decoding the index
as one byte string changed nothing. `strace` showed the time in the replay: that segment has only new logs, and each misses every index.
At the real write rate a segment has about 300 new logs, so one merged index was not built.

The first version scanned a wiped hub's history into one table in memory, and archived that afterwards. The scan now writes an archive after every
65,536 logs. A hub also ends its segment after archiving, or a restart would decode the larger state and archive it again.

## Limits

- The index grows, and each file stays open: 46 a year.
- A start checks in the background that the view has the outcomes of every log, and so reads every archive once.
- A hub that has refetched its history has no chain state within it. Reading one there, as a revocation or a replay of the view does, builds that table in memory.
- A hub that returns after more than a generation reads every archive twice on its core thread.
