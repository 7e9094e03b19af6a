# console-1: A dialog that was closed during a slow save issued goods twice

A model tester found it. An issue of 10 from 100 was interrupted, the dialog was closed or the page reloaded, and the issue was entered again. The stock was 80, and nothing showed a pending write.

**Cause.** The idempotency key existed only in the dialog.

**Fix.** `attempts.js` stores each attempt in `localStorage` before it is sent, and a banner lists it until its result is known. The next write, from any dialog or tab, reuses the key. An equal write gets the first receipt. A different one either takes the key, which proves that the first is never saved, or gets `idempotency_mismatch`, and the user is told which write was saved. A dialog that is closed during its name check sends nothing.

Rejected: an automatic retry saves a write that the user believes cancelled. A lookup of the key is not final, since the request may still be in a paused node's socket buffer.

**Test.** `crates/kumo-cli/console/test/retries.test.js`, with SIGKILL between saving and answering, then Escape, Cancel, a reload, or Back and Forward.

**Cost.** After an interruption, a second write that is meant to be equal to the first must be entered once more. The banner says that it was saved once.
