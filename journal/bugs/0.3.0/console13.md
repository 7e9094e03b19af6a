# console13: An invitation accepted an unknown site without a catalogue

A model tester found it on f08ab6ee.

- **How it showed.** The device was limited to the typo.
- **Cause.** The form had no name check, and the node checks only against a catalogue.
- **Fix.** The form completes sites, and asks about an unknown one.
- **Tests.** `crates/kumo-http/console/test/owner_actions.test.js`: "does not accept an unknown site".
