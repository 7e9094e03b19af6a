# browser13: A mistyped shipment code was reported as already accepted

A model tester found it on 2dee6307.

- **How it showed.** The node's message about the check digits was replaced.
- **Cause.** `describeReason` gave one text to every `not_found` of an acceptance.
- **Fix.** It keeps the node's message about a code's check digits, form or age.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a mistyped shipment code is reported as such, without a repeated
  prefix".
