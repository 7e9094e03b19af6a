# Link protocol 3

While old releases shared the network, no message could change. New meanings hid in nonces, log ids and one message with twelve
kinds, 34 branches tested the peer's version, and a dozen bugs had an old program as their only trigger.

## Messages

- **One enum in `kumo-sync`** would need the types of every replica component, and an unknown variant cannot be skipped, since postcard has no lengths.
- **A topic and a byte string** was chosen. It costs 3 or 4 bytes a message. The lane is in the message, because a receiver counts
  bulk messages also of topics that it skips.
- The version byte and the indexes of the old variants stay. Renumbering looked free, but bundles store four of those messages.

## Requests

Five mechanisms forwarded messages, with hop limits of 4, 6, 6, 16 and 16. One router replaces them.

- Relays keep no state for a request: it collects its return path, as outcome requests did. Hub queries had tables of 32 entries on
  each relay, which also failed a query when the uplink broke. `GET /v1/hub` relies on that, so a relay now sends `RouteLost`.
- The answering member checks every key on the path. Relays therefore no longer decode outcomes to decide whether they may pass them on.
- Quorum reports were pushed. Polling would cost an uplink an estimated 600 bytes a second during an outage, so a request stays open at
  the hub until the report changes. Each device now gets its own copy, where one crossed the uplink before.
- Probes stay apart. They are flooded to find a candidate that is no member yet, and several nodes answer.

## Old programs

A refusal in the TLS handshake cannot name the device, since ALPN precedes the client's key. The listener therefore completes the
handshake for the old names, records the key and closes the connection.

No release knew a data format version. A new version in the frames of the write-ahead log was rejected, since an old program
may take that for damage and repair it. All three check `version` in `identity.json` before they change a file, so that field
is the directory's version. It does not cover an old copy of `identity.json` that an operator puts beside migrated data.

`scripts/check_upgrade.py` kills each node's first starts after 2 to 160 ms, and compares every file after the old program's refusal.
That is no power loss; `data_format.rs` starts from the two states that one can leave.

## Bugs that needed an old program on the network

[browser-10](../bugs/browser-10.md), [disasters-1](../bugs/disasters-1.md), [escrow-1](../bugs/escrow-1.md), [holders-1](../bugs/holders-1.md),
[k25-pending-promotion](../bugs/k25-pending-promotion.md), [quorum-9](../bugs/quorum-9.md), [raise-8](../bugs/raise-8.md), [record-2](../bugs/record-2.md),
[upgrades-1](../bugs/upgrades-1.md), [uplinks-2](../bugs/uplinks-2.md), and the parts of [k13](../bugs/k13.md) and [k24](../bugs/k24.md) about old nodes.

Each needs a message to or from an old program, and there is none now. An old admin's entry can still arrive by bundle or after its
upgrade, and then [has no effect](../replication/protocol-version.md). Among themselves, old programs keep their bugs until a majority of hubs is upgraded.
The rules upgrade no longer waits for the other admins, since that check only kept an old inviter from accepting a revoked token.
