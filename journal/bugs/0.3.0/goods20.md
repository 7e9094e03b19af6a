# goods20: The loss of a returned or diverted shipment was in no report

A model tester found it on 2dee6307.

- **How it showed.** `lost` was 0 at every site.
- **Cause.** A loss was attached to the posting of its own row, and such a receipt posts to another site.
- **Fix.** The destination's row gets a posting with only the loss, also from amendments, corrections and reversals. Cards, the reconciler
  and 0.3.0 skip it.
- **Tests.** `report_lines.rs`: `the_destination_reports_what_a_returned_or_diverted_shipment_lacks`, which failed first.
- **Cost and limits.** The destination shows it as `received` and `lost`. A site index that 0.3.0 stored keeps the omission until the device replaces it ([reports7](reports7.md)).
