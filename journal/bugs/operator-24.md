# operator-24: A device behind a relay reported no hub contact without a quorum

- **Found by:** A model tester.
- **Symptom:** `seconds_since_hub_contact` grew while its writes reached the hub.
- **Cause:** Contact needed a quorum or a direct link.
- **Fix:** A route that ends at a hub which answers counts too.
- **Test:** kumo-sim `scenarios`: `a_device_behind_a_relay_is_in_contact_with_a_hub_that_has_no_quorum`.
- **Cost:** None.
