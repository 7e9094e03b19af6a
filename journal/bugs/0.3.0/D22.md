# D22: with more than 64 writers, an unlimited device got no share

A model found it among the limits that release 0.3.0 documents.

- **Cause.** No replicated row said where an unlimited device works.
- **Fix.** Under rules 6, its node requests the shares of its `--site`, and of a site at which its precheck has refused an outflow. Of more
  than 64 unlimited devices, those that have requested a site get its shares. A new `--site` replaces the earlier requests.
- **Rejected on paper.** A row for each member and site that a movement names, which adds a read to every movement. A new operation type: all
  type tags are taken, and release 0.3.0 would give a forged one another outcome under rules 5. A `note` marks the request instead.
- **Tests.** `protected_stock.rs` in the interface tests: `unlimited_devices_of_a_large_fleet_get_shares`. `share_holders.rs` in the ledger tests.
- **Cost and limits.** One entry and one row per device. A device without `--site` must reach the owner after its first refusal. At a site
  with limited devices, only those get shares, in a fleet of any size.
