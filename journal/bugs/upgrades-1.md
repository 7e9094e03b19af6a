# upgrades-1: a device behind a relay keeps a split view

- **Found by** a model tester, in the repair of [record-1](record-1.md). A new or killed device showed confirmed stock 10 instead of 4, and "is being replaced" 240 s later.
- **Cause.** The hubs certify at an unscheduled checkpoint. The relay has no capture there, and only hubs downloaded a snapshot that they had missed.
- **Fix.** A relay compares the digests of its downstream peers too. While one differs, it downloads the newest snapshot unless it can build it.
- **Test.** `certified_tombstones_reach_a_new_device_behind_a_relay`.
- **Cost.** A snapshot download on the relay's uplink.
- **Limit.** Behind a relay of an earlier release, the device stays split, with no problem in its status, until the relay is upgraded.

The test then failed in 10 of 90 runs under load. A new device discarded its relay's only digest if that arrived before the genesis
record, and so never compared views. A node now sends its digest again when it receives the peer's first.

That fix was replaced by [legacy rows](../ledger/legacy-rows.md), which a device fetches through a relay of any release. The test is now
`a_new_device_behind_a_relay_shows_only_the_chosen_outcomes_and_replays_them_offline`. The tester's script waits for an unscheduled
snapshot, which no longer exists. Without that wait it passes with a killed and a new device, behind an upgraded and a 0dcaae3 relay.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
