# A codec for steps without mixing

## Problem

[Steps](../merge/steps.md) used the [row codec of snapshots](adaptive-codecs.md), which mixes several predictions for each bit. It took 5.4 µs per row, and
17 to 34 CPU s of a hub's first 40 s [when every camp returned](../merge/where-the-time-goes-0.5.0.md). A relay decoded as slowly.
