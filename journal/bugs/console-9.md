# console-9: A write had other values than its dialog showed

A model tester found it. The answer to an outdated question restored a mistyped site. Digits typed during a save were dropped.

**Cause.** After a failed save, input did not clear the question. Fields stayed editable during a request.

**Fix.** Input always clears a question, and fields are read-only during a request.

**Test.** `crates/kumo-cli/console/test/retries.test.js`.

**Cost.** None.
