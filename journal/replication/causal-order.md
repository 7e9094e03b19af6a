# Causal order after damage or a fork

A write follows its node's view. Damage or a fork can take an entry out of that view after the node has saved or shown it.
Three special cases covered parts of this, and the checker exempted the rest.

| Gap | Found by | Cause |
| --- | --- | --- |
| A damaged node sorted a write before an entry that its writer had seen | Seed 400157360 on 7206caa | The view had every staged entry of the node's key, also its clone's, whose only path to the node's own entries was a lost anchor. |
| A write or change need not follow a staged change | Review | Ends were collected once at the start, and changes used another list. |
| A write need not follow honest entries that a fork withdrew | Review of 06eaf02 | Nothing remembered them. The node's own writes left its view too, so it could issue the same stock again. |
| A removed node with damaged history kept its last writes | The same | It relays no entry that follows a checkpoint which it lacks, and cannot fetch one. |
| A hub refused a waiver | Seed 400019255 on 7206caa | A device listed a log as missing that the hubs had staged, and one such log refused the whole request. The hub now omits it. |

## One set of ends

Every write and membership change takes the ends in one set as heads, unless its view has them, and then replaces the set with its
own end. A held change does not enter the set: a concurrent write would get a head that its view lacks, on a healthy node.

| Which staged entries the own view has | Result |
| --- | --- |
| All of its key, sorted by timestamp | The first gap |
| The same, sorted by checkpoint count first | Not built. It orders through a lost checkpoint, but not through a lost anchor. |
| Those that this disk wrote, by one record per log, sorted in the order of the logs | Chosen. A start reads those records and loads no entry, unless the WAL has reported a loss. |

| How to remember withdrawn entries | Result |
| --- | --- |
| Store the held lengths before the withdrawal | Not built. The checkpoint and the record are in two files, and a crash can keep only the first. It also needs one head per log. |
| Follow all that a closing of the log would release | Not built. A stolen key could name a length that no branch has, and stall the node's writes. |
| Store the losing branch's length, and hold entries once as if it were still there | Chosen. After such a crash the branch is still in the WAL. The node has signed evidence of that length, so the wait ends when the log is closed or the winner is as long. |

The cost is that the node's new writes are in no other node's view until then. P3 allows nothing else, since those views lack the
withdrawn entries too.

## A removed node's upload

| Option | Result |
| --- | --- |
| Send it the checkpoints before its removal | The design lets it download nothing. |
| Trust a peer that reports the removal | A removed key could claim that, and read later entries. |
| Store the confirmers and removed keys with each own append | Chosen. The list is rewritten only after a membership change, and two counts after each new checkpoint. |

The upload bypasses the entry exchange, which cannot offer entries behind a lost part of their log.

## Checker changes

The three exemptions are gone. Three more were narrowed: `may_be_lost` now needs a listed loss of writes, the own view's allowance
for missing dependencies covers only entries that are staged, and a fork no longer clears what a node has shown. That allowance now
also applies after a fork, since own writes stay in the view. The inputs are in `causal_order.rs` and `waivers.rs`.
