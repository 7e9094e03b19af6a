# The return of ten times the fleet

**Problem.** No run had 12,000 logs with backlogs, or 100 returning camps on one hub. The goal is 1,500 camps and 42 million operations within 1.5 times the limit.

## The benchmark

| Option | Verdict |
| --- | --- |
| A machine for each camp, shaped by the real network | 1,500 machines are not available. Camps that share a machine reach each other during the outage, and share its rate. |
| A process for each of 12,000 devices | About 1 TB of memory. |
| **One process for each camp, behind an emulated link in its host** | Chosen. The other seven members have a key and a signed log, but no process. |
| The benchmark signs all backlogs | About 2,000 CPU seconds on one machine, and 5 GB to send. |
| **Each host signs its own** | Chosen. It needs the departure's rows, which the benchmark sends compressed. Reading them as history would take 600 MB per host. |

A host lists the camps of the other hosts at addresses that refuse connections. A camp selects its hub by its rank among the listed sites, so with only its host's 12 camps, three hubs would get none.

## The first push

One run of e1c5b6a3 on 32 cores, beside other builds: 15 hubs, 300 camps, 12,000 logs and 3 million operations on `field`.

| Measure | Result |
| --- | --- |
| Enrolling 12,000 members, s | 26 |
| Confirmed after 150 s | **12%** |
| Longest time without a checkpoint, s | 69 |
| The median hub without a quorum, s | 99 |
| Leader changes; anchors | 5; 141 |
| A hub's CPU time, s: core thread; bulk; network; view | 78; 17; 16; 4 |
| A hub, in % of the time: runnable; on disk; asleep | 99.5; 0; 0.5 |

The hubs collapsed on their core threads, which no credit limits.

| Cost | Cause | Change |
| --- | --- | --- |
| Hubs times missing entries times members | A writer's first few hundred entries pass admission as fresh writes, and stay staged behind a dependency that waits for credit. Each hub asked all others about those every second. Each answer, and each status, scanned all members twice. | An index of the announced logs, and lazy lists. During a large merge, a hub waits up to 10 minutes before it asks or reports. |
| New members times members | The HTTP API normalized every stored name for each new one. | One pass for each request |
| Members, in each status | A lookup for each member and epoch | One scan without lookups |
| Each comparison of public keys | `memcmp` had 9% of a hub's samples. | The first word decides. |

With those four changes, the same run confirmed 98% in 120 s, and a hub's core thread took 24 CPU seconds. The machine's cores and disk then limited it.
Enrolment took 1.4 s. The changes were not measured apart.

## Scans of the unconfirmed logs

A profile of that second run had these shares of the core thread. Their gains were not measured again at this size.

| Share | Cost | Change |
| --- | --- | --- |
| 13% | After each checkpoint, a hub visited every log that each other hub stores, only to free memory. | It visits 128 per checkpoint on average. |
| 10% | Each pass ranked all waiting links, although there was no credit. | It checks the credit first. |
| 3% | A follower applied each proposed checkpoint again for every new batch. | It applies one only if a later one needs a job. |

**Wrong guess:** that the log table would be a large part of each step. A log takes 56 bytes, so 12,000 take 0.7 MB of 30.

## 100 camps on each of three hubs

One run with 8.4 million operations on the overloaded machine, so only its sizes count. The hubs shared their steps well: most went to all of a hub's camps.

- **A hub's RSS rose by 1.2 GB after the merge.** The limit of 32 merged streams counted only streams that had started, so every camp got one. With the limit enforced, 68 camps would have got packs.
  It is now 128 and enforced, and thin links have their own 32. A stream that all camps share would save that memory, but each camp omits other logs and flushes at other times. Not built.
- **280 writes a second counted as a merge,** whose threshold was 256. No camp got gathered checkpoints. The threshold now grows with the members. A following camp downloads 30 kbit/s instead of 117, in one run each.
- **Uploads took 14.8 bytes per operation instead of 6.3,** because a hub decodes only 16 coded streams. The uploads still end long before the hubs have confirmed them, and more decoders would cost the hubs' CPU time. Unchanged.

With a truck's merge, 300 light camps and 280 writes a second, a write took 1.6 s at p99 to be confirmed, and 1.9 s in a real camp. That has a hub's share of 1,500 camps, but only 2,400 members.

## On 141 machines

One run of cc25227f: 15 hubs with 8 cores, 100 ms and 100 Mbit/s between them, and 125 hosts with 4 cores and 12 camps each. The machines' speeds differ by up to a factor of 2.
The view started with 1.35 million rows, and the camps made 280 fresh writes a second.

| The limit | Seconds | How it is counted |
| --- | --- | --- |
| The largest upload | 18 | 182,000 operations of 6.3 bytes at 512 kbit/s |
| A hub's copies to the other 14 | 59 | 2.8 million operations of 19 bytes each, at 100 Mbit/s |
| Confirmation | 70 | At the goal of 600,000 a second |
| **The download, with five round trips** | **123** | One step of 27.5 million operations had 20.1 MB, so 42 million have about 30. The other phases can overlap it. |

| Measure | Result |
| --- | --- |
| Setup, s | 91 |
| Half; 90% of the operations are confirmed, s | About 90; 160 |
| Every node has merged | **Not within 400 s** |
| A healthy hub's threads, in % of a core: index; view; core; network; bulk; compute | 93; 74; 72; 71; 45; 33 |
| A camp's download at 165 s, MB | 36, with its link full from the first step at 14 s |
| A relay's CPU time until then, s: decoding; view; network; flush; core | 14.7; 6.4; 3.0; 2.5; 1.8 |
| A relay's peak RSS, MiB: median; largest | 159; 205 |

13 hubs confirmed 270,000 entries a second. Two fell behind in the first 20 s, lost their quorum, anchored their camps' backlogs, and did not recover. These costs grew with the links:

| Cost | Evidence | Change |
| --- | --- | --- |
| Each pass counted every link's awaited entries three times. The camps of an anchoring hub store thousands of logs. | By reading, the two folds and the lookup that had half of a lagging hub's core thread. The profile has no call graph. | The count is cached until the link's logs or the chain change. |
| Before the first step, 32 camps each got their own encoder for the merge's checkpoints. | 350% of a core in the bulk pool for 10 s, and about 500 MiB, by reading | None starts while the backlog exceeds 2 million. |
| A lagging hub reported hundreds of entries as missing. | Its scans were more than 3 s apart, so the merge seemed to have ended. | The merge lasts until a scan sees its end. |

The benchmark had a fault too. 11% of the camps used TCP, and the emulator's socket towards the hub had no limit on its buffer, so their hubs could queue megabytes there.

After those changes, 100 camps on each of three hubs, with 6 million operations, gave a hub a peak RSS of 740 MiB during the merge instead of 1,070, and 27 CPU seconds in its bulk pool instead of 57 for 8.4 million.
That run ended before the camps followed again, when each takes 12 MiB.

## What remains

- A hub's core thread spends 9% on ranking waiting links, and 6% on the signatures of small batches.
- The leader changed in the first 5 s of every run with 100 camps per hub, while all of them connected and uploaded at once. The cause was not traced.
- A staged entry uses no credit. With 40 members per camp, small runs that passed as fresh writes put 1.7 million entries on a hub whose window is 786,432.
- A hub's snapshot build scans the whole view during a merge, which took 2.6 to 4.6 s for 3.8 million rows.
