# uplinks-2: a removed device behind a former hub gets no revocation

- **Found by** a model tester, on real processes.
- **Symptom:** the device kept showing a `writer_revoked` write as applied.
- **Cause:** it asked only its peer, which its stale chain lists as a hub.
- **Fix:** after the first query on a link, it names each hub that it knows in turn.
- **Test:** `a_removed_device_gets_its_revocation_through_a_former_hub`.
- **Not fixed:** the tester once saw no answer through a relay beside hubs of an earlier release, and inferred that such
  a hub forwards no query. That was not investigated.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
