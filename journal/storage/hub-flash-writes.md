# A hub's flash writes

## Problem

At 28 writes a second a hub wrote 32 GB a day, of which 2 GB are data. It synced each batch that it received, each vote and each commit.
A sync writes at least a page of the WAL and the page of `integrity/synced-end`, and a commit's also a page of history.

An [earlier deferral](../merge/following.md) was withdrawn, because it let devices lag by 5 s. It also had to know whether anybody reads.

## Options

`kumo bench follow --items 20 --seconds 30 --warmup-seconds 10 --links field`, one run each on a busy machine. The hubs confirm 5.5 checkpoints a second.

| Option | A hub, GB a day |
| --- | --- |
| A sync for each change | 30.7 |
| Received entries wait for the next vote | 16.5 |
| **So does a commit, while the hub holds unconfirmed entries** | **8.2** |

A hub's own view then shows a small change up to 0.25 s later, and about one proposal interval later in steady traffic. It still shows nothing unsynced.
Camps get checkpoints without waiting for that sync. The median time to confirmation was 1.06 s before and 1.08 s after. A hub that has written an entry in the last 2 s defers nothing.

## Devices

Since hubs gather checkpoints for satellite links, a device there writes 0.5 to 0.9 GB a day in the same runs. Behind a fast link it gets two messages a second, and nothing was changed for it.
By the [arithmetic of its syncs](../testing/aging-benchmark.md#flash-writes), 1 GB needs a message every 1.5 s, and so a view that is staler by that much. It was not built.
