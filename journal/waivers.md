# Writes whose dependency is lost

Offline, B sees one write of A and writes 5,000. A is wiped and B's copy of that write is damaged. In 0.1.0 the hub stored all
5,000 as staged for good, and both nodes said that confirmation was working.

The fix had to keep the entries' ids, order the lost entry once if it turns up, and never make a 0.1.0 node compute another order.
The options were compared by reading the code; only the last was built.

| Option | Result |
| --- | --- |
| B signs its writes again in a new log | Receipts change ids. If the lost entry turns up, the originals are ordered too. |
| Close A's log, as a fork proof does | The effect needs the log's header, which was lost with the entry. A late entry could never be ordered. |
| A new entry kind or membership change | 0.1.0 cannot decode the pack or the checkpoint, so every old device stops there. |
| A waived length in the chain state | It changes the snapshot hash that old and new hubs both sign. A device that did keep the entry could have its own dependent write confirmed first, which breaks P3 needlessly. A late entry of a stolen key could close a cycle among held entries. |
| **A waiver that is valid in its own checkpoint only** | No new format, no state, and no change to the order of held entries. |

A waiver is an empty entry whose heads have length 0. Such a head states no dependency, so no release writes one otherwise,
and 0.1.0 reads it as met. The leader adds the staged entries that it releases as the checkpoint's last cut. Only confirmers
check that cuts are closed, and `order_checkpoint` has always ignored a dependency outside the pack, so 0.1.0 devices
compute the same order. A 0.1.0 confirmer would refuse to acknowledge, so a leader applies a waiver only while a majority
is linked with protocol version 2 and no confirmer with version 1. Otherwise the waiver is confirmed with no effect.

The price: a waiver releases at most one checkpoint's worth of entries that name the lost log (65,536 entries or 4 MiB), and only
those that the leader stores. Later entries of the same log that do not name it follow by themselves. If some still wait, the
problem stays listed and the command is repeated.

The automatic waiver counts 30 days of scans made in a working majority, stored hourly. Wall clocks may be wrong, and a hub that
was cut off or suspended could not have received the entry. The timer only makes the leader append the entry.
