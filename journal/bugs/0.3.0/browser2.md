# browser2: An interrupted write that was entered through another button counted twice

A model tester found it on 2dee6307.

- **How it showed.** The stock fell by 30 instead of 15, with no question.
- **Cause.** Requests were compared as JSON text, and the buttons order their members differently.
- **Fix.** The comparison sorts the members.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "an interrupted write that is entered through another button is
  saved once".
