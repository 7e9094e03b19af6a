# parts13: entering a write again after its dated retry invited a duplicate

A model tester found it.

- **How it showed.** The dialog said that the write was not saved.
- **Cause.** The fix of [console8](console8.md) dated the retry, and the repeated write lacked that date.
- **Fix.** It takes the time of the saved attempt.
- **Tests.** `retry_times.test.js` in the console, where the tester saw it fail.
