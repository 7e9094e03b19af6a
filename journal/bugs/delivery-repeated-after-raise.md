# A delivery counts twice after the raise to rules 5

A waybill of 200 was delivered under rules 4, which refuse a second acceptance. The raise deleted every record of that delivery, so
the repetition became an early receipt, and the destination showed 400 without `needs_recount`. The tests of repeated acceptances
raised the rules only to version 4.

| Option | Result |
| --- | --- |
| Convert the waybills to `receipts` counters | Impossible: versions 3 and 4 store a hash of name and route, and the counter's key needs the name. |
| Keep the tables `y` and `D` for two periods | Not built: each waybill would keep at least two 17-byte keys and several 16-byte identities in snapshots. |
| Shorten each ended waybill to a 6-byte key and two quantities | Chosen. The precheck reads it, and version 2's table `d`, only for a receipt that transit does not cover. |

`acceptance_that_repeats_a_delivery_before_the_raise_is_refused_or_flagged` is the regression test.

The raise has no record of a delivery of version 1, or of one of version 2 before its site's last 64. As under version 4, the node
searches its history for them (`LegacyDeliverySearch`) before it saves a `handoff.accept`.

A repetition that this search misses was only listed as an early receipt. It now [flags both sites](../ledger/shipment-codes.md).
