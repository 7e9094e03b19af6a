# Many sites return at once in release 0.4.0

**Every camp replays the whole fleet's backlog, and the hubs confirm at that pace.** Replay takes 5.6 to 7.7 bytes per
operation, and the resulting rows take 0.9. A 65-line prototype comes within twice the limit at full size on `field`.

No run crashed, lost a write or gave a wrong answer. `bench` runs verify every operation. Runs C, E and F check equal
digests and confirmed log lengths, without a plain replay.

## Method

Times are **measured, one run each** unless two are given, on 9 often saturated cores. Limits are **computed**. To get the
true bytes from few processes, one device stands for up to 15 camps, with that multiple of the upload rate and a true
downlink. That exaggerates its own tail.

The limit is 3 s of round trips, plus the longer of the upload (7 s; 14 s on `bgan`) and one pass of a hub's view thread (2.1 µs
per operation), plus the row stream at 245 kB/s (31 on `bgan`). **After 9.6 million offline operations the row stream measured 8.4 MB, not 5.**

## 1. Every camp has a backlog

| Run | Operations, link | Hubs, s | Camps 50% / 90% / last, s | Limit, s | MB per camp | Fresh write, median / worst, s |
| --- | --- | --- | --- | --- | --- | --- |
| A | 0.64 M, `field` | 19 | 21 / 21 / 21 | 14* | 4.6 | 2.1 / 3.5 (p99) |
| B | 2.56 M | 85 | 86 / 91 / 91 | 20 | 18 | 4.7 / 11 (p99) |
| C | 9.6 M | 242 | 243 / 247 / **305** | 57 | 56 to 70 | 7.7 / **63** |
| D | 0.96 M, `bgan`, 15 hubs | 79 | 215 / 216 / 217 | 55* | 6.6 | 77 / **144** (p99) |
| E | 9.6 M, `bgan` | 1,656 | 1,666 / 1,756 / **1,759** | 294 | 51 | 255 / **515** |
| B | prototype | 25 | 49 / 50 / 50 | 20 | 3.9 | 20 / 44 (p99) |
| C | prototype | 42 | 91 / 96 / **96** | 57 | 10 | 36 / 84 |

\* With an estimated row stream.

Time is linear: fleet backlog × 6 to 7 bytes ÷ downlink rate. In C most uploaded bytes arrived within 20 s, and then waited in the hubs'
admission queues. Downlinks were full throughout, and no camp fast-forwarded. A camp with a true backlog used 81 s of CPU
(46 decoding, 28 in the view) and 160 MiB. Re-execution is minor at that size: 1.03 to 1.14 applies per entry. It was 10 with the artificial tails of E.

Causes:

1. `AdmissionQueue::has_capacity` (`kumo-sync/src/replication/admission.rs`) and `BacklogPacer::take_entry_limit`
   (`kumo-confirm/src/backlog_pacing.rs`) tie confirmation to the median downlink, through `compute_slow_subscriber_lag`. The lag that would
   justify a snapshot therefore never builds up.
2. `Upload::select_offer` (`kumo-sync/src/snapshot/uploads.rs`) offers a streaming camp a snapshot only at a lag of twice the
   *whole* snapshot plus 16 MiB, here 46 to 53 MB. `prefers_rows` is disabled once `is_streaming` is set.
3. On `bgan`, pacing also fails to protect fresh writes. The leader's minimum is 15,000 entries per second, each hub admits a batch every 4 s, and the
   link carries about 5,000. The excess queues ahead of every confirmation (D).
4. C's last camp asked for packs when its decoder lacked CPU (`prefer_packs`). It fell 2 million entries behind, and caught up only after the merge.

## 2. A split without a majority heals

Tails are 4.8, 2.9 and 1.9 million entries. The limit on `field` is 52 s and 7.2 MB.

| Run | Hubs, s | Camps 50% / 90% / last, s | MB per camp | Peak MiB, device / hub |
| --- | --- | --- | --- | --- |
| F: 1/1/1 hubs, `field`; idle cores | 38 | 102 / 139 / **139** | 15 to 30 | 315 / 539 |
| F, busy cores | 50 | 99 / 161 / 161 | 19 to 36 | 282 / 413 |
| F, prototype; idle cores | 24 | 55 / 56 / **56** | 7.5 | 136 / 464 |
| F, prototype; busy cores | 68 | 101 / 132 / 132 | 11 to 20 | 227 / 408 |
| G: 5/5/5, unshaped, limited by CPU | | last 124 | 55 to 65, setup included | 332 / 428 |

**The camps of the heaviest side finish last.** Their 30 to 36 MB stay below the threshold of cause 2, so they replay everything. The
others replay until a snapshot is recommended, and then discard that work. A write made at the heal waits up to 139 s.
Devices exceed the goal of 256 MiB. In G, the lighter sides re-executed their tails 2.1 and 3.0 times, and their devices showed no new confirmation for over 60 s.

## 3. A regional outage, and mixed links

**H:** a third returns with 3.2 million operations, having missed 6.4 million. Camps take 109 / 110 / **112 s** against an
estimated limit of 30 s. Returning camps fast-forward once (3.1 MB), and then replay like the live ones: 22 MB each.
Fresh writes take 2.5 s, and 11 s at p99.

**The median camp of each hub sets the pace, not the slowest.** Ten Starlink camps upload 640,000 operations:

| Other camps | Starlink camps done, s | `bgan` camps done, s | Their fresh writes, p99, s |
| --- | --- | --- | --- |
| I: 3 on `bgan` | 13 | 154 | 141 |
| J: 15 on `bgan` | **74** | 143 | 76 |

The slow camps replay 4.3 MB either way, where the rows take an estimated 0.9.

## The smallest change

The [prototype](collapse-0.4.0.md#prototypes) `rows` adds a bulk merge state. A hub enters it when 262,144 entries await admission, or half as many are
unconfirmed. It then stops pacing, and sends slow camps no checkpoints. Once a snapshot includes the merge, it clears `is_streaming`, so the existing row
stream is used. It also raises `MAX_ROW_STREAM_COUNT` from 8, which is below the 10 camps per hub. No message or format changes.

It reaches 1.7 times the limit in C, 1.1 in F, and 2.5 in B. Neither the test suite, nor H, nor `bgan` was run with it.
The mixed case also needs `prefers_rows` for any lagging, streaming camp.

Risks:

- **Fresh writes wait for the whole merge:** the median rises from 8 to 36 s in C. A hub could send a camp a signed confirmation of its own entries meanwhile.
- A writer that floods could keep the state active, and stop all slow camps. It needs a time limit.
- Hubs decide separately. They should sum the announced backlogs, and compare that with the row stream's size.
- Every camp skips history, and must fetch its own outcomes from a hub.

## Other finds

- **A race loses the row stream**, in three of the four F runs. If a request arrives just before the hub has stored the snapshot,
  `Uploader::handle_row_request` (`kumo-replica/src/snapshots/upload.rs`) sends plain chunks for the whole download: 63 s instead of 32.
- **The backlog stalled for about 220 s in E**, with 2.5 million entries pending and no problem reported. Unproven cause: after `push_message` refuses a batch above 16 MiB, later batches cannot be stored, but each takes a 4 s admission turn. A fleet with 15 hubs would probably stay below that size.
- In E, three camps fast-forwarded repeatedly, up to four times. Two first streams had no base: 5.3 MB instead of 1.8.
- After H, the leader's reconciliation ran for over two more minutes.

## The runs

A, B, D, H, I and J are `kumo bench merge`, with one device per truck. G is `kumo bench heal --batch 10000`. C, E and F wrote their backlogs to a `kumo cluster`.

| Run | Hubs | Camps | Backlogs | Links |
| --- | --- | --- | --- | --- |
| A | 3 | 3 | 10 × 64,000 | `field` |
| B | 3 | 13 | 10 × 256,000 | `field`; uploads at 2,048 kbit/s |
| C | 3 | 18 | 3 × 64,000 and 12 × 784,000 | `field`; uploads at 6,272 kbit/s |
| D | 15 | 35 | 30 × 32,000 | `bgan`; 5 writes per second |
| E | 5 | 13 | 10 × 960,000 | `bgan`; uploads at 3,840 kbit/s |
| H | 3 | 13 | 5 × 640,000, having missed 6.4 million | `field`; uploads at 5,120 kbit/s |
| I, J | 3 | 13, 25 | 10 × 64,000 | `bgan`; the trucks have 40 ms, 100 Mbit/s down, 10 up and 0.5% loss |
