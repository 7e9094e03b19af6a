# browser7: A mistyped date in a receipt changed its lot's expiry everywhere

A model tester found it on 2dee6307.

- **How it showed.** On an admin's node, Receive stock replaced the stored date with no question.
- **Cause.** The receipt includes `lot.set`, which an admin may use to replace a date.
- **Fix.** The dialog refuses a date that differs from the stored one, and names it.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "a receipt does not change the expiry date of its lot".
