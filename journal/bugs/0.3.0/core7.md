# core7: A returning device could not use a relay that is newer than the snapshot

A model tester found it on 2dee6307.

- **How it showed.** Its backlog stayed tentative.
- **Cause.** The snapshot needs a hub's answer, requests need a member's link, and the device knew only the snapshot's members.
- **Fix.** While such a snapshot waits, the device asks unknown peers for the hubs' attestation of their membership, as a removed
  device does.
- **Tests.** `new_relay_blocks_returning_device.py`.
- **Cost and limits.** A relay of 0.3.0 ignores that request from a member.
