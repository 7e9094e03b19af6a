# Packets in the link emulator

## Problem

On a link that drops for 8 s at a time, the TCP proxy reported 158 s for a merge where real machines took 669 s. The proxy ends TCP on
loopback, so an outage only stalls bytes: no retransmission timer backs off, and a SYN is never lost. It also carried no UDP.

## Options

| Option | Result |
| --- | --- |
| netem | Missing from the test kernel. |
| Model TCP's backoff in the proxy | Not built: it would test the model. |
| Join the proxy's two legs with a kernel TCP connection over a TUN device | Not built. The node's own socket would stay on loopback, so its congestion control, retransmission cap and SYN restarts would have no effect. |
| Run the cluster in a network namespace, and forward the nodes' IP packets | Chosen, as `--packets`. |
| A UDP proxy beside the TCP proxy | Chosen as the default, since it needs nothing from the system and other programs can reach the APIs. |

The tunnel swaps the second octets of a packet's addresses, which changes no checksum and needs no socket. The UDP proxy has one socket per
hub and one per flow. Both use the same queue and loss code. Headers now count for proxied TCP too (3.6%), or QUIC would be compared
with a faster link; release 0.1.0's emulator did not count them.

## Measurements

`bench merge --confirmers 3 --devices 10 --camps 1 --truck-devices 8 --data rich --missed-operations 0 --links field
--truck-link online_s=4,offline_s=8,loss_percent=1,seed=N`: 64,000 operations, seeds 1 to 3, load average 100 to 230.

| Nodes | Link | Merge, s |
| --- | --- | --- |
| 0.1.0 | proxy | 219, 206, 218 |
| 0.1.0 | `--packets` | unfinished at the limit of 600, three times |
| With QUIC and the new codec, dev build | `--packets` | 36.6, 36.2, 39.5 |

The expected factor between the first two rows was about 4; the limit shows only that it exceeds 2.7. The last row transmitted
0.47 to 0.49 MB upwards, which is 7.3 to 7.7 s online.

## Ending a QUIC connection

A benchmark must not let a connection survive what stands for days offline. Forgetting the flow would not end it, because QUIC continues
from a new port, and the emulator cannot forge an encrypted close. So the flow stays silent after the heal. Both ends then list a dead link
until their timeout, which would count as merge time, so benchmarks wait until no local node lists a peer across the partition.
