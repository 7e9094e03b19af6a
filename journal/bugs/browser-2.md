# browser-2: A saved write was reported as not saved

A model tester found it. A failed issue was entered again with another note. It was saved, and the banner said "Not saved" with the same description.

**Cause.** Descriptions omit notes, and a result stayed in the banner after the write was entered again.

**Fix.** Messages include notes. A write with the same description is reported as replacing the attempt, and a saved write removes its earlier "Not saved".

**Test.** `crates/kumo-cli/console/test/retries.test.js`: "a saved write is not reported as unsaved".

**Cost.** None.
