# rights1: shares did not follow the balance or the devices of their site

A model tester found it on 2dee6307.

- **How it showed.** After a receipt of 100 was amended to 11, two tablets issued 11 each, both `guaranteed`. A tablet that joined
  later got no share.
- **Cause.** A draw was compared with the whole row, and the planner only divided unreserved stock.
- **Fix.** The precheck deducts the row's whole deficit from each holder's right, and refuses a flagged row. Holders return what
  exceeds their equal part: a quantity under rules 6, and the whole share under rules 5. The model's condition for a return raced
  with the owner's refill, so a holder returns only once the owner has nothing to refill.
- **Tests.** `spenders.rs` in the ledger tests: `holders_deduct_the_deficit_and_return_their_excess`,
  `later_device_gets_an_equal_part`.
- **Cost and limits.** A flag stops a protected row until a count, a reconcile or an override. [D4](D4.md) exempts holders from
  a requested recount.
