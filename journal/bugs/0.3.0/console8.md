# console8: A retry saved an old movement as a present one

A model tester found it on f08ab6ee.

- **How it showed.** Two hours after a crash, Retry subtracted an issue from a count that included it: 79 for 89.
- **Cause.** An attempt stored no time.
- **Fix.** It stores one. A retry after over 5 minutes sends it as `occurred_at` under the same key, and the undated body only if that key is in use.
  A wiped or restored node recognizes a random key only with the same body, so an attempt whose key request found no node is dated from the start.
- **Cost.** A dated retry under an issued key is `retry_undecidable` on a wiped node that lacks the first attempt.
- **What remains.** If the key request timed out and the node has restarted since, the retry is dated only if the node knows a later count. A count that
  merges after such a retry still loses the goods twice. The console cannot tell that restart from a restore, after which a dated body would be saved twice.
- **Tests.** `crates/kumo-http/console/test/earlier_attempts.test.js`: "a retry after two hours" and "a retry keeps its time".
