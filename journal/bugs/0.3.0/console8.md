# console8: A retry saved an old movement as a present one

A model tester found it on f08ab6ee.

- **How it showed.** Two hours after a crash, Retry subtracted an issue from a count that included it: 79 for 89.
- **Cause.** An attempt stored no time.
- **Fix.** It stores one. A retry after over 5 minutes sends it as `occurred_at` under the same key, and the undated body only if that key is in use.
- **What remains.** A wiped or restored node recognizes a random key only with the same body, and the console cannot tell a restart from a restore. If the node did not issue the key and has restarted, the retry is therefore dated only if the node knows a later count. A count that merges after such a retry still loses the goods twice. Dating it always would instead save it twice after a restore. A dated retry under an issued key is `retry_undecidable` on a wiped node that lacks the first attempt.
- **Tests.** `crates/kumo-http/console/test/earlier_attempts.test.js`: "a retry after two hours" and "a retry keeps its time".
