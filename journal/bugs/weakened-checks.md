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

Both now require the exact refusal, `NotCaughtUp`. `a_refused_replacement_needs_no_operator_once_the_history_can_be_sent` takes both
setups without `trust-disk`: once the links work, the new hubs get all history, and the former hub prunes.

## A second review

None of the stricter checks showed a bug in the product. [T3](t3.md), [T4](t4.md), [T5](t5.md), [T6](t6.md) and [T9](t9.md) have their own parts.

| Check | Now |
| --- | --- |
| The simulator took a write that follows lost entries, or its retry, as possibly lost. | It may stay unconfirmed only until the waivers. Then it must be confirmed, even if its node no longer stores it. That does not apply to a forked or removed node. |
| The fault check accepts two outcomes on a removed device. | Two remain, as above. Once the device has shown its revocation, every receipt, page and write must have it, and not only the replayed tails. |
| The ledger's behaviour tests had moved from rules 3 to rules 4. | They run under both. Where rules 4 fixed a bug, rules 3 must keep its frozen result. One property of the goods model, about corrections after legacy reuse, was written for rules 4 and runs only there. |
| A refused entry could change any row of the tables `g`, `j` and `N`. | Only the rows of its own names, with the specified values, and `j` and `N` only from rules 4 on. It may delete no row, clear no flag and end no doubt. |
| `discrepancy_keys` excused a row's flag for ever. | Such a row must be flagged, until a count, and must not be afterwards. The first model never made that delivery. |
| The stock card of all entries was never finished. | It must finish without an error, and need no wider scope. |
| Two console tests accept "No record" in place of "Not saved". | That is deliberate: a restarted node may have been restored, so "Not saved" could be false. They now compare the whole banner. A third test has the first assertions, on a node that still runs. |
| An unanswered release query no longer gives `old_hub`. | That is deliberate ([raise-9](raise-9.md)). The first setup, with no hub, must give 503 `no_quorum` and append nothing. With a hub, the version must rise. |
| The CSV note test expects a refusal. | Unchanged. It has every first case, and asserts the message and the corrected cells. [packs-2](packs-2.md) says why `70,12 boxes wet` cannot be accepted. |
| The script of [storage-8](storage-8.md) was deleted. | Its test asserts both results by counts: a bounded wait, and a merge that is published while writes continue. It uses smaller parts and one process, so the script was run again on 2bf44a22: 2 million entries merged in 16 s, and the slowest write took 0.05 s of the allowed 2 s. |
