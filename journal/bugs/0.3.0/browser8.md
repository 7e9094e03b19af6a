# browser8: Some movements had no Time field, and it took future times

A model tester found it on 2dee6307.

- **How it showed.** A late move was subtracted again after the count that included it. A time 30 days ahead was accepted.
- **Cause.** Move, Send and a reservation's Issue lacked the field, which had no upper limit.
- **Fix.** They have it, and it refuses a time more than three minutes ahead.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "a move and a dispatch take a time, which is not in the future".
