# D12, K38, K39: wrong stock under earlier rules

A model tester listed them on 2dee6307.

- **D12.** Confirmed outcomes and row bytes of rules 1 to 5 are frozen, and a node of an earlier release must compute the same. So no fix can apply before the raise.
  An admin's node raises the rules by itself once every member has upgraded. Flagging the rows with concurrent entries afterwards was not tried.
  `known_issue_a_merge_under_the_first_rules_subtracts_an_issue_twice` shows it.
- **K38.** Rules 1 and 2 keep no row for most deliveries, so a pruned, offline device has the same view whether or not a waybill was delivered. From rules 5 on,
  it flags both sites: `a_repeated_delivery_of_the_first_rules_is_flagged_on_a_pruned_device`. Under rules 4 it is D12.
- **K39** was already fixed. `Node::write_operations` runs the checks of `audit/earlier_writes.rs`, and the HTTP API writes through it.
  `the_precheck_refuses_an_acceptance_that_repeats_a_delivery_of_the_first_rules` and `a_late_offer_flags_a_counted_source_if_its_early_receipt_is_of_the_second_rules` test them.
  Two expected failures of the frozen crate called the rules without a node, and are deleted.
