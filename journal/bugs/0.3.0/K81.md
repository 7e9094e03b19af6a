# K81: a dispatch that is amended concurrently with its receipt needed a second amendment

A model tester listed it on 2dee6307.

- **How it showed.** A dispatch of 100 is amended to 10 while an offline tablet receives 10 of 100. Both stock rows are right. The loss of 90 is false, and the name has an early receipt of 90.
- **Cause.** The receipt expected what its writer saw. If it was ordered first, the view no longer had its id.
- **Fix.** Under rules 6, the line's [record](shelves9.md) has the short receipt, and what amendments have subtracted from the dispatch. Whichever is ordered last,
  the rules lower `expected` by as much, but not below what arrived. A later increase of the dispatch restores it. Both sides may amend a typo, in any order.
- **Cost.** That of [shelves9](shelves9.md). A reduced dispatch has a record too.
- **Limit.** A record lasts two periods, and only until the line's next receipt or dispatch. After that, the difference is an early receipt, as before.
- **The refused amendment** is no bug. A greater outflow is prechecked like a new one, the client gets a 409, and `precheck=false` saves it.
- **Tests.** `dispatch_that_is_amended_concurrently_with_its_receipt_leaves_only_the_real_loss`, which failed first, and
  `report_withdraws_the_loss_of_a_dispatch_that_is_amended_concurrently_with_its_receipt`.
