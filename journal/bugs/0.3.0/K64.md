# K64, D19: A device that has missed a generation needs a hub

- **Found by:** A model, in the project's records of release 0.3.0.
- **Fixed earlier:** The receipt of a forgotten log is 410 instead of 404.
- **No fix for the rest:** A relay has forgotten a log, and a device offers its entries. In one execution the device is late, and they are unconfirmed. In the other it was restored, and they are in the relay's snapshot. Showing them would count them twice in the second, and the relay has no data that differs.
- **Rejected:** A tombstone per log tells the two apart, but adds 26 MB a year to every device and snapshot, which is the growth of [K34](../k34.md). Staging the entries would show nothing either.
- **Not attempted:** A chain state that kept each member's newest confirmed log would decide most cases in constant space, since an entry cannot be confirmed before its own
  checkpoint count. That changes the logs of a snapshot, so it needs a new chain protocol version.
- **Test:** `known_issue_a_device_without_a_hub_takes_no_entry_of_a_forgotten_generation`.
