# Silent uplinks, and failover in a merge

## A wrong status

A QUIC link in a transfer stayed open for 12 s to outlast an outage, and its site claimed a quorum meanwhile. Closing sooner loses the connection
and the codec's model in each outage of a link that is down 8 s at a time. So the link has a state between overdue and closed. A silent link is no route
to a majority, and the last choice as a source. With that, the connection can wait 30 s.

In the topology, the link stays upstream with the worst minority's group. Dropping the route would rebuild the site's tree around its smallest key in each outage.

On real processes the first version took 7 s from the second outage on, because a pong that had waited out the outage raised the measured delay. The
limit is now QUIC's own round trip, and the link is silent about 3 s after the cut.

## Time added by a power loss

Three hubs, six camps and a truck of four devices, with `--packets` and 1% loss. The plain merge takes 26.7 to 27.3 s.

| Build | Truck's hub | Leader | Truck's relay |
| --- | --- | --- | --- |
| With silent links (one run, against 28.4 s) | 3.0 | | 4.3 |
| Overdue from the oldest unacknowledged packet; no delay before the dial; the new hub is used before its status; LAN pings every 250 ms in a transfer | 3.2, 2.5, 1.8 | -0.5, -0.5, 2.0 (also the truck's hub) | 4.7, 4.8, 4.5 |

Those four changes went in together. The relay's time is 2.25 s of timeout, 0.8 s for the next handshake, and about 110 kB that are sent again or coded by a new model.
With 30 devices, in one run on saturated cores, the last confirmation came 5.9 s later. In another, about ten devices had started a handshake before they found each other.

**A standby did not help.** The relay named one device that dialed a hub once the relay was 0.5 s late. The next uplink was then ready after 1.5 s instead of 3.1,
but the added times were 6.5, 3.4 and 4.8 s. In the worst run, another device still announced the dead relay's route, whose smaller key made the standby give its new uplink up.
Ignoring routes through an overdue node might fix that. But devices also found a healthy, busy relay overdue, so the standby was removed.

A shorter LAN timeout was not tried: an overloaded machine or a Wi-Fi stall would then replace healthy relays.

## A site of 30 devices

With 30 devices, the relay's power loss still added 9 s, against 4.5 s with four. The debug logs of one run showed three causes, and those of a
hub's power loss two more. All runs here are single and verified, on 32 cores at a load average of 130 to 430. Times on a link and bytes are
reliable there, but a merge's total is not, because the views' threads have low priority.

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| The relay's short timeout applied only to links that the device had dialed. | 11 devices noticed the loss after 1.2 s, and 18 after 2.2 s. The first routed through the others meanwhile. | It applies to the upstream link. | 1 s: all 29 noticed it within 0.1 s. |
| A device with a downstream link waited 1 s before it dialed its site, but only 0.15 s before it dialed a hub. | Three uplinks opened. Each queued 61 kB, and the hub sent each 163 kB of checkpoints. | Only a relay with an upstream link waits. | One uplink. The first requested batch left 1.2 s after the handshake, not 2.6 s. |
| The new relay's early batches repeated the start of the backlog. It is downloading a snapshot, so it has no checkpoint that shows the progress. | All three sent the first relay's three first batches. | They have the smallest sync groups, which the upload ends with. | 61 kB, or 1 s (computed) |
| After a hub's failure, the subscription stayed with the old link until that was silent. | It left 0.2 s after the handshake. | A new upstream link gets it at once. | 0.2 s |
| The new hub lacked the camp's lost pushes, so it discarded each later push to those logs, and requested it. | 50 requests in 2 s, each one round trip | Up to 256 unconfirmed entries are sent again with the first messages. | 0.6 s for those writes; the next run had no such chain of requests. |

**Wrong guess:** that the snapshot's download restarts. It continues from the chunks that the devices have, and ends 5 s before the upload.

The daily check with `--kill truck-relay --silent`, at a load of 130 to 180:

| Part | Seconds |
| --- | --- |
| Until the devices notice the loss | 1.2 |
| Choosing the relay, and its handshake | 0.85 |
| Encoding the first batch, and its way to the hub | 0.45 |
| 62 kB that were sent twice, or coded by a new model | 1.0 |

The backlog was confirmed after 29.9 s, and the first truck device had merged after 30.2 s. Without a fault, an idle machine merges in 26.8 s.

### What remains

**The repeated bytes vary from 60 to 160 kB,** with the time of the failure. A hub stores nothing before its signature arrives, and a signature trails its
entries by up to three batches. One signature per log and batch would bound the loss at about 55 kB, but costs an estimated 0.4 s in
[every merge](upload-signatures.md), which is 0.2 s under its goal. That explains the 4.3 s of one idle run, in which the leader was also the truck's hub.

**A camp whose hub fails misses 2.5 s at p99.** With ten camps of one device, the p99 was 2.7 s. Its link is overdue 0.6 s after the failure, the next handshake
takes 0.67 s, and a confirmation 0.85 s more. A write from 0.5 s before the failure has then waited 2.6 s. In a merge, the camp must also download the 10,000 entries
per second that it has missed, on a connection that sends 32 KiB in its first round trip. Only a second open uplink would save the handshake. It would double a
camp's idle traffic and a hub's links, and was not built.

**Real camps meet 4 s on `field`.** With 5 hubs, 15 camps of one device and a truck, `--packets --kill leader --silent` gave a write's p99 of 3.3 s, at a load of about 200. It was 4.2 s while hubs still
[reported slow uplinks falsely](uplink-choice.md#options-for-measuring), and one camp then also lost a packet of its handshake, which costs 1.5 s. On `bgan` the two runs took 6.0 and 7.6 s, with a median of 1.7 and 2.0.
There the detection, the handshake and the confirmation take three round trips and the election's rest, 4.2 s (computed), before the camp has downloaded what it missed.

[Light camps](large-fleet.md) have their own replication code, and take no merged checkpoints, so none of these changes reaches them.

**Five trucks** were not run again. A truck then downloads its 4.4 MB and the other four backlogs, 5.9 MB, which take 41 s of its link. The measured 40.6 s are that floor.
