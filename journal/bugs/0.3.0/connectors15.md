# connectors15: `kumo reverse --writer --confirm` reversed nothing and exited with 0

A model tester found it on 2dee6307.

- **How it showed.** A device that had pruned the entries skipped each one.
- **Cause.** Every `not_found` was taken for an earlier reversal.
- **Fix.** Only the refusal of a void entry is skipped. After any other, the command goes on and then fails with it.
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `reversal_of_a_writer_fails_on_a_device_that_lacks_its_entries`.
