# hubs4: a retry of `kumo waybill receive` ignored a changed `--site` or `--partial`

A model tester gave the lead, and another model reproduced it.

- **How it showed.** Under a used key, the command printed the first receipt although it named another site, or had gained or lost `--partial` or `--arrived`.
- **Cause.** The draft changes once a receipt is saved, so the command compares its options with the saved operation. It compared only the time and the listed quantities.
- **Fix.** It also compares the site, every line's difference, and whether the receipt left goods in transit. Another request reaches the node, which refuses it.
- **Limit.** An operation does not store `--partial`. Once the rest has been received, a retry of the first part without that option still prints the first receipt, and saves nothing.
- **Test.** `a_receipt_with_other_options_is_refused_under_a_used_key`.
