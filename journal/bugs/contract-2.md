# contract-2: a waybill that is accepted again counts twice

- **Found by** a model tester, comparing with 0dcaae3.
- **Symptom:** offer 200, accept 190, accept the waybill's 200: the stock was 390, with `needs_recount`.
- **Cause:** since [K19](k19.md), only the last accepted quantity counted as a repetition.
- **Fix:** rules version 4 keeps a row for the offered and the accepted quantity of each delivered offer. The precheck
  refuses an entry that leaves an early receipt with such a quantity, or with that of one of the waybill's last 64 unmatched
  early receipts. The message names `precheck=false`. No outcome changes, and corrections are exempt.
- **Test:** `the_precheck_refuses_an_acceptance_that_repeats_any_earlier_delivery`.
- **Cost:** one or two empty rows per delivery. More second shipments that precede their offer need `precheck=false`.
- **Not covered:** a new quantity, a delivery that the writer has not seen, and, once the name is reused, one whose quantity
  an earlier rules version did not keep. Those still apply with a flag.
