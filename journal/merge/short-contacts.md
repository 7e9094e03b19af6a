# An upload keeps its progress

## Short contacts

A batch counts only once it has arrived whole. Release 0.4.0 sent 72 kB on each new link before it knew the rate, in three batches. A contact of 30 s at 10 kbit/s
carries 37 kB, and [uploaded nothing](hard-cases-0.4.0.md).

## A change of hub

In [the full-size run with faults](where-the-time-goes-0.5.0.md), the camps uploaded 111 MB in place of 61. A hub keeps a camp's batches in memory until it has credit, and no other hub knew of them.

| Option | Result |
| --- | --- |
| Keep less at the hub | Not built. The largest camp is admitted last, and its upload is part of the limit, so it must arrive while it waits. |
| Copy waiting batches to a second hub | Not built. It also covers a lost hub, but doubles the memory of every merge, and adds to the mesh's traffic. |
| Pause the camp until the old hub has admitted its queue | Not built. That idles the camp's link for as long as the old hub's credit needs. |
| Announce all waiting entries to all hubs | Not built. It costs a hub about 40 kB/s (computed) in merges without a fault too. |
| **Promise the waiting entries once their link has closed** | Chosen. The new hub requests what follows, and keeps it waiting until the gap is filled. |

A camp often reaches its new hub before a paused one can promise anything. The new hub then tells it to skip those entries.
Only verified entries are promised, so a stolen key cannot delay another writer's upload. A promise ends with its hub's link, or after a minute.

In the simulator, a device that moved with 3.2 MB sent and most of it waiting uploaded 5.2 MB without promises, and under 3.6 MB with them.

**Wrong guess:** that waiting batches were already verified. A plain batch got no job if it was small, or if it followed a waiting one, so the first version promised nothing.
