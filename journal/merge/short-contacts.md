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

The useful share of the lossy link was thus 18%, and the goal is 60%. [Keeping the connection](#keeping-the-connection) removed most of the rest.

The small first batches cost a steady link nothing measurable. A truck of 30 devices with 240,000 operations on `field`, which had missed none, uploaded 6.51 bytes per operation
and merged in 26.7 s. An earlier build took 6.78 bytes and 29.5 s, on busier cores.

## Keeping the connection

A model ran `kumo bench merge --confirmers 15 --devices 5 --camps 1 --truck-devices 4 --missed-operations 0 --items 20 --write-rate 1 --links field --packets` with a
flapping `--truck-link`, and recorded every packet of the truck. Each figure is one verified run, on three cores that also ran builds.
The **useful share** is 6.1 bytes per operation, the cost on a steady link, divided by what the link could carry until the last operation was confirmed.

### Where a contact went

At 10 kbit/s, a contact of 30 s carries 37.5 kB. These are the IP bytes that reached the hubs, in kB, before the change:

| | QUIC handshakes | TCP: SYNs and handshakes | Acknowledgments and probes | Data packets | Idle |
| --- | --- | --- | --- | --- | --- |
| The first contact | 30.7 | 4.1 | 1.4 | 0 | 1.3 |
| The mean of the next four | 3.7 | 6.7 | 3.8 | 13.0 | 10.3 |

Those five contacts confirmed 1,297 operations, which is 8 kB of the 52 kB of data packets. The rest was each new link's statuses, addresses and announcements, and batches that
did not arrive whole. In the first contact, three devices sent first packets of QUIC, and abandoned each handshake before its answer could arrive.

### Options

| Option | Result |
| --- | --- |
| Resume TLS with 0-RTT | Not built. It saves one round trip, but not the packet of 1,200 bytes in each direction, the statuses or the lost batch. |
| Continue the coded stream on a new link | Not built. Both ends must keep models by peer and agree on the last whole batch, and only the codec's part is saved. |
| **Keep the QUIC connection through the outage** | Chosen. No layer above the transport changes, and a batch, a model and a subscription all continue. A hub keeps a dead link for 10 minutes. |
| Keep every uplink for that long | Not built. A fast link loses little by a handshake, and its failover would wait for the open connection's chance. |


### Results

The last rows ran on all cores at a load average of about 200. Their outages were shortened to 20 and 25 s, which changes no contact's capacity. Each cell has every run.

| Build | 10,000 operations; 10 kbit/s, 30 s at a time | 20,000 operations; 2G with 10% loss, 10 s at a time |
| --- | --- | --- |
| Before | 1,297 in five contacts: 4% | 11 contacts: 18% |
| The connection is kept, and other dials wait | 4.5 contacts: 36% | 5.1 contacts: 38% |
| Also the controller's gains, a hub that waits for a slow message, and no subflows | Confirmed within three contacts. The emulator was starved, and the truck's download did not end. | 3.7 contacts: 53% |
| **Also one handshake until the hub's first status** | 2.9 contacts: **57%**; not merged after 3 | 3.8 and 3.3 contacts: **51 and 60%** |
| In those runs, a whole contact after the first | 82% | 63 and 67% on average |

With 10 s at a time at 10 kbit/s, 6,000 operations had not merged after seven contacts, so their share was under 42%. From the third contact on, data packets took 54 to 87% of each.

**The first contact stands in the way of 60%.** The benchmark's truck left on a fast link, so it does not know that this one is thin. It confirmed 448 operations in that contact.
SYNs to 15 hubs and their answers took 10.9 kB of it, and QUIC's handshakes 7.4 kB. A relay that has seen the link before dials one hub. Fewer dials at a return would slow every return on a fast link,
which starts its upload one round trip after the link does. SYNs still take 4% of a later contact of 30 s, and 10 to 20% of one of 10 s.

### What failed

- **The rate controller oscillated with one packet in flight.** Its gain alternated between 0.5 and 3, which overflowed the queue and then idled the link. One contact sent a packet
  every 2.6 s. The packet simulation showed that only once the hub sent data too. The table has the shares of ten contacts that arrived as messages, over four seeds.
  They are too high by the queue, which the simulation delivers after the link has failed.

  | Gain below 3 kB/s | 10 s in 60 | 30 s in 90 |
  | --- | --- | --- |
  | 0.5 to 3 | 44 to 62% | 49 to 81% |
  | 0.9 to 1.25 | 55 to 96% | 48 to 94% |
  | The same, and 1.5 during startup | 89 to 94% | 87 to 91% |

- **A hub closed the first connection,** because the relay found its link thin only as the contact ended. A hub now also waits for the rest of any slow message.
  The relay's other dials then kept deferring to the connection that had ended, and lost the next contact too.
- **A device opened a subflow on the same thin link,** misled by its queue, and took a third of a contact. A relay that expects an outage now tries none.
- **A deferred dial could starve.** It waited 12 to 24 s after the first answer, which is longer than a contact, so a site never left a dead hub. The hub whose deferral has ended is now dialed at once.
- **A searching device's deferral outlasted its turn,** which is 3 s. Such a device now only omits QUIC's early packet.
- **One merged message that did not decode** made a camp take whole packs for the life of its link, which now lasts through outages. The truck's download then exceeded its upload. It asks again after five minutes.
- Packets that were sent into an outage counted against the site's budget, at up to 2.7 kB/s. That was found by reading.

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
