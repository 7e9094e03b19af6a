# connectors11: `;supersede` counted both bodies after a wipe

A model tester found it on 2dee6307.

- **How it showed.** 40 under an issued key and 45 under its superseding key gave 85 after a wipe.
- **Cause.** Only the local record joined the two keys.
- **Fix.** A superseding write is a 422 if the view has the issued number, and `retry_undecidable` if the view may have forgotten
  it or may lack the node's writes. The original is a 422 if the view or a reload has the superseding key.
- **Tests.** `only_one_of_a_write_and_its_superseding_write_counts_after_a_wipe`.
- **A peer that the wiped node has not reached** may have the only copy of the first write, and both then counted. A node therefore never supersedes a key from before its last loss. The test is `a_wiped_device_does_not_supersede_a_write_that_only_an_unreachable_peer_has`.
- **Cost and limits.** After a loss, `;supersede` of an older key is `retry_undecidable` even if that key is unused. The client retries the original instead.
  For an original that is sent after its superseding write, see [restarts1](restarts1.md).
