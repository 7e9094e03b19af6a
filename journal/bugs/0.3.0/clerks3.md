# clerks3: the next offer of a name ended the flag of a wrong source

A model tester found it.

- **How it showed.** A cancellation of 100 missed the reduction of its offer to 90. The next offer absorbed the early receipt of 10, which ended the flag.
- **Cause.** That flag lasts only as long as the early receipt.
- **Fix.** The line records that a return or a reduction has made it negative. A dispatch that absorbs that and leaves goods in transit stores a flag.
- **Cost.** An early partial return under a reusable name flags both sites too.
- **Limit.** A dispatch of exactly the missing quantity is taken for that of the returned goods, which gives the same entries.
- **Tests.** `next_trip_keeps_the_flag_of_a_cancellation_that_missed_a_reduction`, and the same for a reversal. `fault_tests/shipments/next_offer_clears_flag_of_cancellation.py`.
