# camps-1: a lagging device downloaded and discarded the same entries repeatedly

- **Found by:** A model tester, on real processes.
- **Symptom:** On a slow link to a device that was ahead, catching up took over twice the time and the bytes.
- **Cause:** The fix of [intake-1](intake-1.md) requested every offered entry once the link had been idle for 2 s, as it is
  while a snapshot is negotiated. It refused those that follow uncompared checkpoints, forgot why, and requested them again.
- **Fix:** The link records the first refused run of each log, and the checkpoint count that it needs. Nothing from there on
  is requested on that link until it can be stored. An offer names no checkpoint count, so until the node has reached the
  peer's position, a log's first request is for one entry, and each further one at most doubles the stored part of the offer.
- **Rejected:** A longer idle time. Any value fails on some link, and with a relay that cannot supply its checkpoints.
- **Test:** `refused_entries_are_requested_again_only_after_their_checkpoints`.
- **Cost:** The reply to one such request per log is still discarded: usually one run, of up to about 64 KiB. A backlog that
  can be stored from a device that is ahead takes a round trip per doubling. With many logs, this caused [lastfixes-5](lastfixes-5.md).
