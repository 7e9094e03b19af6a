# week5: a short early `handoff.accept` leaves its handoff open

A model tester found it on 2dee6307.

- **How it showed.** 3 of 30 stayed in transit with no loss, and the name stayed blocked.
- **Cause.** Without a visible line, the acceptance expects only what arrived.
- **Fix.** A `handoff.accept` ends its line on a device that sees the offer, so under rules 6 it does in every order. Whichever of the two is ordered last amends the
  acceptance's `expected`. Until its offer arrives, the transit row holds the acceptance's id. An amendment of `expected` ends that. `additional: true` and `shipment.receive` still record a part.
- **Rejected option.** An amendment by the leader: a camp without a hub would keep the name blocked for days.
- **Cost.** 30 bytes per early acceptance until its offer arrives, and a decision row for two periods if it was short.
- **Limit.** If two trips with one name, route and item are open at once, the acceptance ends the one that is ordered first. A device that sees that offer does the same.
  That can book a false loss where rules 5 had none; the goods model showed it in 2 of about 6,000 histories, and excuses it. Under a mistyped name, the rest stays in transit.
- **Tests.** `receipts.rs` in the ledger tests: `short_early_acceptance_ends_its_handoff_in_either_order`, `correction_of_an_offer_ends_the_handoff_of_a_short_early_acceptance`.
