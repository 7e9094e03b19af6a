# clones-1: a restart or restore revives a withdrawn promotion

- **Found by** a model tester, on real processes. The fix of K25 had caused it.
- **Symptom:** an admin's node got a 202 for a new hub and admin, and stopped. The role `reader` was confirmed for that
  member. At its next start, the node completed the promotion.
- **Cause:** the node stored the request, and resumed it at any age. Under rules 1, or from an admin on 0dcaae3, the
  withdrawal is an empty entry, so the chain does not show it.
- **Fix:** the fix of K25 is undone. A pending promotion ends with its process, as the 202 says.
- **Rejected:** resuming only under rules 2 misses an admin on 0dcaae3. An age limit would let a timeout decide safety.
- **Test:** `a_withdrawn_promotion_does_not_complete_after_a_restart`.
- **Cost:** [K25](k25-pending-promotion.md) was open again, until the stored request learned to detect empty entries. A running process keeps the gap of
  [consensus-7](consensus-7.md).
