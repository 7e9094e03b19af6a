# D30: A write from before release 0.3.0 can reach another chain through a pruned relay

- **Found by:** A model, in the project's records of release 0.3.0.
- **Cause:** A run of protocol version 1 does not sign its term. A relay that has pruned the device's last checkpoint compares only four log ends, which can agree on both chains.
- **No fix at the relay:** It then gets the same bytes from a device of its own chain and of the other. Refusing both would strand the backlog of every device that left under 0.2.0, if that reaches hubs only through relays.
- **Fix with a hub:** A relay with a route to a majority asks a hub to compare that checkpoint, and refuses the device's runs without a term until the answer.
  `a_pruned_relay_with_a_quorum_takes_a_write_without_a_term_only_after_asking_a_hub` fails without it. It calls the components directly; no test has two real chains.
- **Cost:** One request for each link of such a device, and a repeated transfer of its first batch.
- **Open:** A relay accepts the runs as before if it is offline, if the hub lacks that history, or after three refusals, as from a hub of 0.3.0. It does not ask about runs that it has stored.
- **No fix for an empty hub:** An abandoned chain that is the only one in reach equals the only chain.
- **Tests:** `known_issue_an_offline_pruned_relay_takes_a_write_without_a_term_if_the_newest_log_ends_agree` and `known_issue_a_hub_that_is_wiped_before_choose_chain_takes_the_abandoned_chain`.
