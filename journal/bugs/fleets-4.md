# fleets-4: a waybill that was delivered under rules 1 counts twice after the raise (open)

- **Found by** a model tester, as another input of [contract-2](contract-2.md).
- **Symptom:** offer and accept 200 under 0.1.0, raise the rules, and accept the waybill: the stock is 400, with `needs_recount`.
- **Cause:** rules 1 keep no row for a delivery, so the precheck takes the acceptance for one that precedes its offer.
- **Why it is open:** rules 1 are frozen, and a pruned node has no history from which a raise could build the rows. A node with the whole
  history could keep a local index for its precheck. That was not attempted.
- **Test:** `known_issue_a_waybill_that_was_delivered_under_the_first_rules_counts_twice`.
