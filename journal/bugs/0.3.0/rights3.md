# rights3: the release of a reservation ignored whether its holder could write

A model tester found it on 2dee6307.

- **How it showed.** An admin released a named reservation of an offline tablet, and two devices issued its unit. A removed
  tablet's unprotected share could not be released at all.
- **Cause.** The precheck had no membership, and guarded only shares' names.
- **Fix.** It asks the membership, and guards every protected reservation. An admin's node releases the shares of members that
  cannot write. Under rules 6 that flags a protected row.
- **Tests.** `spenders.rs` in the ledger tests: `named_reservation_is_released_only_once_its_holder_cannot_write`,
  `admin_releases_the_unprotected_share_of_a_removed_member`.
