# One hub with slow processors

At [full size](where-the-time-goes-0.5.0.md#with-steps), one hub's view fell 5 million entries behind. It hurt in two ways:

- That hub slowed its own admission to 20,000 entries per second, so the last 2% of the backlog took 11 s.
- Steps and decisions come from a hub's own view, so its camps got both late.

## Options

| Option | Result |
| --- | --- |
| The slow hub fetches differences and bulletins from another | Not built. It needs a second source for each, and the slow hub would still encode the steps. |
| The slow hub's view takes a step | Not built. A hub needs every outcome and posting, which only execution gives. |
| Each hub slows by the median hub's lag | Chosen. One slow hub no longer holds its camps' backlogs back, and all hubs slow together if most lag. |
| A hub that lags far beyond the median sends its camps away | Chosen. Steps and uploads already resume at another hub, and the slow one has less to encode. |

Fewer than half of the hubs can exceed the median, so the camps always have somewhere to go, and a fleet that is slow throughout moves nobody.
A hub's false report can send away only its own camps.

## A slow view

`a_hub_with_a_slow_view_does_not_delay_its_camps` simulates 5 hubs, 6 camps and the equivalent of 9.2 million operations. One hub's view takes eight times as long.

| | Every device has merged, simulated s |
| --- | --- |
| No slow hub | 14.3 |
| Admission by the median lag | 25.5 |
| Also the change of hub | 14.3 |

The slow hub itself merges after 107 s in both runs. `merge_seconds` includes it, so the slowest hub's view remains a lower bound.

## What the first version got wrong

[Runs on separate machines](faults-and-links-at-full-size.md) and [with 1,500 camps](where-the-time-goes-ten-times.md) showed four faults.

| Fault | Change |
| --- | --- |
| The batches of camps that had left counted as no backlog, so their hub got the least share of the window. Two hubs admitted 46,000 entries per second for the last 17 s. | They count. |
| After a split, a camp tried each of the seven lagging hubs in turn, and sent its first batches to each. | The message names all hubs that are behind. |
| Those hubs recommended a snapshot before their camps left, and a step then repeated its rows. | A hub that is behind recommends none for 12 s. |
| A hub whose core thread was too slow measured its lag against its own chain, which lagged too. It kept its 100 camps, stored 7 million entries that the others had confirmed, anchored them, and never recovered. | Hubs report their confirmed lengths. One whose chain is behind pauses the others' uploads, does not anchor, and drops the batches of camps that have left. |

## A slow core thread

The same scenario, in which one hub's core thread takes longer. Figures are simulated seconds, without and with the last change.

| Factor | Longest time without a confirmation | Every device has merged | Anchors |
| --- | --- | --- | --- |
| 12 | 25.2; 13.1 | 61.0; 40.5 | 1; 0 |
| 16 | 30.7; 0.3 | 71.1; 24.0 | 0; 0 |
| 22 | 45.7; 0.4 | 73.2; 24.3 | 2; 0 |
| 30 | Not run; 23.2 | Not run; 50.4 | Not run; 0 |

The test uses 22. The pauses at 12 and 30 break the invariant of recovery, and were not traced. The simulated core thread handles messages in their order of arrival, so a slow hub also learns late that it is behind.
