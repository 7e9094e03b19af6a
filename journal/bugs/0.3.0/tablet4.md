# tablet4: The wake lock expired during one long message

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** At 19 kbit/s, no `merging` event came for 124 s while bytes arrived.
- **Cause:** Only stored entries and chunks counted as progress.
- **Fix:** Each part of a large message counts too, from its first second.
- **Tests:** `each_part_of_a_large_message_renews_the_wake_lock`, and `wake_lock_expires_during_download.py`, which fails without the fix.
- **Cost:** The lock ends up to 10 s after such a message.
