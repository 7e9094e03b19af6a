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
