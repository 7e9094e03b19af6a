# week5: a short early `handoff.accept` leaves its handoff open

A model tester found it on 2dee6307.

- **How it showed.** 3 of 30 stayed in transit with no loss, and the name stayed blocked.
- **Cause.** Without a visible line, the acceptance expects only what arrived.
- **Fix.** A `handoff.accept` ends its line on a device that sees the offer, so under rules 6 it does in every order. Whichever of the two is ordered last amends the
  acceptance's `expected`. Until its offer arrives, the transit row holds the acceptance's id. An amendment of `expected` ends that. `additional: true` and `shipment.receive` still record a part.
- **Rejected option.** An amendment by the leader: a camp without a hub would keep the name blocked for days.
- **Cost.** 30 bytes per early acceptance until its offer arrives, and a decision row for two periods if it was short.
- **Two trips at once.** If two trips had one name, route and item, the acceptance ended the one that was ordered first, and booked a false loss with no flag.
  Now a dispatch whose writer had not seen the short acceptance flags the destination, and takes the acceptance over if it has exactly the accepted quantity.
  No early acceptance ends a line to which a correction has added a second dispatch, and the precheck refuses a short one there. [shelves9](shelves9.md) has the record that this needs.
- **What no node can decide.** Two offline devices offer 30 and 25 under one name, and 20 are accepted. Either truck may have arrived, and the entries are the same.
  The goods model no longer excuses such a trip: transit and losses must be right, or the row must have had a flag for it, or still have an early receipt.
- **Limit.** Under a mistyped name, the rest stays in transit.
- **Tests.** `receipts.rs` in the ledger tests: `short_early_acceptance_ends_its_handoff_in_either_order`, `correction_of_an_offer_ends_the_handoff_of_a_short_early_acceptance`.
  `short_receipts.rs`: `acceptance_belongs_to_the_one_of_two_open_trips_that_has_its_quantity`, `acceptance_does_not_end_a_line_that_has_two_trips`,
  `known_issue_an_acceptance_of_one_of_two_open_trips_books_the_loss_of_the_other`.
