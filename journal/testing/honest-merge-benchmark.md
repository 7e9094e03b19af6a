# The merge benchmark as users write

## Problem

The benchmark wrote without idempotency keys or counts, within one period, and over links without loss. It therefore hid
that rules 4 would take an estimated 14 minutes for console writes. Its setup took 6 minutes.

## Decisions

All times are single runs of 41 processes on 32 cores that other work kept at a load of 45 to 80.

| Who writes the 9.36 million missed operations | Setup |
| --- | --- |
| Eight devices at once, on the same rows | Not run. They write days of work in minutes, so most counts would be concurrent with a movement, unlike in the field. |
| One after another | 382 s and 396 s |
| At once, on disjoint items (chosen) | 155 s |

One device saved 37,000 operations a second. A bulk request is serial: its core thread took 9 µs per operation, and its
HTTP and view threads about 3.5 µs each. These builds also had a bug that slowed long HTTP uploads. The shards have equal
probability, so the fleet's distribution of items is unchanged. A workload directory has one shard.

- **Time.** The fleet's clocks advance with its operations, and the truck signs each device's real clock evidence. Otherwise
  count times would compress too well, and no reconcile could clear a flag. A device that started late sampled a hub
  before it was advanced, and the setup of an aged database waited for its next sample for ever. A clock step now discards that sample.
- **Periods.** The period length follows from the workload's size, so one period starts during the absence at any age.
- **Tablets.** Control groups need privileges, and a limit on the address space counts the allocator's reservations. The benchmark
  instead suspends a device that has used its CPU share, and fails above the memory limit.
- **Verification.** One model serves the benchmarks and `kumo check`. It derives members and period starts itself, and accepts
  three kinds of entries that no client sent: clock evidence, and a hub's reconciles and corrections of counts. It replays a
  reconcile, but does not recompute its figures. Its first use in `kumo check` reported 422 violations, 421 of the kind
  that results from counting the empty order as a checkpoint.

## Results

Two verified runs with the earlier codecs and the serial setup took 37.4 and 42.9 s, against a goal of 27 s. The camps had
merged after 31 s. The truck uploaded 6.7 to 6.8 bytes per operation on the wire and downloaded 5.0 MB. A truck device had up
to 163 MiB, wrote 50 MB and used 3.6 to 4.4 s of CPU. A run with [the fitted codecs](../ledger/rules-5-bytes.md) took 27.9 s, but
was stopped before its verification. The codecs explain about 0.5 s of that difference; the cause of the rest is not
established. In that run the relay's decoder waited for a core two to three times as long as it ran.

The leader reconciled 29,700 rows in four plans, the last about a minute after the merge, and 1,370 rows stayed flagged.
`merge_seconds` does not include that.

Eight devices that do the work of 1,170 leave fewer tasks and handoffs open, so their snapshot has 6.2 MB instead of 7.6.
Rich data, in which a device has its own few sites, interleaves one stream per simulated device.
