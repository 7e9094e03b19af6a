# A removed writer's uploads withdrew the offer of a waiver

- **Found by:** The simulator, with seed 2000530000239. Its operator was then made to wait, which [a review](changed-tests.md) called weaker. A model scripted the case.
- **How it showed:** After each repeated upload, the hub's status omitted the blocked writer, for a time that doubled from 0.25 s. The other hubs then named it as a holder.
- **Cause:** A refused run counts as an offer of its predecessors. The removed node answered that it lacked them, and its next upload renewed the offer.
- **Fix:** A link's refused run counts once. The simulator's operator no longer waits.
- **Limit:** The first upload on a new link still counts until that answer.
- **Test:** `the_repeated_uploads_of_a_removed_writer_do_not_withdraw_the_offer_of_a_waiver`, which failed without the fix.
