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
| Decide by the present lag and the held entries, without the fleet's announced backlog | In the simulator, 10 camps with 7.7 MB of backlogs moved 21.5 MB. A hub cannot tell the last snapshot from an intermediate one. |
| Add the announced backlog, and decide once a camp's send queue is full | 17.0 MB. A checkpoint has up to 65,536 entries and cannot be withdrawn, so a full queue is too late. |
| **Decide once the unsent checkpoints would fill the queue**, with the two corrections below | Under 15.4 MB, the test's limit |

Two estimates were wrong at first, and each left a camp replaying a flood of 200,000 small entries for 25 s. Coding was assumed to halve
any pack, although it takes no entry below about 7 bytes. The margin of 512 KiB was added to the step's fixed delay, although it stands for that delay.

The rate of confirmation is the greater of its averages over 2 and 8 s. With the first alone, an election would look like the end of
the merge, and every camp would take a step that it has to repeat. That follows from the rule, and was not measured.
