# Seeds 1000008000541 and 1000008000498

**Found by** a sweep of the simulator, on dd797e3. Each passes with its fix. Neither has a scripted test.

- **A removed device dropped its revocation** (541). It takes a new checkpoint with no report of its removal as a sign that the hubs
  have left the removing chain. It also counted checkpoints that had arrived while a peer still reported the removal. Now only
  later ones count. A lagging peer that supplies one after the last report can still end a true revocation, until the next report.
- **The checker was wrong about a retry** (498). A write that follows lost entries needs a waiver, but the checker noted that only at
  its first attempt, and here the retry made the entry. It now notes it at each attempt of an unanswered write.
  `confirm_blocked_writes` still requires that the write is confirmed after the waiver.
