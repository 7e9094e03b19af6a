# D4: `precheck=false` and a removal each gave a protected unit two spenders

A model found it among the exceptions that release 0.3.0 documents.

- **How it showed.** A completed issue without the precheck took other members' shares. The successor of a removed owner spent
  what that owner had issued offline.
- **Cause.** Only the precheck guarded a completed outflow. A takeover trusted a balance that lacked the old owner's writes.
- **Fix.** A refusal binds every write that would take, reserve or release protected stock without `override_escrow`. Under rules 6, a
  takeover follows a `stock.adjust` by 0 with `requests_recount` for each row with unreserved stock. An admin's node takes a site
  without a successor. A count that has missed the release of a removed holder's share no longer clears its flag.
- **Failed attempts.** The design stopped every holder of such a row. Removing the default owner would then stop all camps until
  each had counted, so the reason `requested` now stops only unreserved stock. My first test of whether an owner works at its site
  left a device without a part while its successor could not write; the model showed that.
- **Tests.** `protected_stock.rs` in the interface tests: `write_without_the_precheck_takes_no_share_of_another_member`,
  `successor_of_a_removed_owner_spends_only_after_a_count`. `protected_rows.rs` in the ledger tests. [The model](../../testing/escrow-model.md).
- **Cost and limits.** One entry per row and connected admin. Rules 5 set no flag. A removed device that is offline still spends, and no
  fix exists: its disk and its messages equal those of a member that is offline, which must be able to spend its share.
