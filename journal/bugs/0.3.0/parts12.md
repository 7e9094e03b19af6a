# parts12: a step of the browser's clock backdated a count

A model tester found it.

- **How it showed.** The clock was corrected by 3 h while the dialog was open, and the count was ordered before an issue that it included.
- **Cause.** The dialog measured its age with `Date.now()`.
- **Fix.** It uses the lesser of the browser's and the node's intervals, and at least the monotonic one.
- **Rejected option.** The monotonic clock alone: it can stop while a tablet sleeps.
- **Tests.** `retry_times.test.js` in the console, where the tester saw it fail.
