# Hard cases of release 0.4.0

Ranked by harm. Figures are measured on real processes, **one run each** unless stated, on 6 shared cores. Floors are computed.
2G is 50 kbit/s up and 250 down. No run crashed, lost a write or showed an unflagged wrong balance.
Each "Fix" is a proposal.

## 1. A recall or a confirmation waits behind all earlier data

|The camp is on `bgan`, and lacks|Recall visible after|Floor|
|---|---|---|
|Nothing (control)|0.8 s||
|Another truck's 240,000 operations|42 s; **1,144 s** at 10 kbit/s|1 s|
|200 photographs of 60 KiB|**308 s**|1 s|
|Four days: 8.8 million operations, 7.7 MB|**254 s**|5 s|
|The same, online for 60 s in 120|509 s|5 s|
|The same, online for 10 s in 60, 20 in 60, or 30 in 120|**not within 900 s**; computed for 10 s: 40 minutes|5 s|

Meanwhile the returning device reports `ready`, and accepts issues of the recalled lot. Its own write is confirmed at the hub
after 3.4 s, but it learns that only at the end. The floor is those 3.4 s plus one site's rows: 7.7 MB / 150 = 51 kB.

**Cause.** `send_checkpoints` (`kumo-replica/src/replication/checkpoint_supply.rs`) sends one ordered stream. `Downloader::advance`
(`snapshots/download.rs`) commits a snapshot only when no chunk is missing.

**Fix.** Send a signed summary first: holds, the outcomes of the camp's writes, and its site's rows. The precheck consults it, and
reads report its confirmed length. Store large values by hash, and fetch them last.

## 2. A protected delivery blocks the last camp for 26 minutes

150 sites of 8 devices receive 20 protected items in 2 lots, on `field`. That takes **48,000 automatic entries**. The first site
can issue after 2 s, and the last after **1,574 s**. A second run was unfinished at 1,500 s. Until then, issues get `not_owner`.
With 2 sites, it takes 1 s. The hub used 19 s of CPU in total, so the floor is below 20 s.

**Cause.** `plan_shares` (`kumo-ledger/src/escrow.rs`) plans every site in name order, and keeps 1,000 operations.
`save_automatic_writes` (`kumo-node/src/automatic_writes.rs`) then sleeps 200 times the planning time, about 33 s, although work remains.

**Fix.** Plan again at once after a truncation, from a cursor, and serve refused rows first. Later, write one division entry per row.
A per-site `escrow_owner` should avoid this (untested).

## 3. A parked truck delays the camp's claim, and a later claim wins

The truck has 240,000 operations. The camp claims the last insulin, and another camp claims it 15 s later.

|Writer, on 2G|Confirmed after|Outcome|
|---|---|---|
|No backlog (control)|0.8 s|applied; the other camp is refused|
|A camp device that lacks the backlog|19 s|rejected|
|The camp's relay, or a truck device|**204 s**|rejected|
|Every device, if the uplink was down for 20 s at the arrival|**206 s**|rejected|

Both camps see `applied` meanwhile, so both hand it out. The floor is the control. In the benchmark, the camp's p50 and p99 are
3 and 23 s on `field`, 23 and 47 s on `bgan`, and **121 and 241 s** on 2G.

```sh
kumo bench merge --confirmers 3 --devices 7 --camps 1 --truck-devices 4 --backlog 60000 --missed-operations 0 --items 200 \
    --warmup-seconds 15 --write-rate 2 --truck-in-camp --links field --uplink up_kbit=50,down_kbit=250
```

**Causes.**

- The relay applies what it forwards, so `compute_write_heads` (`local_log/writer.rs`) makes its writes depend on the backlog.
- `Peers::shares_entries_with` (`kumo-sync/src/replication/peers.rs`) copies the backlog to every device while there is no quorum.
  In an instrumented 2G run, a change of relay did that with no outage.
- Independent writes queue behind `MAX_QUEUED_CODED_BYTES` plus a batch (`entries/sending.rs`).

**Fix.** Forward another site's backlog without applying it, and share it only after a longer outage. Send fresh writes on the control stream.
A truck's own write must follow its log, so send an advisory claim ahead, which other camps' prechecks see.

## 4. Stall: short windows on a thin link upload nothing

|The truck's link|Result|Floor|
|---|---|---|
|10 kbit/s, steady (control)|10,000 operations in 106 and 148 s|49 s|
|10 kbit/s, 30 s in 90|**0 of 10,000** in 8 to 11 windows (3 runs; 15 and 3 hubs); 963 with one hub|2 windows|
|20 kbit/s, 20 s in 60|4,937 of 10,000 in 12 windows|2 windows|
|2G, 10% loss, 10 s in 60|20,000 in **14 windows**, of which 7 confirmed nothing; 12 with one hub|3 windows|

The floor is 6.1 bytes per operation. On 2G, 14% of the windows' capacity was useful.

**Cause.** A batch counts only when it is whole, and its size ignores the rate: `UplinkBatchSize` (`entries/sending.rs`),
`EARLY_CODED_BATCH_BYTES` (`entries/early_upload.rs`). An instrumented run queued 45 kB for a window of 37 kB, and each link starts a new coded stream.
`list_purposes` (`topology/search.rs`) dials other hubs when the uplink is overdue: one run established 29 uplinks in 8 windows, from all four devices.

**Fix.** Size batches to about 2 s of the measured rate, and resume the stream across links. Keep one relay and hub, and count queueing in the overdue time.

## 5. A site uses one uplink, whatever its rate

|Uplinks in kbit/s, the relay's first|240,000 operations|Floor|
|---|---|---|
|512 and 512|23.5 s; the second carried 70 bytes|12 s|
|512 and 10,000|23.5 and 23.7 s|1.4 s|
|50 and 10,000|**218 s**; in two other runs the relay changed, and it took 5 and 6 s|1.4 s|

The 1.4 s are measured with the fast device as the relay. These links have no delay.

**Cause.** `Route::rank_for` (`topology/route.rs`) ranks by path and key, never by rate.

**Fix.** Announce each uplink's rate, and rank by it. Then divide logs and snapshot chunks among the uplinks.

## 6. Two period starts in an absence cause false conflicts

That happens after 7 to 14 days at full load; these runs shorten the periods. Two devices count the same loss, and the absent one then issues.
**300 of 300** valid issues stay open conflicts, against 0. Correcting one flags its row. In the benchmark, 11% of the backlog
is rejected against 4%, and 3,803 rows need a recount against 638.

```sh
kumo bench merge --confirmers 1 --devices 4 --camps 1 --truck-devices 3 --backlog 28000 --items 200 \
    --missed-operations 800000 --links field --write-rate 2 --period-entries 400000    # control: omit the last option
```

**Cause.** `count_stock` (`kumo-ledger/src/rules/count.rs`) applies an outdated count that missed another, so the loss is subtracted twice.

**Fix.** In the next rules, leave such a count to the reconciler.

## Handled well

|Case|Result|
|---|---|
|10% loss, `--packets`|28.9 s; the link alone takes 22.5|
|Windows of 10 s on `field`|72,000 to 82,000 operations each, of a possible 105,000|
|Fast-forward in windows, with 2,000 fleet writes per second|Finished for all 3 devices|
|2.4 million operations|210 s; the link takes 201. A truck device's RSS reaches 340 MiB.|
|10 million rows|24.8 s|
|20% counts, on 450 or 900,000 rows|Final about 17 s after the merge|
|A group of 90,000 conflicts|Listed in 3 s, corrected in 4.5 s|
|Leader, truck's hub and a relay lost together|Merge 27 s against 23; writes wait at most 4.6 s|
|Syncs of 2 s on two hubs or two relays|No effect|

With syncs of 0.5 s on **all** hubs, confirmation takes 3.8 s. With 2 s and a lost leader, it takes up to 55 s. That cause is not traced.
