# Checks that later fixes had weakened

**Found by** models that reviewed each changed test.

## Removed devices

| Check | Now |
| --- | --- |
| The simulator took any true revocation from the view. | It must be the node's own, follow the view's checkpoints, and have the chain's log lengths. Only a further checkpoint or a disk loss may end it, which found [a bug](revocation-durability.md). |
| The fault check's exemption began at the request. | It does not apply if every hub still lacked the removal 10 s later. A client cannot see the moment at which a hub stores it. |
| It ignored a readmission. | It ends 60 s after the readmission is confirmed, or after the node's last fault. A device that is cut off cannot know. |
| The plain replay always passed too. | Once a node has shown its revocation, it must keep doing so at that confirmed length. |
| Every revocation changed `heads_hash`, so the digest was compared with none. | It does so only if the view has an entry that it rejects. All other digests are compared again, and the views with such entries are replayed. |

**P4 cannot be restored for those entries.** Take a removed device and an offline neighbour with the same entries and checkpoints.
[K25](k25-removed-device.md) requires that the device shows its rejected writes as rejected, and the neighbour cannot know of them.
Giving the device the checkpoints would explain the difference, but a removed device may download nothing. Rejecting the writes in
receipts alone would leave its stock wrong, and in contradiction with those receipts.

## A restore after growth without a plan

The tests of three restored hubs of seven had been given a plan. `three_*_of_seven_do_not_resume_their_epoch_without_a_plan` use
the default again. The first version also required that the hubs resume after a reboot with no operator. That was [K1](k1.md), so these
run `trust-disk` once, before the growth, and require that the status says `rebooted`. The variants with a plan keep that assertion.
Without a plan nothing resumes anyway, so all variants now also require that each restored hub reports `lost data`.

## A former hub's pruning

The first test promoted hubs without history once a timeout had passed, which was [K6](k6.md) and [K7](k7.md). Its two successors need
`trust-disk` for that setup, and now first require that the timeout alone promotes nobody.
`a_former_confirmer_with_the_only_intact_history_keeps_it_without_an_operator` has no operator: the hubs lose their history after
the change. The former hub must keep its copy for 310 s, and prune only once a majority has it again.
