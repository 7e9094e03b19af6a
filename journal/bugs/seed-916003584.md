# Seed 916003584: a retry acknowledged a write behind a torn dependency

- **Found by** a sweep of the simulator, on 2bf44a22: "Saved, and never confirmed".
- **Cause.** A power loss tore an unsynced frame, and kept the later one of an unanswered write. The sync record was damaged too, so
  the node kept that write, staged, and its retry got its receipt. The status named the missing log and the waiver, as promised for a
  lost dependency. The checker expected a waiver only if the attempt that made the entry had followed the loss.
- **Fix,** in the checker. It also expects one if the node had a disk fault while the result was unknown, reports a loss, and has
  the entry staged at the first acknowledgment. The write must be confirmed after the waiver. A model reviewer found the first version
  weaker: it also applied to scripted scenarios, which make no waiver, and to removed nodes. It now applies to neither.
- **Test.** The seed is in `REGRESSION_SEEDS`, and fails without the change.
