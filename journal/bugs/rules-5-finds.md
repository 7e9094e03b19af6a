# Open finds of the first independent check of rules 5

A model that wrote none of the code found them on real processes. None has a test yet.

| Find | Steps | Proposed fix |
| --- | --- | --- |
| A `duplicate` is applied later | Save a write with an issued key, and let one period start. Wipe the device, and retry offline: the receipt says `duplicate`. Let another period start before the merge. The sequence row has expired, so the retry applies: stock 54 instead of 27, flagged, and a `kv` counter is 2, with no signal. | [Fixed](duplicate-applied-later.md). |
| A late record within 10 minutes | 100 are in stock, and 30 leave. Tablet B counts 70. The connected tablet A records the completed issue 1 s later: 40, with no flag. Offline, the same steps flag the row. | Fixed: see [late records](../ledger/late-records.md). |
| An old retry has no flag | A keyed write of 0.1.0 or the preview is retried after an upgrade and a wipe, and counts twice. | [Fixed](raise-5.md). |
| A conflict loses its goods | An open `handoff.accept` conflict of rules 2 lists its goods before the raise, and none after it. Its correction is right. | [Fixed](transit-after-raise.md). |
| Unexplained rejections | In two of five recorded runs, two acceptances each were `not_found` where the checker's model applied them. | In the one that was inspected, the node was right: the receipt was concurrent with another. |
