# browser-10: A pruned device served an old hub's wrong card

A model tester found it. The card ended at 0, and the device's stock was 25.

**Cause.** The device trusted a hub with the bug ledger-4.

**Fix.** Partial. The device compares the hub's last page with its confirmed quantity, and fails with `old_hub`. It has no history to check earlier pages, or lines whose error a later count cancels. Refusing every card of an old hub was rejected: it would remove all cards from pruned devices during an upgrade.

**Test.** `the_last_page_of_a_hub_must_end_at_the_confirmed_quantity`, and `known_issue_a_wrong_line_of_a_hub_is_served_if_the_card_ends_right`.

**Cost.** Such a card is unavailable until the hub is upgraded.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
