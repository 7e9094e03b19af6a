# Why the fault tests passed 0.1.0

Reviewers broke the promises of 0.1.0 by hand, after 150,000 simulator seeds and a fault check on 27 machines had passed.
More seeds would have found none of it: the generator could not produce the input, or no checker looked at the result.

## The gaps

The new generator and checkers were first run on the unchanged 0.1.0 product code: 2,583 of 6,000 seeds failed. A run stops at its
first violation, so frequent kinds hide rare ones. The seeds are of that build only, since any change of timing changes a run.

| Fault | Why it was missed | Now | Seed | Failures of the kind |
| --- | --- | --- | --- | ---: |
| A wiped or restored founder resumes its first epoch | Every hub and device was in the genesis record, and only the newest backup was kept. Faults were 4 s apart at most, against timeouts of 5 and 30 s. | Growth from one founder, backups from every epoch, dormant devices, isolation for up to 35 s | 3771; 41 | 46 |
| A leftover marker of an unused key | It was modelled as a deliberate defect, to test the checker. | See below | 799 | included |
| A wiped single hub imports a slow or truncated bundle | No bundles; no disk loss below three hubs | Both, in any epoch | 465 | included |
| The confirmed length falls after a power loss or restart | Exempt in both checkers | Only the loss of durable data resets it. | 5 | 1,097 |
| A write precedes what was shown before a power loss | The checker read only the present view. | It remembers what each node showed. | 1 | 894 |
| A write precedes own writes after damage to the history | Damage to any file excused every unconfirmed write. | Only WAL damage does. Each kind of file is drawn equally often, at its end. | 23 | included |
| A lost end of the WAL is not reported | The loss was excused, and no status was read. | Each start must store a saved write or list a problem. | 93 | 35 |
| Writes wait for a lost dependency | The same | The status must say so, and a waiver must then confirm them. | 80 | 9 |
| A removed device gets a newer snapshot | No check of messages | Every message to a non-member is decoded. | 131 | 54 |
| A refused change adds a reader | Only the request's own entry was searched for; no new confirmer was a non-member. | Each granted role needs a request that was not refused. | 56 | 282 |
| Devices blame the uplink for a missing hub | No status was read. | The named cause must be true of the simulated world. | 54 | 119 |
| A full disk, here or on a relay, is not reported | The same | The same | 52 | 43 |

`kumo check` now also grows from one founder and restores it from the first epoch. On the old election rule, its first run of 20 s
ended with two different confirmed orders.

The simulator runs the replica, not `kumo-node`, the transport, the HTTP API or the real view store. It cannot find file modes,
CSV imports, client limits, displaced links of a clone, or unreclaimed view files, and its runs are too short for costs that grow
with thousands of logs. A revert of a disk together with its marker is not generated. Leftover markers are now discarded in
`kumo-node`, so that fault moved from the simulator to the even seeds of `kumo check`.

## Choices

| Question | Choice |
| --- | --- |
| Longer runs, or faults of several steps? | Sequences, such as "restore, reboot, isolate with the dormant devices, write". A seed has 15,100 events, against 12,300 before. |
| When to check a stall | At the end of the faults, and after convergence. Time advances only while some stall is unexplained, so a correct status costs almost nothing. |
| How to judge a cause | By phrases in the status, against facts of the simulated world. It checks the kind of cause, not the hubs that are named. |
| Who resumes a small epoch? | A simulated operator, only where the design needs one, and only if the status asks. Vouching after any stall would hide liveness bugs. |

## Bugs that the new checks found

| Bug | In the code of 0.1.0 |
| --- | --- |
| With a damaged history, recovery discarded the intact writes of the last sync before a power loss as torn. The first guess, a detached batch dropped by a snapshot, was wrong. | Yes |
| A relay or hub with a full disk advertised a majority, so the devices behind it stalled silently. | Yes |
| The rename of a damaged WAL segment was not synced. After a power loss, a recovered hub counted as having lost its data again. | Yes |
| Checkpoints were appended after a truncated body, inside its stated length, and the next start lost them all. | Yes |
| A full disk at the commit of a snapshot was not reported. | Yes |
| A relay whose chain had passed a member update refused the chunks of every later snapshot. | No |
| Two concurrent confirmer changes merged into a set that neither had requested. | No |
| A write that followed staged writes was missing from its view's heads hash. | No |
| An issue that recorded a shortage was `guaranteed`, and then rejected. | No |
| A lagging admin answered `catching_up`, although it had a view. | No |

## Rare failures in 96,000 seeds

The seeds are of commit 737361a.

| Seeds | Cause | Change |
| --- | --- | --- |
| 101722504, 101733216 | A membership change was answered before the view had it, so the node's next write could precede it. The HTTP API already waited for the view; the library did not. The checker required this order only after damage. | The reply waits for the view, and the checker always requires it. |
| 101692563 | A change that was requested before the first view was visible did not follow the node's staged writes. | It takes their ends as heads. |
| 101821595 | A staged write had seen entries only through an anchor that the disk lost, and a slow clock sorted it before them in its own node's view. | Staged writes sort after every held entry. That also removed the exemption for lost checkpoints. |
| 101781846 | A restored device dropped a hub's report that came before the checkpoints that verify it, and a report is sent once. | The device keeps it until it can verify it. |
| 101683891, 101692893, 101773248 | The checker's own: it required a view without staged writes before it had issued the waiver. | It does so after the waiver. |
| 101732689 | The generator's own: a hub that was wiped while its promotion was unconfirmed counted as recovered, so two of three confirmers lost data. They stopped, and named the remedy. | Such a hub counts as having lost state. |

## Rare failures of commit ba4cf40

No checker or generator changed.

| Seed | Cause | Change | Still open |
| --- | --- | --- | --- |
| 200120578 | A power loss took both records of the last sync. Recovery did not rewrite them, so a truncation before the next sync looked torn. | Recovery writes the synced end. | |
| 200061825 | One WAL loss made the node ignore the detached end of every later own log. After damage to the history, a new write preceded two saved ones. | The flag is cleared when a new own log starts. | |
| 200091216 | Damage in a sealed segment was unread for 39 s, until a restore took the only other hub's copy. | A confirmer reads its history once after each start. | Damage after that pass is found only by a read. |
| 200141093 | Four new confirmers asked each other for checkpoints that only the founder had, with 2 s between attempts. Then it was wiped. | Peers that advertise the range are asked first. | See seed 603200631 below. |

## 205,800 seeds on 627f458

200,200 seeds from 300,000,000 on, and 5,600 fork seeds from 1,300,200,200 on. Earlier sweeps had 127 failures in 96,000 (737361a) and 4 in 45,000 (ba4cf40).
Six failed:

| Seeds | Cause | Change |
| --- | --- | --- |
| 300064041 | A membership change was staged behind truncated history, and only staged operations were found at the start. | A new log's first entry follows such changes. |
| 300010089, 300033748, 300074359, 300104271, 300152718 | The checker took the storage sequence at the end of the step. Traces show that each change was durable when it left. | It takes the sequence of the append. |

## 200,000 seeds on 7206caa

From 400,000,000 on. Four failed, also without those two changes:

| Seed | Report | What the log shows |
| --- | --- | --- |
| 400129792 | A saved write is lost, and no problem is reported | The WAL and the history are truncated at a power loss. The next start reports only the history, and the start after another power loss nothing. |
| 400157360 | CausalOrder | In the view of node 2, which was cloned and starts with damaged history, its own entries 27 and 28 come last, after another writer's entry that had seen them. |
| 400007516 | Diagnosis | A device advises checking the uplink while the hubs have no working majority. |
| 400019255 | Liveness | A hub refuses a waiver, because no entry there waits for the log. |

A review of 7206caa found these by reading, and reproduced none: a new membership change need not follow a staged one (`list_ends`); a forked
dependency of a staged change now ends the tracking of staged operations too; changes behind a lost part of the control log are not tracked; and
`has_staged_writes` is true more often, which widens the simulator's `may_be_lost`. These, and seeds 400157360 and 400019255,
were [fixed afterwards](../replication/causal-order.md).

### The loss and the diagnosis

Both seeds were reproduced first. The fixes change their timing, so `diagnosis.rs` has each input as a scenario.

| Seed | Cause | Change |
| --- | --- | --- |
| 400129792 | No report was lost, as was first assumed. The power loss took the record of the last syncs, so the truncated WAL looked torn, and the report of the history, which lasts for one process, satisfied the checker once. | Lost history after a reboot lists a possible loss until it is acknowledged. See [durability](../storage/durability.md). |
| 400007516 | A rebooted hub withheld its pre-vote during an unfinished import. The other hub was "electing", which it never reported, since most elections are short. | It reports an election after 3 s, and names the rebooted hubs. |

A lagging node named no cause because it did not know that it lagged: a subscriber learned of checkpoints only by receiving them. Its source now sends
the count every 5 s while the link is congested.

### Upgrades

`kumo check --upgrade-from` with the 0.1.0 program passed two runs at `--seconds 50 --rate 150` on a loaded machine: seed 1301 with 5 hubs (21,803 entries,
4,436 under rules version 1) and 1302 with 3 (26,875 and 5,671). Replaying the first record under version 2 throughout gives 3,180 violations.

## 204,000 seeds on 812a083

This is after the [fixes of causal order](../replication/causal-order.md), with the stricter checker: 168,000 ordinary seeds, 18,000 fork seeds, and 18,000 of
a new range, from 10^12 on, in which half of the faults damage a node that has unconfirmed writes.

| Seed | Cause | Change | Still open |
| --- | --- | --- | --- |
| 603200631 | Two hubs that had fast-forwarded became confirmers, and the founder was restored before they had fetched its history. One confirmed checkpoint was lost for good. | A hub fetches the history before it reports that it is ready to confirm. | Once every linked confirmer that advertises it has replied that it cannot read it, the hub is ready without it, or lost history would block every later change. At first a few timeouts sufficed, which a stalled link reached. |

An earlier run of the new range found one fault of the checker (1000000000558): it counted a restored node's staged writes only if the view had all of their log.

## 79,200 seeds on d233e4b, and 106,000 on 0761318

Only 706905705 failed in the first sweep, and only the other three in the second.

| Seed | Cause | Change | Still open |
| --- | --- | --- | --- |
| 706905705 | Two copies of a device displaced each other's uplink, and one got 0.2 s turns for ever. | A displaced clone waits 3 s. | |
| 717507869, 717605157 | With three or four copies, that fixed delay kept two of them dialing at the same time, and the same one was always displaced within 0.1 s. | The delay is 3 to 6 s, from a hash of the process nonce and the link id. | A long turn is probable, not guaranteed, and turns shorten with more copies. |
| 1000717000070 | WAL damage lost the newest `Receivers` record and kept `WrittenChain`. Later writes at the same checkpoint count did not rewrite it. The node then lost 21 checkpoints and was removed, so it uploaded its saved writes to no peer. | Each write checks the record, and rewrites it if it is missing or stale. | A removed node that loses both the record and the checkpoints, with no write in between, still keeps those entries on its disk without uploading them. |

## Exemptions

Removed: kills and power losses in P2 and P3; a restarted device's old view; a retry's view after a crash; a hub's 10 s of grace in
catch-up; `catching_up`, `not_admin` and `not_writer` for an unlimited time after a restart with an intact disk; a clock jump as the
cause of a postponed outcome; staged membership changes, entries that a fork withdrew, and a removed node's damaged history
([how](../replication/causal-order.md)).

| Kept or added | Why |
| --- | --- |
| An own outcome may be postponed until 60 s after a fault of its node. | A snapshot skips outcomes. The 503 is no wrong answer, and the end of the run requires the receipt. |
| A wiped, restored or damaged node may show less than before; a hub only after a reboot. | It has no record of what it showed. |
| A lost write need not be reported if a power loss or further damage also took the record of its sync. | The disk then equals one whose sync never completed. Closing this takes a second sync before each reply. The record is synced within 1 s of an unconfirmed write, and a power loss excuses no older write. |
| After damage or a fork, a node's staged writes in its own tentative view need not follow entries that the view lacks. | They follow every held entry. The confirmed order is checked in full. |
| Until the waiver, such writes may stay in that view, unconfirmed. | Their dependency is lost everywhere. Views and receipts are checked again after each waiver. |

## Review of the changed tests before 0.2.0

A model that wrote none of them read each change to an existing test or checker from 36b7eff to 916082a, and two earlier ones.
[The fault tests' journal](fault-tests.md) has the verdict on eec86e5 and 9d43839. Renames, and tests that were only added, are not listed.

| Change | Verdict |
| --- | --- |
| d83c23c damages one of three confirmers in the storage fuzz target, not one of two | As strict. One of two is beyond the fault model, and convergence still needs no command. |
| da1f2c0 gives the bad-chunk test's resident no history | Stricter. Both nodes must fast-forward, and the resident must commit its repair. |
| A node's own view may have a staged write without its dependencies after a fork | Wider in when it applies, narrower in what it covers: staged entries, not all own ones. The write must still follow all that the view has, and the confirmed order has no allowance. The model takes the staged set and its ranks from the view under test; convergence bounds the set by what storage has staged. |
| Two fork scenarios wait until the write is staged, not until it vanishes | As strict. Only the wait changed. |
| `seen_lengths` is not capped after a fork; staged changes count as shown; a removed, damaged node's writes must be confirmed; `may_be_lost` needs a listed loss | Each is stricter. |
| Convergence counts the staged writes of a log that the view has in part | Slightly weaker: the expected length takes that part from the view. It is bounded by the stored length, and every saved write must still be confirmed. |
| `a_former_confirmer_prunes_only_once_a_majority_has_all_history` | Stricter. It now asserts that the only copy is kept for 30 s while the new confirmers lack it. The first request's refusal is asserted too. |
| The WAL-loss scenario forces a compaction | As strict. It establishes what the test assumed. |
| The restore of three hubs waits for their growth records | As strict: the old case deletes them, and a new case needs them. |
| A correction with a concurrent resolve expects recount flags | Right. The quantities are the same, and new tests show the double count that the flags reveal. |
| `kumo check` replays with the recorded rules version, and asks a 0.1.0 admin for no offline confirmer | As strict for this release's nodes. |
| 7378460 sends the pruning test's large values before the device is cut off | As strict: the assertions and the bytes per round are the same. It no longer replays a large backlog. |
| The model check of two elections across epochs became two bounded ones | **Weaker.** The old search never finished, and neither new one fails without the planned count. Added: the write between the role changes, with only the founder restored to its first state. It finds a conflict without the plan, and none in 17,948,718 states with it. |

Two older rules of the simulator were weaker than the product's promise:

| Rule | Now |
| --- | --- |
| Any listed problem counted as the report of a lost write. | It must be the report of lost writes or, if storage has the write behind lost confirmed entries, the report of that. |
| Any power loss before the damage excused an unreported loss. | Only if each lost write had been saved for less than 1 s of the process's running time, plus two syncs. |

3,000 damage seeds from 1,000,000,700,000 on and 600 others from 7,100,000 on passed. With the product's 1 s changed to an hour, 1,500 damage seeds
passed too, so the random runs do not test that bound. A scenario that aims at it found a fault: `integrity/synced-end` was overwritten
in place right after its own sync, and a power loss that tears that write leaves no record, whatever the age of the lost write.
The record now has two slots, and `own_writes.rs` has the scenario.

A third restriction, to damage in the WAL, failed on seed 1000000700039 and was withdrawn. Power failed 0.2 s after a write, and a bit of the history
was flipped. The start took that for a torn sync, and dropped the write with no report, although the WAL was intact. Keeping such a write as a
staged one would close this, and is not built. The guarantees had said that damage to the history is always reported, and were corrected.

| Fault found by reading | Why no test had found it |
| --- | --- |
| A failed spill job repeated its finished commits. If it failed again, the store had an earlier commit's list of segments over a later commit's rows, and a restart would execute entries twice. | It takes two failures at different writes, and then a restart. |
| After a kill within 1 s of a write, nothing synced the record of its sync until the next write. | The exemption above |
| A growth record counted as absent once its inode had changed, as after `chown`. | No test touched the file. |

The ledger's tests now compare each stock card, resumed after up to 16 prefixes, with the card of the whole history. One run with every prefix found no difference.

## 204,300 seeds on 20c544c

172,300 ordinary, 16,000 fork and 16,000 damage seeds. Two fail, and are **not fixed**:

| Seed | Report | What the log shows |
| --- | --- | --- |
| 722803784 | A saved write is lost, and no problem is reported | A power loss 1 ms after the write, a truncated WAL, and a crash in the first write of the next start. The start after that reports nothing. |
| 731060033 | Liveness | Two copies of a device fork one log. The copy with the losing branch has the proof, but the hub reports only missing entries and asks for a waiver, so its two later writes stay unconfirmed. |

One of four local runs of `kumo check` on that build (seed 83704, an upgrade) reported a P5 violation, which is also **not fixed**: a history read got 503 for a
segment that had been truncated 41 s earlier, and the node had logged that it could not use refetched checkpoints. No answer was wrong.
