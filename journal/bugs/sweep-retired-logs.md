# Seeds from 31,000,000 on, after retired logs

A sweep in all modes ran 47,790 seeds on six builds, of which 194 failed. A model analysed a sample of the 178 refusals as `retry_undecidable`, and all
others but one. [A lookup at a new hub](../replication/retired-logs.md) and [the reload of keys](wal-loses-keys.md) have their own entries.

## Bugs

| Seed | Cause | Test |
| --- | --- | --- |
| 1031260189 | A history reply that a job had read was sent after its receiver's removal. An assertion stopped the process. | `history_that_was_read_for_a_member_is_not_sent_after_its_removal` |
| 1000031253084, periods | Damage to the WAL and the history took the genesis record. No peer sends that to a removed node, so its mirrored writes stayed unreadable. The mirror now has the record. | `a_removed_device_that_has_only_its_mirror_uploads_its_write` |
| 31210049 | A process that started without the genesis record never read the records of its own logs, and hid or misordered its staged writes. | `a_device_that_has_lost_its_genesis_record_shows_its_mirrored_write` |
| 1000031263006, periods | A subscriber dropped the checkpoints that followed an offered snapshot, reached that snapshot's count another way, and never asked again. | `a_subscription_restarts_once_the_chain_reaches_a_checkpoint_that_it_has_dropped` |
| 1000031073036, periods | The response to a lookup without a birth count cleared a log that a relay had just refused, and taught it nothing. | `a_log_whose_run_is_refused_during_a_lookup_without_its_birth_count_is_requested_again` |
| 31240072 | A wiped hub waited for another to list its keys, although it had refetched that history. | `a_wiped_hub_reloads_its_keys_from_the_history_that_it_has_refetched` |
| 31130184 | Without a quorum, a relay with only a lateral link forwarded no request, so its device blamed the uplink. | `a_hubs_report_reaches_a_device_whose_relay_has_only_a_lateral_link` |

## Errors of the checker

| Seed | Change |
| --- | --- |
| 31012071, 1031110102 | A new write may be `retry_undecidable` on a full disk, or in an upgraded database if the node has lost both its keys and the history that has them. The guarantees say so. |
| 1000031120113 | The last check did not wait for a fork proof. It now has the timeout of every other convergence, for forked writes only. |
| 2000031240017 | A write that waited for the reload of keys outlasted its node's role. |
| 1000031230092 | A write counted as lost although it was only unreadable without the genesis record. |

The checker also took from the product which logs a node must know. It now derives the generations from the checkpoints, and requires every
other state to be one that its log once had.

## Seed 2000031200125: a second waiver

In seed 2000031200125, of an earlier build, a cloned device lost both copies of several writes, and had placeholders where the hubs had staged the originals. The
run did not converge. The hubs' status asked for a further waiver, which the simulated operator gives only after convergence. The seed passes on six committed builds of that time.
[A later one](sweep-0.3.0.md) with that state converged after the waivers.

## Seed 31290379: an only hub that waits for itself

It was first taken for a wrong status text. With that check skipped, the run never converged. A lagging node had just become the only hub, and a
former hub recommended a snapshot to it. Installing that needed a confirmer's statement about a retired log, and the only confirmer was the node itself.

A supplier already replayed its history if it had no confirmer to supply outcomes, but it counted the lagging receiver as one. It now counts only a confirmer
that is past the snapshot. The test is `an_only_hub_with_an_entry_of_a_retired_log_replays_the_history_of_a_device`.

If every device has also pruned that history, such a hub still waits. No node can then say whether its unconfirmed entries were confirmed.
`known_issue_an_only_hub_whose_backup_has_an_own_unconfirmed_write_stays_behind_pruned_devices` shows it. With an empty disk, the hub catches up.

## Seed 2000031100026: two staged writes out of order

It broke `CausalOrder` at cd184cf7. A hub lost both copies of its writes three times, its clock stepped back, and it was restored from a backup. A peer
then returned a write that it had made after that backup. Its own view showed that write before an earlier one, on which it depended only through entries that
the node lacked. Both were staged, so no other view had them in that order, and no checkpoint can.

The disk had no record of the returned write's log. In one execution it lacks that record because the backup is older than the write, and in the other because damage took it.
The write is the later one in the first and the earlier one in the second. The entries that show which are missing in both, so the node cannot order them.
