# k17: a waiver is advised, or made by a timer, for entries that still exist

- **Found in** the project's records: an interrupted truck merge made the hubs' status advise `kumo log waive`.
- **Cause.** An entry counted as lost once no linked peer offered it. After 30 days the leader waived it unasked.
- **Fix.** The timer is deleted. A hub neither advises nor accepts a waiver of entries that the fleet table lists as announced for
  upload, until their writer is removed or reports again without them. A device advises one only for its own writes.
- **Tests.** `waivers::an_interrupted_upload_can_be_waived_only_after_its_writer_is_removed_or_wiped` (simulator). No test runs for
  30 simulated days, so the timer's absence is shown only by the deleted code.
- **Cost.** Writes behind a lost entry always need an admin.
- **Later.** That left small uploads and partitions between hubs; see [promises-1](promises-1.md).
