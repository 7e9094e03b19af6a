# D30: A write from before release 0.3.0 can reach another chain through a pruned relay

- **Found by:** A model, in the project's records of release 0.3.0.
- **Cause:** A run of protocol version 1 does not sign its term. A relay that has pruned the device's last checkpoint compares only four log ends, which can agree on both chains.
- **No fix at the relay:** It then gets the same bytes from a device of its own chain and of the other. Refusing both would strand the backlog of every device that left under 0.2.0, if that reaches hubs only through relays.
- **Open:** The relay could ask a hub for the hash of that checkpoint, and hold the entries until then. That needs a new request, and was not built.
- **No fix for an empty hub:** An abandoned chain that is the only one in reach equals the only chain.
- **Tests:** `known_issue_a_pruned_relay_takes_a_write_without_a_term_if_the_newest_log_ends_agree` and `known_issue_a_hub_that_is_wiped_before_choose_chain_takes_the_abandoned_chain`.
