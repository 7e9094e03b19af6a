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
