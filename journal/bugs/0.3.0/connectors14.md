# connectors14: `kumo reverse --writer` left corrected movements in effect

A model tester found it on 2dee6307.

- **How it showed.** It reported 1 of 1 entries, and the corrected issue stayed.
- **Cause.** It selected entries by their outcome.
- **Fix.** It also takes each rejected entry that a stock card shows as corrected, and names the writer's decisions on other entries.
- **Cost.** One card read for each site and item of the writer's rejected entries.
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `reversal_of_a_writer_includes_its_corrected_movements`.
