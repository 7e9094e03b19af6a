# One damaged WAL file lost the keys of confirmed writes

- **Found by** a model tester, on real processes: another body under such a key applied, instead of getting a 422.
- **Worse.** The simulator then showed that the *same* body counted twice. The count of known requests survived in a newer WAL file, so the
  node reloaded nothing, and a view remembers only 256 keys.
- **Cause.** The [mirror](../storage/mirror.md) dropped a key once its write was confirmed. But a peer has only a hash of the key with the body.
- **Fix.** The mirror keeps every key that the node remembers, and the counts. If both copies are damaged, the node resets the counts and reloads.
- **Rejected.** A tag of the key alone would show a mismatch from history. With 32 bits, 500,000 reloaded keys would refuse one new key in 8,600.
  Only reloading would keep the 422 wrong, and flag every write of an offline device.
- **Cost.** About 100 bytes of disk per key. A replacement of the mirror copies all keys, and is therefore due only once the file has twice their size.
  It no longer decodes every key on the core thread after each MiB.
- **Tests.** `damage_to_the_wal_loses_no_key_of_a_confirmed_write`, `a_retry_counts_once_after_damage_to_the_wal_and_the_mirror`, and on a real
  process `a_hub_that_loses_its_wal_keeps_the_keys_of_its_confirmed_writes`.

## A retry that overtook the reload

A sweep with a custom application then failed about 1 seed in 60. The reload looked for unknown keys in the durable view, but a write is evaluated on the
newest one. During the sync in between, a retry was saved again, and a new write was refused as `retry_undecidable`. Both now use one view. The test is
`a_retry_waits_for_the_reload_of_keys_that_only_an_unsynced_view_has`.
