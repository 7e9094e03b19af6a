# D12, K38, K39: wrong stock under earlier rules

A model tester listed them on 2dee6307.

- **D12.** Confirmed outcomes and row bytes of rules 1 to 5 are frozen, and a node of an earlier release must compute the same. So no fix can apply before the raise.
  An admin's node raises the rules by itself once every member has upgraded.
  Two further steps were proposed. Both were read against the code and the manual, and neither was built:
  - **Raising once every hub can.** A device of an earlier release then stops applying entries, and refuses writes until it is upgraded. A fleet that upgrades
    its hubs first would lose all its tablets at their next contact. So the automatic raise waits for every member, `kumo status` names them, and `kumo rules upgrade` leaves that choice to an admin.
  - **Flagging the rows with concurrent entries.** The raise is a function of the rows, which every device computes. Rules 1 and 2 store nothing about concurrency, and
    a device has pruned that history. A hub could request the recounts afterwards. But nearly every row that offline devices share has concurrent entries, and a flag stops protected stock until a count.
  `known_issue_a_merge_under_the_first_rules_subtracts_an_issue_twice` shows it.
- **K38.** Rules 1 and 2 keep no row for most deliveries, so a pruned, offline device has the same view whether or not a waybill was delivered. From rules 5 on,
  it flags both sites: `a_repeated_delivery_of_the_first_rules_is_flagged_on_a_pruned_device`. Under rules 4 it is D12.
- **K39** was already fixed. `Node::write_operations` runs the checks of `audit/earlier_writes.rs`, and the HTTP API writes through it.
  `the_precheck_refuses_an_acceptance_that_repeats_a_delivery_of_the_first_rules` and `a_late_offer_flags_a_counted_source_if_its_early_receipt_is_of_the_second_rules` test them.
  Two expected failures of the frozen crate called the rules without a node, and are deleted.
