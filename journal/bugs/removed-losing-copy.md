# A losing copy that was removed while offline gets no `log_forked` receipt

**Found by** a scripted test for [seed 1919012935](seed-1919012935.md). It needs no crash.

**How it shows.** Two copies of a device fork a log, and the hubs remove the key before the losing copy has the
checkpoint that confirms the other branch. Its write below the confirmed length stays tentative and applied in its
view, although no checkpoint will have it.

**Cause.** A removed device gets no checkpoints. Its revocation has each log's confirmed length, but no hash.

**Fix.** The query states the device's log lengths, and the hub signs the confirmed branch's hash at each, or at the confirmed end if that is
earlier. The hash at the confirmed end alone would miss a shorter losing branch. The device discards a branch that differs, and its view rejects it.

**Test.** `a_copy_that_was_removed_while_offline_marks_its_losing_writes`, with a shorter, an equal and a longer winning branch.

**The receipt.** `read_receipt` recognized an own log only through the chain. If the fork began at a log's first entry, the removed copy therefore
answered `writer_revoked` instead of `log_forked`. The interface test reached that order in 4 of 200 runs; a second test now forces it.
