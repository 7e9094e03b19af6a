# clerks5: amending a scanned part without its dispatch books a false loss

A model tester found it.

- **How it showed.** A tablet without the dispatch saved a part of 15 as 35, and amended it. The other 20 became a loss. The stock is right.
- **Cause.** The draft recognizes a part by the goods that remain in transit, and an early receipt has none.
- **Open.** That node cannot decide it: a whole waybill of 35 of which 15 arrived gives the same entries. Only the dispatch tells them apart.
- **Rejected option.** Letting the rules return the loss to transit if the dispatch is greater. A client that amends only `quantity` states a loss, also in a part, and would lose that.
- **Tests.** An open case: `fault_tests/shipments/amended_scanned_part_books_loss.py`.
