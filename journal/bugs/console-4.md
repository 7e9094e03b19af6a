# console-4: A correction that only opens a handoff was not offered

A model tester found it. After a count of the source, the only button dropped the shipment.

**Cause.** The preview listed only stock rows, and the button needed a preview.

**Fix.** `other_changes` previews handoffs, losses and reservations. The button is also shown for every conflict that moved goods.

**Test.** `crates/kumo-cli/console/test/previews.test.js`, and `crates/kumo-cli/tests/interface/derived_reads.rs`: `the_preview_and_the_card_follow_a_handoff_that_opens_under_an_alias`.

**Cost.** None.
