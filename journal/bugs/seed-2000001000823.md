# Seed 2000001000823: an offer that no peer could serve blocked a waiver

- **Found by** the simulator.
- **Symptom.** The hubs refused a waiver for good, and named each other as holders of the missing entries.
- **Cause.** A removed device uploaded a run that follows a destroyed one. The receiver records such a run as an offer of everything before it.
  The reply to its request could only raise that offer's end, unless the sender had nothing left, and a removed device never sees a confirmation.
- **Fix.** The reply replaces the offer, unless a newer offer has overtaken it.
- **Test.** `a_run_after_a_gap_leaves_no_offer_of_the_entries_that_its_sender_lacks`.
