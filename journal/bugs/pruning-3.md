# pruning-3: short contacts never complete a download

- **Found by** a model tester.
- **Symptom:** in five contacts of 8 s with a hub that had backfilled its history, a tablet received 3.9 MB and
  committed nothing.
- **Cause:** that hub stored one certificate per 2 MiB. A node commits only at a certificate, and discarded the
  uncertified checkpoints with their link. Any node that had caught up by subscription was a similar source, with one
  certificate per 192 KiB. Also, the first message on a link had 64 KiB.
- **Fix:** a node keeps those checkpoints in memory, and sends `UncertifiedEnd` before its next `Subscribe`. A source
  with the same hash continues there. Messages start at 4 KiB and double. A backfill keeps a certificate per 32 KiB, for
  devices that restart or run an earlier release.
- **Rejected:** subscribing from the later index. A source takes that index for the peer's committed count, which
  guards changes of the hubs.
- **Test:** `contacts_that_are_too_short_for_the_next_certificate_complete_a_download`.
- **Cost:** one more comparison tag, which earlier releases ignore, up to four more certificates per connection, and a
  certificate per 32 KiB of backfilled history.
