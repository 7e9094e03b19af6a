# upgrade1: release 0.3.0 opened a directory that a later program had changed

A model found it with `scripts/check_upgrade.py`, which waited for the old program to refuse an upgraded hub.

- **Cause:** the directory kept version 2 although it gained records. Release 0.3.0 ignores them, such as the one that makes a restored device's shares obsolete.
  The manual promises a refusal.
- **Fix:** the version is 3. The raise on a full disk overwrites the digit of either earlier version.
- **Test:** `crates/kumo-cli/tests/interface/data_format.rs` starts from version 2. The extended case `upgrades/check_upgrade KUMO_BINARY_2DEE6307` failed without the fix.
- **Cost:** a node cannot return to 0.3.0.
