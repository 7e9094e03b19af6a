# rollout-2: a site that uses only bundles refuses every row

- **Found by** a model tester, on real processes. The fix of [holders-1](holders-1.md) turned a permanent warning into refusals.
- **Symptom:** in a database without legacy rows, a pruned tablet stayed unverified after two bundles of an upgraded hub, and answered 503.
- **Cause:** an empty choice was neither exported nor fetched with a signature, on the assumption that every node derives it. That needs
  the history from checkpoint 0. [rollout-1](rollout-1.md) then caused the refusals.
- **Fix:** an empty choice is signed, fetched and exported like any other, also by a device that derived it.
- **Test:** `a_pruned_device_gets_an_empty_choice_from_the_bundle_of_a_hub_or_of_a_device`.
- **Cost:** in a database that went from rules 1 to 2, each bundle has one more small record, and a device polls until it has the signature.
