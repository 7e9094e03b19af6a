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
| **So does a commit, while the hub holds unconfirmed entries** | Chosen |
