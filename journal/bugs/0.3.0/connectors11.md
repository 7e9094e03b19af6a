# connectors11: `;supersede` counted both bodies after a wipe

A model tester found it on 2dee6307.

- **How it showed.** 40 under an issued key and 45 under its superseding key gave 85 after a wipe.
- **Cause.** Only the local record joined the two keys.
- **Fix.** A superseding write is a 422 if the view has the issued number, and `retry_undecidable` if the view may have forgotten
  it or may lack the node's writes. The original is a 422 if the view or a reload has the superseding key.
- **Tests.** `only_one_of_a_write_and_its_superseding_write_counts_after_a_wipe`.
- **Cost and limits.** Open: both count if the first is only on a peer that the wiped node does not reach, since the entries do
  not name each other.
