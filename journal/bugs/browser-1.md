# browser-1: A second, equal issue was silently taken for a retry

A model tester found it. An issue was saved but unanswered. The next real issue of the same quantity closed as a success and saved nothing.

**Cause.** The fix of console-1 merges equal writes, and said so only in a banner that was scrolled out of view.

**Fix.** The dialog stays open, says that the two are saved as one, and offers **Save a second one** and **Close**. The banner is sticky. An age limit for attempts was rejected: a timeout would decide whether goods count twice.

**Test.** `crates/kumo-cli/console/test/retries.test.js`: "a second write that equals an interrupted one", "the banner is in the viewport".

**Cost.** One more tap after a write is entered again.
