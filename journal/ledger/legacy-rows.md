# Legacy rows

0dcaae3 wrote a tombstone for `conflict.resolve` under rules 1, and 0.1.0 did not ([record-1](../bugs/record-1.md)). History does not say which
release applied an entry, and rules 2 read those rows. So a view depends on its history and on one more input, the set of those tombstones.

## What failed

1. Replaying every view without them changed outcomes on which all nodes agreed ([quorum-4](../bugs/quorum-4.md)).
2. Certifying the majority's view at once, and installing it elsewhere, needed patches for load, relays and lost outcomes. Killed or wiped
   hubs still outvoted the agreed view ([upgrades-3](../bugs/upgrades-3.md)), since a digest does not say whether a view was ever shown.

Two options were rejected from reading. The union of all hubs' tombstones needs no vote, but lets one hub overrule the others. A log entry
with the choice would be ordered after the entries that it affects, and old nodes would list it as malformed.

## The migration snapshot

The agreement below, of release 0.2.0, took about 1,650 lines with hooks in 32 files. Most of them served a node that had replayed
without the rows: it traced reads, withheld parts of its view, and needed a vote that it could not win.

Now such a node stops at the start of rules 2. It has no later view, so it cannot sign one, and an ordinary certified snapshot is the vote.
That is option 2 above without its flaw: killed or wiped hubs cannot outvote anyone.

- A snapshot alone was rejected. A hub that is restored from a backup must replay to regain its outcomes, and rules 5 may delete the
  tombstones. Hubs therefore extract the rows once, and keep the signed pages of 0.2.0 for bundles and for one request.
- Only the checkpoint that raises the chain's protocol as the candidate was rejected: a restart loses its capture. Every checkpoint is one until a snapshot is certified.
- A stopped view cannot be published after a restart, so hubs withhold checkpoints from a device that would stop, until they can supply the rows.
- A first version let a stopped device download the snapshot at once. That won the race against the request for the rows, and the device lost its history.
- A first version also marked the rows as set when a batch ended at the start of rules 2, although they were unknown. The count of the `counted` fixture was then rejected.

What it costs, against the agreement:

- If most hubs lost their data, the operator imports a bundle on each. Before, one hub with data decided by itself.
- A device that imports a preview's bundle and restarts has no view, and accepts no write, until it gets the rows. Before, it refused only what depended on them.
- A hub with a gap under rules 1 cannot extract the rows. Its devices install the snapshot.

With no data of the preview left there is no fix. In one execution 0.1.0 applies the first resolve, and in the other the preview does. The
histories are equal byte for byte, and a later count is rejected in the first and applied in the second.

## Uncertified imports

A hub first adopted another hub's bundle by itself if it had every row, and stopped again at a contradicting one. Both were wrong:

- One hub's rows are not the majority's. In one execution, hubs A, B and C all run the preview during a resolve. In the other, only C does.
  A and B then lose their disks. The history and C's bundle are equal in both, but A and B had applied a later count in the first, and rejected it
  in the second. No rule on the remaining data is right in both, whoever exported the bundle.
- A stopped view does not withdraw what it has published, so the first import stayed visible.

Requiring equal bundles of a majority would be safe, but such hubs have kept their data and certify the rows themselves. So both steps are
deleted: uncertified rows count only after the operator's acknowledgment. A second acknowledgment replaces the first until a snapshot is
certified, since hubs that had selected different rows could otherwise never certify one.

The imports that 0.2.0 had stored were ignored, so an acknowledgment after the upgrade assumed no rows. They are now migrated.

## The agreement of 0.2.0

The input is explicit, and the nodes agree on it instead of on views. [The format](../../docs/formats/snapshots.md#legacy-rows) has the rule.

- Under rules 1 no rule reads a tombstone, so each node deletes them by itself. A raise from 1 to 3 therefore needs no agreement.
- If rules 2 followed, a node that showed them keeps its tombstones until the hubs choose. 0dcaae3 is recognized by `integrity/synced-end`
  without `has-synced-end`, and a replay after its crash writes what it wrote.
- Every node stores the choice, so any later replay is exact. It travels in outcome replies, which old relays forward.
- A node keeps the confirmer's signature with the choice, and passes both on by links and bundles ([tombstones-1](../bugs/tombstones-1.md)).
- A choice among replayed views is only assumed. A signed earlier choice replaces it, until a snapshot is certified.
- A hub with a gap under rules 1 takes the keys of that gap from its snapshot. Without that, it never reported, and new devices refused
  confirmed reads (`a_hub_with_a_gap_in_its_history_of_the_first_rules_makes_the_choice`).
- An unverified hub counts as connected while it is linked to another hub. It had served its view during each election.
- Upgraded hubs give a raise to rules 2 no effect ([tombstones-4](../bugs/tombstones-4.md)).
- Any other node reports its view as unverified, signs no snapshot and supplies no outcomes. While connected, it refuses reads of the confirmed view.

### Refusing instead of guessing

Refusing every read of an unverified node would stop offline crews in every database that went through rules 2, although the rows
rarely matter. An entry's result depends only on the rows that it reads. So until an entry reads a missing tombstone that the preview
may have written, all outcomes and other rows are the same for every choice.

- The first check listed the conflicts that entries name. It missed indirect reads ([rollout-3](../bugs/rollout-3.md)), and counted conflicts
  that can have no legacy row ([rollout-1](../bugs/rollout-1.md)). Undoing the refusal was rejected, since confirmed outcomes would change silently.
- Now a node without the choice executes each confirmed entry a second time, and takes the keys from the executor (`legacy_reads.rs`).
  Recording them in the overlay would save that execution, but would change the hot path and the spill format of every database.
- A missing tombstone counts only if its entry was a conflict with goods under rules 1, and was closed at the raise.
- The position is a local row of the view, so it is published and flushed with its checkpoint. From there, a client's reader refuses rows and
  confirmed outcomes. Refusing the whole view was rejected: an admin needs it to remove a dead hub whose report the choice waits for.
- Hubs that all replayed choose by themselves only if the check passes. Otherwise they wait for a signed choice, a bundle or `acknowledge-loss --legacy-rows`.
- Devices and halted hubs export the rows that they showed. Refusing their exports was rejected, since those carry their writes.
  Adopting a linked device's rows automatically was rejected, since any member could then decide confirmed outcomes.

## Checks

`legacy_dependency.rs` compares the refusals with replays that have and lack the rows, on 2,100 seeds.
`preview_tombstones.rs` runs on data that 0dcaae3 wrote. With real binaries and three hubs, the agreed outcome survived kills of all hubs, two
new disks with and without load, and a stop at 9120132. Hubs that were split converged on the majority's outcome.

Three recorded rolling upgrades ran for 150 s with faults, 3 hubs and 6 devices:

| From | Entries | Confirmed digests of upgraded nodes | Unequal | `pruned` history reads on upgraded nodes |
| --- | --- | --- | --- | --- |
| 0.1.0, then rules 3 | 166,346 | 584 | 0 | 0 |
| 0dcaae3 at rules 1, then rules 3 | 163,912 | 530 | 0 | 7, on an offline device whose outcomes 0dcaae3 had discarded |
| 0dcaae3 after its raise to rules 2 | 183,621 | 609 | 0 | 0 |

The checker's model has no rules 3, so the first two runs do not check rows and outcomes after the raise.

## Costs

- Under rules 1 the upgrade changes `view_hash`, which then differs from that of nodes that still run 0dcaae3. Those replace their view at the
  next snapshot, and answer `pruned` until they are upgraded and connected.
- A repair from a snapshot under rules 1 keeps the earlier outcomes, also if faulty memory caused it.
- In a database that went from rules 1 to 2, nodes read the history of rules 1 once, and poll until there is a choice.
- A new or wiped node of such a database refuses confirmed reads until a majority of hubs are upgraded and agree, or all are upgraded, or
  a snapshot is certified.

## Limits

- If nodes had shown different outcomes, the minority's change.
- If no node keeps the preview's data, no fix exists: equal histories had different outcomes, depending on the release that applied
  the first resolve. After `acknowledge-loss --legacy-rows`, the outcomes are those without tombstones, until a node with the signed choice connects.
- If hubs assumed no tombstones while none mattered, a later second decision of such a conflict follows that assumption. A device that
  still runs the preview can show another outcome, and an earlier signed choice that returns before the next snapshot changes it.
- Hubs without the preview's data trust bundles that [agree and have every row](../bugs/fleets-3.md). If the lost hubs had fewer rows, the
  outcomes become those that the devices showed.
- An imported bundle's rows are kept only in memory until the choice. After a restart, the hub waits again, and a second import ends that.
- The precheck and the tentative receipts of an unverified node use its rows.
- A second decision can cause the refusals needlessly if rules 1 closed the conflict, and the node has pruned its entry, or its only goods
  are the end of an unknown handoff. The node cannot tell whether the preview wrote a row then.
- Checkpoints that a node applied under an earlier build or with other inherited rows are not checked. It has shown their outcomes already.
