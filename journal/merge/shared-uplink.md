# Sharing an uplink between sites on one LAN

## Problem

Routes were ranked by site name and path length. A truck parked in a camp linked to a hub through the camp's satellite link, downloaded
what the camp already had, and its upload came back down to the camp's relay.

## Options

| Option | Result |
| --- | --- |
| Keep both uplinks, and only fetch over a lateral link | Not built: each checkpoint would still cross the satellite twice. |
| The truck adopts the camp's site | Not built: the relay with the smaller key wins, which may be the outdated truck. |
| A relay uses no link that is 4 times slower than a neighbor's, and over 100 ms | Chosen. No wire format changes. |

## Measurements

Real processes in network namespaces on a loaded machine, one run each: a hub, two camp devices and a truck device that is 60,000
entries behind. The uplink has 600 ms, 2 Mbit/s down and 512 kbit/s up. Bytes include Ethernet headers.

| | 0.1.0, mDNS | mDNS | `--peer` |
| --- | --- | --- | --- |
| From the truck's start until it shows the entries | 8.4 s | 0.7 s | 0.2 s |
| Bytes down the uplink until 5 s later | 1,026,385 | 3,702 | 3,491 |
| Bytes down while the truck uploads 5,000 entries | 89,093 | 4,382 | 4,320 |
| Idle bytes per second, both directions | 168 | 80 | 94 |

The idle figure also includes the change from TCP to QUIC.

## What failed in the topology simulation

- The camp's relay measures the truck's devices too. Its inbound link offered a shorter path, so the truck's relay changed, and the new
  one dialed a hub. Such a link is now no route while the site has one.
- The return to the preferred hub after five minutes looked like a move, and the camp dialed its neighbors again.
- An older fault: if the current uplink and the link to the preferred hub were both dialed as shortcuts, the current one won, and the
  preferred hub was redialed without end. The newer link now wins.

## Limits

Only the round trip is compared, not the rate. A relay whose own uplink is over five minutes old keeps it. `SITE=HOST:PORT` addresses
are not measured, because a list of the fleet would cost one handshake per device on the uplink. After an outage of the shared uplink,
either site may hold the next one.

## A whole truck

`bench merge --truck-in-camp` showed two relays of the truck taking the site from each other within milliseconds. One shared the camp's uplink, and the other's earlier dial to a hub
completed and offered a shorter path. The upload grew by 12%. A device that reaches a majority through its site now ignores such a link.

The camp relay's own writes waited 18 to 26 s for confirmation. The probable cause is that it holds the truck's backlog, so its writes depend on all of it. That is open.
