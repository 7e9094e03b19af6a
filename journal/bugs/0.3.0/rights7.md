# rights7: a stale release lifted a later hold

A model tester found it on 2dee6307.

- **How it showed.** An offline admin's release of `recall` lifted a later hold of that name.
- **Cause.** A release named only the hold.
- **Fix.** Under rules 6 a hold's row has its entry's stamp, and a release records a hash of the row.
- **Tests.** `spenders.rs` in the ledger tests: `stale_release_lifts_no_later_hold`.
- **Cost and limits.** About 6 bytes per release and per hold row.
