# console8: A retry saved an old movement as a present one

A model tester found it on f08ab6ee.

- **How it showed.** Two hours after a crash, Retry subtracted an issue from a count that included it: 79 for 89.
- **Cause.** An attempt stored no time.
- **Fix.** It stores one. A retry after over 5 minutes sends it as `occurred_at` under the same key, and the undated body only if that key is in use.
  A wiped or restored node recognizes a random key only with the same body, so an attempt whose key request found no node is dated from the start.
- **Cost.** A dated retry under an issued key is `retry_undecidable` on a wiped node that lacks the first attempt.
- **Second fix.** If the key request had timed out and the node had restarted since, the retry was dated only if the node knew a later count. Rules 6 recognize another body
  under a random key too, so every old retry is now dated under them. If the first attempt was saved, and the node was restored and is offline, the merge lists one attempt as a
  `retry_undecidable` conflict instead of a `duplicate`. Dating every write whose key request times out was rejected: a date narrows the margin in which a count flags a movement.
- **Tests.** `crates/kumo-http/console/test/earlier_attempts.test.js`: "a retry after two hours", "a retry keeps its time" and "a saved issue with a random key".
  The test of a hung node failed before the second fix.
