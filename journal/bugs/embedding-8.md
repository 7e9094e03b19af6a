# embedding-8: A correction was never a competitor

A model tester found it. A conflict whose stock a `conflict.correct` had taken listed nothing.

**Cause.** Only declared keys were compared, and a correction declares only its conflict.

**Fix.** A correction uses the rows of its conflict's operation. An acceptance or a cancellation also uses the row that it credits.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `a_correction_that_took_the_stock_is_a_competitor`.

**Cost.** One read of history for each correction in the range.
