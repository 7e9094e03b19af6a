# Coded fan-out and backlog admission

With the truck at a hub, each camp's 2 Mbit/s downlink is the bottleneck. A camp also learns of its own writes' confirmation only after
the whole backlog, because checkpoints form one chain.

## Design

- **One coded stream per hub.** Encoding takes about 6 µs per operation, so a model per camp would cost a hub with 10 camps 14 s.
  Coded checkpoints take 6.0 to 6.3 bytes per operation, and packs 9.6 to 10.8. Decoding costs a relay 0.5 to 0.6 s per merge,
  so the stream runs only while the downlinks lag.
- **Admission at the receiving hub**, not a limit on the leader's proposals. Fresh writes that overtook a held backlog would make every hub reorder it
  at each checkpoint. The held count is the same on all hubs, so several trucks share one window.

## Measurements

`kumo bench merge --confirmers 3 --devices 46 --camps 8 --links field --missed-operations 0 --truck-link kbit=100000,rtt_ms=2`.
Each row is one run on 32 cores at a load average between 70 and 130. **They do not rank the variants reliably.** View threads have low
priority and starved, which inflates the last column.

| Variant | All confirmed, s | At every sampled device, s | Write to confirmed, p50 and p99, s |
| --- | --- | --- | --- |
| Packs, no admission (2 camps) | 3.1 | 11.8 | 3.5, 24.9 |
| Packs, window of 32,768 entries | 10.1 | 12.3 | 2.5, 3.5 |
| Coded, no admission | 2.1 | 9.0 | 3.8, 7.9 |
| Coded, window of 16,384 | 10.1 | 12.2 | 2.9, 8.5 |
| Coded, window of 32,768 (the default) | 9.9 | 13.0 | 4.5, 9.7 |

With 16,384 the traced send queues were always empty, at 27,000 entries per second on a link for 41,000. The default follows from that and
about 0.55 s from admission to sending, not from a measured gain.

**A starved machine does worse with the codec.** In simultaneous runs under the heaviest load, packs arrived after 28 s, and coded
checkpoints after 51 and 60 s. With three trucks at load 150, they arrived 11 s after the last confirmation, and the p99 was 13 s. Neither end
measures its coding time yet.

`CONGESTED_LAG_RATIO` in `checkpoint_supply.rs` and `MAX_UNSENT_ENTRIES` in `admission.rs` turn each mechanism off when they are very large.

### On idle machines

The same command with `--warmup-seconds 8`, on `ec4e393` (`--profile fast`). Each variant ran once on each of three idle 8-core machines, all at the
same time. This decided the default.

| Variant | Every peer merged, s | Write to confirmed, p99, s | CPU per device, s |
| --- | --- | --- | --- |
| 0.1.0 | 11.6, 11.7, 11.7 | 11.1, 11.1, 11.2 | 0.55 to 0.77 |
| Packs | 11.7, 11.9, 12.2 | 10.8, 11.0, 11.2 | 0.67 to 0.83 |
| Packs and admission | 11.8, 12.0, 12.1 | 3.0, 3.0, 3.1 | 0.70 to 0.73 |
| Coded | 8.0, 8.8, 9.1 | 7.1, 7.5, 8.0 | 0.75 to 1.02 |
| Coded and admission | 7.7, 7.8, 8.2 | 3.0, 3.7, 4.2 | 0.76 to 1.14 |

## What failed

The first version coded almost nothing:

- A busy TCP link was never pinged. One that had become slow after it opened kept the round trip and rate of a LAN.
- A subscriber that missed the stream's first message got packs until its end. The stream now restarts for several such subscribers.

Two more ways out of the stream were found by reading: any gap in a subscription asked for whole packs for the rest of the connection,
and a camp with 64 unconfirmed writes got partial packs.
