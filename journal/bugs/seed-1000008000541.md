# Seeds 1000008000541 and 1000008000498

**Found by** a sweep of the simulator, on dd797e3. Each passes with its fix.

- **A removed device dropped its revocation** (541). It took a new checkpoint with no report of its removal as a sign that the hubs
  had left the removing chain, but a lagging peer supplies such checkpoints too. A first fix counted only those after the last report,
  which was not enough. The revocation now ends on proof: the device's chain reaches its checkpoint count, or confirms an entry
  that it revokes. A device in doubt that holds no such entry appends an empty one, which is the cost.
  The tests are `a_removed_device_keeps_its_revocation_after_checkpoints_from_a_lagging_peer` and
  `a_revocation_ends_on_a_shorter_chain_without_the_removal`.
- **The checker was wrong about a retry** (498). A write that follows lost entries needs a waiver, but the checker noted that only at
  its first attempt, and here the retry made the entry. It now notes it at each attempt of an unanswered write.
  `confirm_blocked_writes` still requires that the write is confirmed after the waiver.
  A model reviewer noted that this also excused a write whose entry an earlier attempt had made. Each retry now records its node's
  stored lengths, and only the attempt that made the entry counts: the last one that began without it. The condition for that
  attempt is the one for a first attempt.
