# rollout2: a camp's only tablet gave its stock to the hubs

A model tester found it on 2dee6307.

- **How it showed.** As the escrow owner, it reserved 25 of 100 for each of three hubs.
- **Cause.** The planner dropped the owner before it asked whether the site had members.
- **Fix.** An owner that is a device of the site counts as its member. Hubs get shares only where no device does, and a default
  owner keeps no last unit.
- **Tests.** `spenders.rs` in the ledger tests: `owner_that_is_the_only_device_of_its_site_keeps_everything`,
  `last_unit_goes_to_an_unlimited_device`.
- **Cost and limits.** In a fleet of at most 64 unlimited devices, an unlimited device of another camp still gets shares at a site without limited members.
