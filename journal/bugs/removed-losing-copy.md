# A losing copy that was removed while offline gets no `log_forked` receipt

**Open. Found by** a scripted test for [seed 1919012935](seed-1919012935.md). It needs no crash.

**How it shows.** Two copies of a device fork a log, and the hubs remove the key before the losing copy has the
checkpoint that confirms the other branch. Its write below the confirmed length stays tentative and applied in its
view, although no checkpoint will have it.

**Cause.** A removed device gets no checkpoints. Its revocation has each log's confirmed length, but no hash.

**Options, none implemented.** A hash in `Revocation` changes a signed format. Marking every unconfirmed entry of a
log with fork evidence would also mark the winning copy's confirmed writes, and the losing copy may have no evidence.

**Test.** `known_issue_a_copy_that_was_removed_while_offline_marks_no_losing_write`. The bug was not reproduced on real
processes.
