# An upload keeps its progress

## Short contacts

A batch counts only once it has arrived whole. Release 0.4.0 sent 72 kB on each new link before it knew the rate, in three batches. A contact of 30 s at 10 kbit/s
carries 37 kB, and [uploaded nothing](hard-cases-0.4.0.md).

Each figure is one run of `kumo bench merge` with 3 hubs and a truck of 4 devices, on cores that other builds also used.

| Change | 20,000 operations; 2G with 10% loss, 10 s in 60 | 10,000 operations; 10 kbit/s, 30 s in 90 |
| --- | --- | --- |
| Release 0.4.0 | 14 contacts | Nothing in 11 contacts |
| Batches and the queue follow the measured rate, which lasts across links | 15 contacts; 61 bytes per operation in messages | Unfinished after 10 contacts |
| **Each stream also starts at 32 KiB, and a batch has at most a third of the bytes before it** | 11 contacts; 35 bytes | Unfinished after 11 contacts |

**Wrong guess:** that the rate would be known. A contact often ends before it is measured, and the next one may have another relay. Growth by the stream's own bytes needs neither.

The useful share of the lossy link is thus 18%, and the goal is 60%. These stand in the way:

- **The links do not last.** In the 10 kbit/s run, the truck's four devices established 21 uplinks in 8 contacts, to all three hubs. Each costs a handshake and an early upload.
- **The start of a link.** On a steady 10 kbit/s link, the first operation was confirmed after 46 s, and the wire carried 39 kB more than the messages. From then on the upload used 78% of the rate.
- **A lost link loses each log's unsigned part,** half a run on average. After a cut, a relay now sends whole runs until a link has carried 512 KiB of entries. That was not measured.

The small first batches cost a steady link nothing measurable. A truck of 30 devices with 240,000 operations on `field`, which had missed none, uploaded 6.51 bytes per operation
and merged in 26.7 s. An earlier build took 6.78 bytes and 29.5 s, on busier cores.

Resuming the codec's model across links was not built. It needs the same relay and hub, and with small batches a cold stream still took 6.5 bytes per operation.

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
