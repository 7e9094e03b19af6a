# parts11: a retried count got the retry's time

A model tester found it.

- **How it showed.** A count that was retried after two hours included a later issue: 95 for a shelf of 65, with no flag.
- **Cause.** Only movements were dated.
- **Fix.** A count that is retried after over 5 minutes is dated too.
- **Cost.** Such a count flags its row until the reconcile.
- **Tests.** `retry_times.test.js` in the console, where the tester saw it fail.
