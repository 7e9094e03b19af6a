# clones-5: a snapshot hides a fork

- **Found by** a model tester, on two real processes that were given one random seed.
- **Symptom:** two copies of a tablet wrote 3 and 6 entries to one log. The longer branch was confirmed, and 250,000
  entries followed. The losing copy returned through a snapshot. No node reported a fork, and the key stayed a writer.
  The lost write showed as confirmed and applied on its own node, but its value was absent.
- **Cause:** the fast-forward dropped stored entries below the snapshot's log length without comparing them. A receipt is looked up by
  id, which both branches share.
- **Fix:** before a fast-forward, a node durably records the signed end of such own entries, and sends it as in [K4](k4.md) until a hub
  answers. Their receipts are `catching_up` until then, and `log_forked` if the branch lost. The same mistake was in two more paths: a
  branch that a checkpoint discards now gets `log_forked` too, and a start compares own logs that end below their confirmed length, since a
  crash could lose the evidence.
- **Tests:** `losing_branches.rs`.
- **Cost:** a restored device that returns through a snapshot has no receipts for those entries until it reaches a hub of this release.
  `log_forked` also covers unconfirmed writes from before the fork, which both branches have. Other nodes answer for the winning write.
