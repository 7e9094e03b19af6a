# A camp gets entries or rows, and hubs confirm at their own pace

## Problem

In release 0.4.0 the median downlink paced admission and confirmation, so every camp [replayed the whole fleet's backlog](storm-0.4.0.md): 50 MB
of entries, where the resulting rows have 3 to 8 MB. A prototype stopped all slow camps in a global mode with timers. With it, a hub
[encoded the same rows for each camp](where-the-time-goes-0.4.0.md), and the camps finished 10 to 30 s after the hubs.

## Design

The pacing is deleted. [The format](../../docs/formats/snapshots.md#entries-or-rows) has the rule that replaces it, and `delivery.rs` the code. The rule
knows a snapshot only as a position and a size, so it also holds for steps that are not whole snapshots.

| Option | Result |
| --- | --- |
| A global merge mode, as in the prototype | Not kept. A flooding writer stops every slow camp, and a camp that would keep up waits too. |
| Decide by the present lag and the held entries, without the fleet's announced backlog | In the simulator, 10 camps with 7.7 MB of backlogs moved 21.5 MB, before admission had credit. A hub cannot tell the last snapshot from an intermediate one. |
| Add the announced backlog, and decide once a camp's send queue is full | 17.0 MB. A checkpoint has up to 65,536 entries and cannot be withdrawn, so a full queue is too late. |
| **Decide once the unsent checkpoints would fill the queue**, with the two corrections below | 10.5 MB and 9 s; 12.4 MB and 10.7 s after later changes to admission and builds, which were not separated |

Two estimates were wrong at first, and each left a camp replaying a flood of 200,000 small entries for 25 s. Coding was assumed to halve
any pack, although it takes no entry below about 7 bytes. The margin of 512 KiB was added to the step's fixed delay, although it stands for that delay.

The rate of confirmation is the greater of its averages over 2 and 8 s. With the first alone, an election would look like the end of
the merge, and every camp would take a step that it has to repeat. That follows from the rule, and was not measured.

## Intermediate steps

The rows of standard data grow almost linearly with the merge: by about 0.8 bytes of chunks per entry. A camp that waits for the last snapshot
therefore downloads most of them after the hubs have finished, although its link was idle until then. A step in the middle of the merge carries the
new rows early, and pays again only for the rewritten ones. The hub tells the two apart by the sizes of the base and the snapshot.

| Simulator: 6 camps, 100 kB/s, 6.1 MB of puts of which 15% add a row | Merged, s | Steps | Bytes per camp beyond the upload, MB |
| --- | --- | --- | --- |
| Only the last snapshot | 20.8 | 1 | 1.08 |
| With intermediate steps | 18.5 | 4 | 1.33 |

Both runs built the intermediate snapshots in every merge. The test of this case requires under 20 s.

On real processes, 16 camps returned to one hub with 3 million operations. The steps had 0.5, 0.7 and 0.2 MB, and each was encoded once or twice for
all camps. The cores were overloaded, so only bytes count. That run also showed a build at low priority taking 14 s, so a build that a camp waits for now has normal priority.

What failed:

- Hubs first skipped every snapshot that the announced backlog would replace. That saved about 0.2 s of CPU time per build, and made the overlap impossible.
  Building them in every merge was wrong too: in the simulator's overload runs, devices that follow by entries built each one as well, while their views
  were already behind. A hub now builds them only while one of its own camps advances by steps.
- After a step, the entries that a camp had uploaded before it still counted as entries that it need not download. It then seemed to keep up, and got
  0.8 MB of entries that the next step replaced. The overlap gained 0.6 s of 43 until that was fixed.
- A camp counted as able to follow by entries if it would lag by up to 2 s of its link. With 3 s of the backlog left, it took a snapshot that was replaced
  0.2 s later, and needed 22.9 s in the case above. It now waits unless that lag is within the 512 KiB margin.

At full size the rows were 11 MB, or 35 s of a downlink. A step is therefore also taken early once its new rows need twice the fixed delay of a step, and awaited
snapshots are four times as frequent as other major ones. Both values are computed from that run, and their gains were not measured.

## One truck

`kumo bench merge --confirmers 3 --devices 13 --truck-devices 4 --backlog 60000 --missed-operations 0 --links field`, one verified run each, on four cores beside other work:

| | Merged, s | Write to confirmed, p50 / p99, s |
| --- | --- | --- |
| 0.4.0 | 26.0 | 0.86 / 1.76 |
| Without pacing, and with credit | 25.6 | 0.91 / 2.20 |

The slowest fresh writes may be later, since a whole upload batch now precedes them on the downlink. One run on shared cores does not establish that.

## Left

At [full size](where-the-time-goes-0.5.0.md#what-stands-in-the-way), the intermediate snapshots cost a camp 3 MB, and did not shorten its last download.

A hub saw only a camp's link, so a camp whose processors lagged still got entries. [Steps of rows](steps.md) have replaced the intermediate snapshots, and cover that camp.
