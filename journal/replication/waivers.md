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

## Entries within a log

If both copies of an entry are destroyed, the rest of its log cannot attach ([K5](../bugs/k5.md)). Only the last option was built.

| Option | Result |
| --- | --- |
| A checkpoint that skips indexes | Packs, offers, the graph and receipts all assume consecutive indexes, and no hub can store a run behind a gap. |
| An entry that sets the chain hash to the next run's `previous_hash` | Equal hashes no longer mean equal entries. A node with the original would keep its own outcomes. |
| Copy the rest to a new log | Tried earlier, and undone: the ids change. |
| **The writer signs the log again, with placeholders** | Runs, packs and the order are unchanged. The original becomes a losing branch, which every node already handles. |

That option was once rejected because it is a fork. The waiver is therefore a change of the chain state, after which no fork proof applies
to the log. The writer signs each part only once the previous one is confirmed, so a copy that wins the race displaces only placeholders.
The price is that the writer's key must still exist.

A destroyed entry and one whose copy returns tomorrow look the same when the admin decides. The holder of such a copy saves it as an entry that
the view rejects, and a row per waived log makes several holders' copies one conflict. If the originals win the race, each holder adds a
`duplicate` per waived operation.

Two mistakes were found by tests:

- A holder recorded its copy in the WAL, but the history is synced first. A power loss between the two kept the checkpoint that discards
  the copy, and lost the record. The holder now syncs the WAL before that checkpoint.
- The waiver followed its admin's earlier writes, like any membership change. On the damaged node it waited for itself, in about 20 of the
  first 600 seeds that destroy both copies.

A copy that arrived only in a bundle was dropped, since the importer's log was already past it. The importer now saves it as a holder
would (`a_late_copy_in_a_bundle_is_one_conflict`).
