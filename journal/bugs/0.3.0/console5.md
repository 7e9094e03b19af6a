# console5: The banner denied a saved write

A model tester found it on f08ab6ee.

- **How it showed.** A dialog that was closed during its checks reopened with a question. After the save, the banner kept "Not saved".
- **Cause.** The fix of browser4 stored the dialog's title, and a save removed only the request's description.
- **Fix.** The message names the title and the typed values, and any dialog that sends those withdraws it.
- **Tests.** `crates/kumo-http/console/test/reported_outcomes.test.js`: "the banner does not deny".
