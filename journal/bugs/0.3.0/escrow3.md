# escrow3: the release of an unseen reservation used the admin role

A model found it by reading.

- **How it showed.** An admin's node saved a release with `precheck=false` before it had the reservation. The merge released another member's reservation.
- **Cause.** A clerk's scope and the protection of a holder are checked only against a reservation that the node sees.
- **Fix.** Under rules 6, a release that records no `instance` uses no role, so it is `not_owner` unless its writer is the holder.
- **Test.** `release_of_an_unseen_reservation_uses_no_role` in the ledger tests.
- **Cost.** An admin must synchronize before it releases another member's reservation.
