# escrow2: a late delivery had no flag after the recount for a removed or wiped device

A model found it by reading.

- **How it showed.** A device that lacked a protection could have issued a delivery whose receipt no hub had yet. Its removal or wipe flagged
  only the present rows, and the later receipt was shared.
- **Cause.** That of [storage3](storage3.md), whose notice only an owner's loss produced.
- **Fix.** The owner writes the notice for a removed device, and a wiped device writes its own. Recount requests follow its confirmation.
- **Test.** `late_delivery_that_a_removed_or_wiped_device_may_have_issued_needs_a_recount` in the ledger tests.
- **Cost.** One more entry and confirmation per site. Late deliveries of the site's other protected items are flagged too. Any writer can
  write the notice, as it can a recount request.
