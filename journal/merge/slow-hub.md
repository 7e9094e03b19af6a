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

## Measurement

`a_hub_with_a_slow_view_does_not_delay_its_camps` simulates 5 hubs, 6 camps and the equivalent of 9.2 million operations. One hub's view takes eight times as long.

| | Every device has merged, simulated s |
| --- | --- |
| No slow hub | 14.3 |
| Admission by the median lag | 25.5 |
| Also the change of hub | 14.3 |

The slow hub itself merges after 107 s in both runs. `merge_seconds` includes it, so the slowest hub's view remains a lower bound.
