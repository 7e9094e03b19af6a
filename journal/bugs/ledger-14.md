# ledger-14: Stock card lines named the wrong site, and lost notes

A model tester found it. An acceptance of a corrected handoff named another shipment's site. Imported lines had no note.

**Cause.** The card read the handoff under the plain name, and only a batch's own annotations.

**Fix.** The card finds the handoff as the rules do. A line has its operation's annotations, or else the batch's.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `the_preview_and_the_card_follow_a_handoff_that_opens_under_an_alias` and `a_card_line_has_the_annotations_of_its_operation_in_a_batch`.

**Cost.** None.
