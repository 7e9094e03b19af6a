# An independent check of the promises of 0.3.0

**The tester is a model** that wrote none of the product. It listed the promises from the brief and the manual, recorded clients on real
processes under faults, and checked each record. The recorder and the checker are Python programs outside this repository.

## Verdict

**On the release candidates f7370e28 and 27ebcf71, no promise of the table below was broken beyond the [manual's exceptions](#exceptions-that-the-manual-allows),
except perhaps the bound on a view's lag.** No run lost a confirmed write, applied a write twice or overdrew a protected lot.

- The checker passed f7370e28. **It failed 27ebcf71 on availability:** one device answered 71 requests with `catching_up`, in two waits of about 5 s.
  It had been wiped, and restarted three times before it had the checkpoints of a hub with a quorum. P5 says that a restart repeats that wait.
  The checker took one status with a quorum, less than a second before a reboot, for the end of the catch-up. The tester read this from the record, and did not change the checker afterwards. The [audit](#audit) corrected it, and adds a run on 23ab9293, which failed a check of pruning.
- **The bound of 1 s on a view's lag is not established.** In the two runs, 15 of 311,100 samples showed a lag of 1.3 to 2.7 s, with 900 to 50,000 entries
  to apply. The manual allows 4 times the cost of applying them, which a client cannot see. The checker fails a run only at 5 s.

## The promises

| Promise | Check | A planted fault that it caught |
| --- | --- | --- |
| P1: a saved write appears exactly once | Each 200 is in the final order, with its body and writer. No id repeats, and every entry has a request or is automatic. | A missing, a changed and a repeated entry |
| P2: a confirmed prefix never changes | Each confirmed receipt, row, page and event equals the final order, or a model's replay of it. Each read reports its lengths, which never fall. | A moved receipt, a changed outcome, a wrong row, a missing or falling length |
| P3: causality | An entry follows its heads, and everything that its node had shown to any client. | A head that comes later; a write before one that its node had shown |
| P4: equal views | Equal heads give equal hashes and lists. Tentative orders and outcomes equal the model's. | Unequal hashes, lists and flags; a reversed tail |
| P5: writes need no quorum | Without a majority, writes are tentative and membership changes are refused, within 10 s and for good. | A refused write, a confirmed write, an accepted change, a refused change that applied |
| Convergence | Connected nodes agree while faults last, and all do within 120 s afterwards. No node crashes. | An unequal group, an unequal page of history, a panic |
| Idempotency | A retry returns the first entries. After a wipe, it still counts once. | A retry that saved again; one that applied twice |
| Atomicity | An NDJSON body is whole, and a 4xx saved nothing. | A partial body; a refused write in the order |
| Reservations | No merge rejects a `guaranteed` issue. | A rejected one |
| Escrow | Clerks never take more of a protected lot than arrived, and no merge rejects their issues. | The same clerks' record for an unprotected item |
| Stock | A row equals its shelf, is flagged, or is named by a conflict or an early receipt. Losses equal what shipments lacked. | Rows that are 1 too high |
| Reports | Cards and reports add up to the stock, and are equal on devices and hubs. | A changed column |
| Catch-up | A hub with an old or empty disk answers no read from an older view. | A hub's read of an old view |
| Access | A wrong token gets no data, and a removed device no later checkpoint. | A 200; a later checkpoint |
| Events | Ranges have no gap or overlap, and each reorder is announced. | An overlap; a gap |
| Response time | Requests take less than 5 s, a wait ends within 3 s of its timeout, and a view trails by at most 1 s. | None. These checks failed on the overloaded machine. |

The checker's self-test plants 50 faults in a real record, and requires a further violation for each that no exception explains.
It caught all 50 in the full-size records of 0bed1a24, b25d9962, f7370e28 and 27ebcf71. A small trial had no removal, so one fault could not be planted there.

**Not covered:** power losses that drop unsynced writes, full disks, stolen keys and forks, waivers, upgrades, two confirmed chains, and
retired logs, which need 32,768 process starts. The first has [its own check](power-loss-0.3.0.md).

## Method

Each run has 15 hubs and 108 devices in 12 camps, as 123 processes on one machine, under rules version 5 with periods of 32,768 entries.
Every node has a writer, a reader and a status poller. Clients retry with their own and with issued keys, disconnect early, and send one key twice at once.

The faults overlap:

- Kills, terminations, pauses and reboots of one node, the leader, a camp, many hubs or all nodes, also during a fast-forward
- Partitions into two to four sides, and one-way ones
- Wiped and restored disks, and flipped, zeroed, truncated and deleted files, on at most six hubs at a time
- Wall clocks that are wrong by 3 s to 9,500 years
- A device that is removed and readmitted, another that loses the `writer` role, a demoted hub, and bundles between random nodes
- Two trucks that leave repeatedly, and 36 devices that are away for half of the run and return at once

**Shelves.** The recorder keeps the physical quantity of about 1,850 shelves. Clerks receive, issue, move, ship and count goods. Some
record a movement seconds late, or hours late with `occurred_at`. Some mistype a quantity and amend it, or reverse an entry, and some goods are stolen before a count.
All clocks advance by three hours about every 20 s. Otherwise every count would be within 13 minutes of every movement, and a flag on each row would pass.
The stock is compared after convergence, after every conflict is decided, and after the flagged rows are counted again.

**Escrow.** Clerks who cannot see the shelf drain lots of a protected item, while admins change the sites' owners. Each request is repeated
for an unprotected item, which shows that the faults suffice to overdraw a lot.

## Runs

The load average is that of the machine's 32 cores, which other work shared. Every run has its own seed, and none was repeated.

| Build | Seed | Seconds | Links | Load | Requests | Entries | Period starts | Process faults | Disk faults | Checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0bed1a24 | 11 | 540 | LAN | 130 to 310 | 305,127 | 292,441 | 8 | 218 | 58 | 6.5 million |
| 84953966 | 12 | 540 | LAN | 100 to 230 | 353,688 | 329,748 | 10 | 306 | 68 | 7.6 million |
| b25d9962 | 13 | 420 | Field | 75 to 270 | 251,211 | 221,085 | 6 | 199 | 55 | 5.2 million |
| f7370e28 | 197579 | 540 | LAN | 32 to 125 | 435,279 | 440,496 | 13 | 334 | 80 | 11.3 million |
| 27ebcf71 | 124336 | 540 | LAN | 22 to 125 | 439,328 | 392,746 | 11 | 314 | 112 | 10.2 million |

| Build | Shelves | Flagged | Unequal and marked | Unequal and unmarked | Protected issues | Overdrawn lots, protected and control | Requests above 5 s | Longest view lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0bed1a24 | 1,826 | 272 | 21 | 0 | 105 | 0 and 48 of 69 | **306** | 9.7 s |
| 84953966 | 1,846 | 578 | 49 | 0 | 440 | 0 and 45 of 69 | **74** | 6.8 s |
| b25d9962 | 1,467 | 427 | 49 | 1 | 403 | 0 and 29 of 55 | **82** | 16.4 s |
| f7370e28 | 1,871 | 796 | 80 | 1 | 689 | 0 and 49 of 69 | 0 | 2.7 s |
| 27ebcf71 | 1,907 | 687 | 91 | 1 | 837 | 0 and 43 of 69 | 0 | 2.2 s |

The three unmarked rows are outside the promise's condition. For two, the precheck refused a clerk's amendment with a 409, so the typo stayed. For the third,
the clocks advanced between a movement and its record, which had no `occurred_at`. That is the known issue of late records. Most flagged rows were right.
Several periods pass during one absence here, which flags more rows than a real week would.

## Runs that failed

**The first three runs failed** all three checks of response time. Their limits were not changed. The first run had no convoy and no shares, and the first two no amendments.
Two shorter trials of the recorder, on 0bed1a24, also failed, for causes that are listed below. One start on f7370e28 was stopped within a minute, to leave the machine to other tests.

These were faults of the product, and are fixed:

- A site report was a 500 on a node whose clock was beyond the year 9999.
- The manual promised shares to "up to 64" unlimited writers. With 108, nobody got one, which is why the first run has so few protected issues.
- The manual did not say that a removed writer's decision is no conflict, and flags its rows instead.

These were faults of the recorder or the checker. The tester corrected them itself, and [a second tester reviewed that](#audit).

| Report | Cause |
| --- | --- |
| A demotion was refused. | The request lacked `demote=true`. |
| Entries had no request. | Shares, and the leader's closing of `concurrent_count` conflicts, are automatic. |
| A report differed from the stock, or between nodes. | It omits lines after its end, and `days_of_cover` depends on the time of the request. |
| A device had pruned one of its last 100,000 entries. | The checker counted from its view, which trailed its stored checkpoints. |
| A running node closed a connection, or had lost a pinned view. | It had just restarted. |
| A removed device had later checkpoints. | The recorder had imported a member's bundle there. |
| A removed device had receipts past its confirmed length. | The guarantees say so, under "Access". |
| A node answered `catching_up`. | Its mirror was deleted, or it restarted after a restore, which P5 allows. Or its view did not yet have its `writer` role, so it could not have saved the write. |

## Exceptions that the manual allows

The checker labels these, and does not fail on them. For the last two runs, the tester traced each case of the first five rows to the fault that it names.

| Exception | Source in the [guarantees](../../docs/guarantees.md) | f7370e28 | 27ebcf71 |
| --- | --- | --- | --- |
| Responses for writes that a wipe or a restore destroyed before they were replicated | P1 | 10 of 60,262 | 0 |
| A retry after a wipe or a restore was saved again, and counted once | Idempotency | 21 | 31 |
| Another body under a client's key was accepted after a wipe or a restore | Idempotency | 17 | 36 |
| A read on a wiped or restored node had a shorter confirmed length | P3, Catch-up | 9 | 0 |
| Receipts that were `guaranteed`, for entries that became `writer_revoked` | Reservations | 8 of 7,279 | 2 of 7,842 |
| Protected issues of the removed device were rejected | Escrow | 0 | 2 |
| A removed device's receipts or digests differed | P4, Access | 13 | 21 |
| `catching_up` after a loss of data | P5 | 607 | 562 |

Damage to files destroyed no acknowledged write in either run.

## Audit

**The second tester is also a model.** It wrote none of the product, and none of the checker before this audit.

**The eight corrections.** The manual justifies six in full, and two in part:

- In full: `demote=true` and `view_expired` ([API](../../docs/api.md)), shares ([ledger](../../docs/ledger.md#escrow)) and closed conflicts
  ([reconciliation](../../docs/reconciliation.md#the-result)), pruning ([architecture](../../docs/architecture.md)), and unencrypted bundles and a removed device's receipts ("Access").
  The ledger's list of "three kinds" of automatic entry omits the shares and the closing of conflicts.
- Reports: the end of the period is documented. That `days_of_cover` uses only the elapsed part of the period is not, and the checker now compares that field nowhere.
- `catching_up`: P5 covers damage and restarts. No sentence covers a view that lacks its `writer` role (3 writes on 27ebcf71), where the manual suggests a 403.
  The exception for damage was also too wide, since it lasted for the rest of the run.

**The failure on 27ebcf71 was the checker's.** The last status before the reboot had 7,335 checkpoints stored, but 7,327 applied, so the catch-up had not ended.
The device saw no quorum again until after its last restart. Both waits ended about 5 s after a start, as P5 says. P5 does not say when restarts stop repeating the wait.

The checker now counts applied checkpoints, and holds a repeated wait to P5's 5 s, 60 s and 10 minutes. It excuses no `catching_up` for a loss
once the process has accepted a write, except on a hub's history reads. The first wait after a loss still has no time limit in the checker.
With that, the record of 27ebcf71 passes. No planted fault had used `catching_up`, so the self-test has a 51st that does. It caught all 51 in that record, including the refused write.
Nobody else has reviewed these changes, which preceded the check of the run below.

**The run on 23ab9293 failed one check.** It ran once, with seed 243429, 15 hubs and 108 devices, for 540 s on LAN links. It had 454,747 requests, 432,544 entries,
12 period starts, 308 process faults, 102 disk faults and 10.0 million checks.

- One device answered 9 history reads within its last 100,000 entries with `pruned`. This appears to be a false report. Its log shows that it downloaded a snapshot at 135,090,
  and restarted before it logged "fast-forwarded", the only sign of a fast-forward that this check accepts. The checker was not changed afterwards.
- No confirmed write was lost, none applied twice, and no request took 5 s. No protected lot was overdrawn, against 43 of 69 in the control. Of 1,910 shelves, one was unequal and unmarked, after a late record.
- The longest view lag was 3.0 s, and 14 of 157,346 samples exceeded the allowance, so the bound of 1 s is still not established.
- Exceptions: a restore destroyed the writes of 10 responses, and 69 reads had a shorter confirmed length after a restore or a deleted history file. Other labelled exceptions were not traced.
- The self-test on this record had not finished when this was written.
