# Slow and badly connected leaders

Figures are from real processes in network namespaces on a loaded machine, one run each, with one client that waits for each confirmation.

## Slow disk

With 1 s added to each `fsync` of the leader of three hubs, 0.1.0 still confirmed in 0.02 s: the followers are a majority. The pause
needs writes at the leader itself. It proposes its own entries before they are durable, and may send them only afterwards, so each
checkpoint waits for one or two of its syncs.

| Option | Result |
| --- | --- |
| Resign if the leader's vote is durable long after the certificate | Built first. It cannot see the case above, where the certificate is late too. |
| Resign above a fixed sync duration | Not built: equally slow disks would rotate the leader without end. |
| Propose only durable entries | Not built: it adds a sync to each write at a healthy leader. |
| Compare the time that only the leader's disk takes with the majority's latency | Chosen. It uses the existing `Resign` message. |

| 30 s with writes at the leader | Confirmed | Median | Longest | Over 1 s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 16 | 1.95 s | 2.01 s | 15 |
| With resignation | 351 | 0.02 s | 1.10 s | 1 |

Slow samples must be consecutive and add up to 1 s. That limit doubles with the election timeout, and a process resigns for this cause
at most once a minute. A sync that never ends gives no evidence about the followers, so it is allowed 3 s.

## Bridge

Fifteen hubs are split 7-1-7 and one on the leader's side is stopped, so the leader needs a relayed vote. A message went through two
random peers of six or seven, and reached the bridge one time in three. One of the two is now the peer that last relayed a message from the recipient.

| 40 s | Confirmed | Median | Longest | Over 1 s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 47 | 0.63 s | 6.85 s | 6 |
| With the reverse path | 78 | 0.35 s | 0.73 s | 0 |

The leader stays. Moving the leadership to the bridge would save one hop, but needs an election and a new message about each hub's links.

## A slow disk, with writes at every hub

On real processes the rule above once paused for 3.6 s: each checkpoint waited for an entry that only the leader had. Proposing only durable entries
was then built after all. The objection above holds only for a single confirmer, because followers get an entry only after that sync anyway.
The allowance of 3 s for a sync that never ends was removed with it.

## Slow or lossy links

| Option | Result |
| --- | --- |
| Resign above a fixed round trip | Not built: equally slow links would rotate the leader. |
| All confirmers measure each other always | Not built: 15 times the heartbeat traffic. |
| The leader reports a slow majority; followers then measure, and one that is twice as fast stands | Chosen. The old leader confirms until the election, and the message changes no vote. |

The measure is the age of the newest message that a majority has answered, which grows during a TCP retransmission too. The leader reports its mean, and a
follower compares its maximum over a longer period, so a stall of the whole network displaces nobody.

What failed:

- With 6 s between all hubs, a follower took over before any answer had arrived, since its ages were only lower bounds. A sample now needs an answer.
- A leader that lost its majority started a pre-vote at once, and its late ballot displaced its successor: three pauses of up to 5.0 s. It now resigns.
- Followers waited a heartbeat after a `Resign`. With 1.5 s added, that made one pause of 2.11 s in six runs.
- A resignation by timer could fall just after a write had arrived. It now follows a certificate.

`scripts/leader-failover.py`: five real hubs 100 ms apart on one 8-core machine, kernel TCP, 20 writes per second, and a fault of 30 s. The seven faults ran at the same
time, partly beside a merge benchmark. One run before, and three after. Seconds, for the writes at the other hubs:

| Fault of the leader | Longest pause before | After | Median latency before | After | Changes of leader before; after |
| --- | --- | --- | --- | --- | --- |
| Power loss | 1.16 | 1.17, 1.18, 1.24 | 0.21 | 0.21 to 0.28 | 1; 1 |
| 1 s per sync | 1.53 | 0.45, 0.48, 0.57 | 0.21 | 0.21 to 0.28 | 1; 1 |
| 600 ms more round trip | 0.68 | 0.40, 0.57, 0.60 | 1.52 | 0.21 to 0.28 | 0; 1 |
| 1.5 s more | 4.93 | 1.16, 1.25, 1.26 | 0.23 | 0.21 to 0.30 | 3; 1 |
| 300 ms more and 5% loss | 0.83 | 0.48, 0.51, 0.54 | 1.27 | 0.22 to 0.31 | 0; 1 |
| 30% loss | 0.89 | 0.44, 0.46, 0.47 | 0.57 | 0.28 to 0.34 | 1; 1 |
| 10% loss | 0.57 | 0.34, 0.37, 0.40 | 0.36 | 0.36 to 0.45 | 0; 0 |

## A leader that lacks outcomes

A wiped hub votes once it has the history, but reconciles counts only once it also has the old outcomes. At 64 million entries that took about 6 minutes,
and no other hub reconciles while it leads. Such a hub now stands for election 750 ms later, so it wins only if no complete hub can. Letting a follower reconcile instead would need
the hubs to agree on which one. The test is `confirmer_that_stands_last_leads_only_if_no_other_can`. It covers the election, and not the detection of missing outcomes.

## A lost leader while all disks are slow

With 2 s per fsync on every hub and a lost leader, writes had waited up to 55 s. One group commit is up to three fsyncs, and a promise also waits for the running one, so it took
up to 12 s. A candidate gave up after 1.5 s. Each new ballot needed another sync, and only the doubling timeout ended that.

| Option | Result |
| --- | --- |
| Scale the timeouts by the node's own sync time | Not built. The hub with the worst disk would hold its candidacy longest. |
| **A follower reports a promise that waits for its disk** | Chosen. The message existed for large promises. Once a quorum has promised, a candidate whose own disk hangs still gives way. |

In the protocol's simulation, one ballot now suffices. With five real hubs, the slowest write took 26.5 s instead of 33.5 s, in one run each. Such disks take 12 to 18 s for any write,
since a vote and its result each wait for up to two commits. The rest is the promise, which is one more such wait.
