# choices-3: a restored only hub did not dial the device that `--peer` names

- **Found by:** A model tester, on real processes.
- **Symptom:** The database's only hub is restored or wiped, and started with a device that is ahead as `--peer`. It
  does not link to that device, unless the device dials it. `trust-disk` can then confirm over the device's checkpoints.
- **Cause:** An only hub is a majority even while it is `recovering`, so it did not probe. It dials a `--peer` address
  only until it knows that the address is a device's, and its backup has that address.
- **Fix:** The replica reports `MemberSet::is_recovering_alone` while the only confirmer is not current or not readable.
  That hub probes devices, as a hub without a majority does. Its announced route is unchanged, and observers are exempt.
- **Rejected:** Announcing a minority, which would make every site search whenever an only hub recovers. Dialing only
  addresses without a site, which would miss `--peer SITE=HOST:PORT`.
- **Test:** `a_restored_or_wiped_only_hub_dials_the_device_in_its_peer_option`.
- **Cost:** Probes, within their existing budget, from 2.5 s after the start until the hub has recovered. `trust-disk`
  still compares only linked nodes, so the operator must wait for the device's checkpoint count, as the manual says.
