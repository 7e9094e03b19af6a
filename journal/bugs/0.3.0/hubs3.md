# hubs3: after `acknowledge-loss --unmerged-writes`, an obsolete share stayed for a minute

A model tester saw it once, and another model reproduced it.

- **How it showed.** A connected tablet refused to issue from its share with "reach a hub". It neither returned the share nor flagged the row.
- **Cause.** Its automatic writes had been refused while it waited for the merge. It planned them again only after a change of the view, or after 60 s, and the command changes no view.
- **Fix.** After that refusal, the node plans again at the next interval.
- **Test.** `fault_tests/escrow/discarded_merge_keeps_obsolete_share.py`.
