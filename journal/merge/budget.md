# Metered links

## Problem

A camp that wrote nothing downloaded 50 to 890 MB a day. Only a [thin link](thin-links.md) got merged checkpoints, and a link that is fast
but billed could not say so. Nothing counted a site's bytes, and nothing could limit them. The goals were 6 kbit/s with no setting, and with
5 MB a day a view of at most 2 hours, a recall in 2 minutes, and a waited write in 5 s.

All runs shared their machine with builds, at load averages of 30 to 250. Bytes are those of the link emulator, with IP headers.

## Following without a setting

`kumo bench follow --links field`, 15 hubs, 28 writes a second with client-chosen keys, one verified run each:

| Build | Down; up, kbit/s |
| --- | --- |
| Packs every 0.5 s, as in 0.4.0 | 48.4; 4.8 |
| Merged messages every 5 s | 6.2; 0.9 |
| Merged messages every 10 s, the default, on `starlink` | 6.35; 0.44 |

The last run lasted 40 s, so one message more or less changes it by a quarter. Later runs of 80 to 120 s, after a warmup of at least 50 s, met the goal of 6 in both directions together:

| Link and keys | Down; up, kbit/s |
| --- | --- |
| `starlink`, with keys that the node issues, as for the console | 2.88; 0.28 |
| `field` and `bgan`, the same | 2.91; 0.45 and 2.86; 0.46 |
| `starlink`, with client-chosen keys, whose random bytes no codec shrinks | 5.39; 0.39 |
| The same with `--packets` | **23.6; 1.9** |

The last row was not traced. With `--packets` the benchmark delays a TCP connection that was opened without delay, so the hub probably still took it for a local one.

In the second run, a message had 3,250 bytes for 140 entries, of which the certificate has 600. Packet headers, acknowledgments and heartbeats were
1.9 kbit/s in both directions together, and the hub sent a progress report every 10 s.

| Option | Result |
| --- | --- |
| Gather on every uplink, always | Not built. A quiet fleet's single write would wait for no gain. A token bucket sends the first messages at once. |
| Decide by the link's rate | Wrong for Starlink, which is fast and billed. The round trip of 20 ms decides. |
| Keep merged streams during a merge | Not built. Each link has its own encoder, where the shared coded stream has one per hub. |
| Fewer heartbeats without a budget | Not built. They are 0.5 kbit/s, and decide the time of a failover. |

Pacing must end for all that a client may wait for. The list grew by reading the callers: the site's own entries, a change of the membership, the tail of a merge and
its reconciles, a receipt of a foreign entry, and the holders of shares on another LAN, who are told by a request.

## Who decides under a budget

| Option | Result |
| --- | --- |
| The relay unsubscribes while it is in debt | Not built. The hub then reports its count four times a second, and a site with one byte of credit downloads a whole merge. |
| The hub counts the site's bytes | Not built. It sees neither other hubs' links nor failed dials, and the count would be lost with the hub. |
| **The site counts, and the hub grants what the balance covers** | Chosen. Only the hub knows what an update costs. An idle site sends nothing, because its allowance stands until it is used. |

A token bucket needs no schedule. Entries are granted only while they arrive more slowly than the budget, since they would otherwise use up the
balance that the next step needs. A step's bytes grow less than its length, so saving up converges to the shortest interval that the budget can pay for.

`wait=confirmed` overrides the budget, because its contract is a view that has the entry. Answering it with a decision would break existing clients.
Own writes are gathered too: one upload and its decision take an estimated 1 kB, so a camp's 16,000 writes a day would take 16 MB one by one.

## What failed

- The first grants used the planner's estimate of a step. It was 2.4 times too low for one step (149 against 356 kB), and 1.75 times too high for the next.
  Correcting it by the last step's error multiplied the two, and the site got no update in 8 hours. The hub now encodes the step, and quotes its size.
- The first count of TCP bytes classified a connection at its first pong. A new device does not know its hub as one by then, and counted nothing.
- A change of the membership waited for the next gathered upload, because its request had ended. The simulator found that.
- With a starved link emulator, hubs took their own uplinks for slow, and relays moved to another hub every 5 s. Such runs took 18 to 31 kbit/s, and say nothing about following.

## The age of the view at 5 MB a day

`kumo bench follow --confirmers 3 --items 50 --links field --uplink-budget-mb-per-day 5 --seconds 105`, in real time, one verified run:

| Measure | Result | Goal |
| --- | --- | --- |
| The idle link, both directions, MB a day | 0.58 | |
| A recall, s | 0.5 | 120 |
| `wait=decided`, s | 0.7 | 5 |
| `wait=confirmed` on a view of 2 minutes, s | 0.9 | 5 |
| `wait=confirmed` on a view of 8.5 hours, s, from a run with `--speedup 144` | **16.6** | 5 |

**The one compressed day with the final pricing failed** (`--confirmers 3 --links field --data field --uplink-budget-mb-per-day 5 --speedup 216 --seconds 330`).
The site got no update in 20 hours, and spent 0.7 MB a day. A recall took 8.5 s, a decided write 1.0 s, and `wait=confirmed` 143 s, after which all digests were equal.
The processors were starved and the writers' uplinks saturated, but the status suggests a bug: the site had 28 checkpoints and was "downloading", while its hub priced steps from count 30.
[Grants that never finished](#grants-that-never-finished) has the causes. [A later run](#a-compressed-half-day) got its updates.

The hubs' steps from one base had 427 kB for 66,000 entries,
871 kB for 329,000 and 1,029 kB for 599,000. At 28 writes a second, the budget covers a step after about 5 hours. That age is computed, not measured.

The goal of 2 hours is missed, and no schedule can meet it. The codec alone needs 741 kB for the rows that 200,000 field operations change
(`compression --data field --missed-operations 200000 --backlog 10 --age-days 24 rows`). That is 8.9 MB a day, where 4.4 are left beside the idle link.

| Part of that step | kB |
| --- | --- |
| The keys of new tasks, which are random UUIDs | 237 |
| The rest of the tasks | 60 |
| Shipments in transit, with their notes | 200 |
| Stock rows | 160 |
| Others | 84 |

A camp needs few of those rows, but every replica is whole. Reaching 2 hours needs replication by site, or about 10 MB a day.

## A compressed half day

`kumo bench follow --confirmers 3 --links field --data field --uplink-budget-mb-per-day 5 --speedup 432 --warmup-seconds 5 --seconds 100`, one verified run at a load of about 100:

| Measure | Result | Goal |
| --- | --- | --- |
| Down; up; the idle link that the run omits, MB a day | 4.29; 0.05; 0.6 | 5 in all |
| The view's age, mean; greatest, hours | **3.3; 6.9** | 2 |
| A recall; `wait=decided`; `wait=confirmed`, s | 0.8; 0.9; 3.7 | 120; 5; 5 |

The speedup overstates the age: each second that a step takes to encode and download counts as seven minutes. The idle link and the uploads are 13% of the budget, so removing them
all would leave 5 MB where two hours need 8.9.

## Grants that never finished

A relay reported no balance until it had reached the granted count, and nothing timed that out. In the failed run, the relay changed its hub
4 s before the new hub encoded a step to count 30. The logs do not record grants, so they fit the first cause below but do not prove it.

| Cause | Fix |
| --- | --- |
| The hub has no certificate for the grant's last checkpoint. It stores only the last one of each message with which it catches up, and the grant may be another hub's. The relay commits nothing, and the hub counts all as sent. The simulator reproduces this. | The hub extends the grant to its next certificate. |
| An older grant of a second hub lowers the relay's count, and the first hub then ignores every allowance as outdated. Found by reading. | A grant only raises the count. |
| Any other, such as a granted step that the hub has deleted | The relay lets the grant expire after 10 minutes without a new checkpoint, and the hub prices the update again. The timeout doubles, because a step on a slow link shows no progress until its end. |

The timeout alone would not fix the first cause promptly, and rounding every grant up to a certificate would move it off the count of its snapshot, which the uploader compares for equality.

## Partial messages

A checkpoint is stored whole, and the transport kept an interrupted message only in memory. Dividing packs into pieces would have lost their coding, and needed a
new message. The transport now appends a slow message from a hub to a file every second, under the digest by which it already resumed. That works with a hub of 0.4.0.
It relies on the hub sending the same bytes again, which holds for the first message of a subscription. Checkpoints that have arrived without a certificate are still only in memory.
