# console-leads: Side effects that the console did not name

A model tester listed them as leads on f08ab6ee.

- **How it showed.** Match was offered on an unrelated shipment. The reversal of a received dispatch, the release of a share and
  a row's Send with a used paper number asked nothing. A refused Reserve did not name the protection. A trace omitted other spellings of its lot.
- **Cause.** None had a check.
- **Fix.** Each has one. [override-lines](override-lines.md) has the override of a refusal.
- **Tests.** `crates/kumo-http/console/test/side_effects.test.js`, and `paper_numbers.test.js` for Send.
