# trips8: under a reused name, an amendment or an acceptance changed another trip with no flag

Model testers and the goods model found these. They were the limits of [parts5](parts5.md), [trips1](trips1.md) and [week5](week5.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An amendment that merged two trips later reduced the open trip. | A line kept one ended trip, and only after a loss. | It keeps 16 whose receipts differ from their dispatches, for two periods. |
| The same, after an early receipt of either trip, or a corrected dispatch | The row's stamp was that of whichever entry had created it. | Each dispatch stamps the row and the early receipt that it covers. Any other stamp is marked as unknown. |
| The same, if the amended trip had arrived whole | Such a trip has no record, so no rule knows its receipt. | The stamp shows that the open trip is another, and the destination is flagged. |
| An increase stayed in transit, and the loss was too small. | A short receipt followed only a reduction. | It follows an increase too. A part whose writer saw the increase records that. A whole receipt may be a part, so it flags its row. |
| An offline amendment of a part changed the open trip. | A whole part leaves no record. | The amendment records the stamp of the dispatch that its writer saw, in 7 bytes. |
| An acceptance that equalled the offer that it saw hid the loss of another open trip. | It is routine, and leaves no record. | A dispatch of one line records how many receipts of its item it saw. If it has missed one that took another dispatch, it flags the row. |
| Seed 3,022,051,009: an early receipt stayed. | An acceptance expected an offer that another had replaced. | It expects at most what the line has. |
| Seed 3,023,041,753: a false loss | An early receipt had used up two of three offers. | A dispatch that covers only a part of an early receipt marks the line. For two periods, no early acceptance infers a loss there without a flag. |

- **Cost.** A dispatch of one line with a reusable name gains 2 bytes, and reads its receipt row. An ended trip with a difference takes about 45 bytes
  in its transit row. Codes and UUIDs gain nothing, except 5 bytes in a part of an increased dispatch.
- **Rejected option.** Omitting those 2 bytes if the writer saw no receipt: each backlog of rules 5 would then seem to have missed them all.
- **Rejected option.** Following an increase with a whole receipt: a first truck of 60 of 100 gives the same entries.
- **What no node can decide.** Which of two open trips an acceptance belongs to, as in [week5](week5.md). That row is flagged.
- **Tests.** `amended_trips.rs` in the ledger tests, and the four former expected failures. `fault_tests/decisions/random_amendments.py`.
