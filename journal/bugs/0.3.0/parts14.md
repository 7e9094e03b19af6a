# parts14: a write that was edited while its node was down lost its time

A model tester found it.

- **How it showed.** It was dated two hours late.
- **Cause.** That Save failed before it stored an attempt.
- **Fix.** The dialog keeps the time of that Save, until its values change.
- **Tests.** `retry_times.test.js` in the console, where the tester saw it fail.
