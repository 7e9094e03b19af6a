# D16, T14: a second report of a delivery under a free-form name

A model tester listed them on 2dee6307. No fix is possible.

- **Another quantity.** `WB-2` delivered 200, and a tablet that sees no open offer accepts 190 under that name. Either the clerk repeats the delivery, or the next trip has arrived before its offer.
  The entries are the same until that offer merges. Release 0.3.0 accepts the second case, so a refusal would break its programs. The receipt counts, and flags both sites.
  `known_issue_a_waybill_that_is_accepted_again_with_another_quantity_counts_twice` shows it. A shipment code has no such limit.
- **A collision of the 40-bit hash.** A UUID's early receipt is refused with a probability of about 10^-6 per million recent deliveries. Asking a hub would not help, since a node that reaches
  one has the dispatch. Nothing is saved, and the refusal names `additional`, which saves it. Storing the goods' digest for every delivery would cost 3 bytes each.
