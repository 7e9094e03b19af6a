# files1: a scanned waybill reverted a corrected expiry date

A model tester found it on 2dee6307.

- **How it showed.** An offline admin's node scanned a waybill with the old date, which replaced the correction.
- **Cause.** An admin's `lot.set` replaced any date.
- **Fix.** Under rules 6 it records the date that it saw, and is a conflict if the lot has got another.
- **Tests.** `spenders.rs` in the ledger tests: `admin_replaces_only_an_expiry_date_that_it_saw`.
