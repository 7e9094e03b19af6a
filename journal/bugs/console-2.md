# console-2: A count missed movements that cancel out

A model tester found it. While the dialog showed 100, 30 were issued and 30 received. A count of 70 was confirmed with no flag.

**Cause.** The console sent only `observed_quantity`, and the node recorded the row's revision at the save.

**Fix.** `/v1/stock?instances=true` gives a checksum of the row's quantity and revision, or of its inflow counter if it has no revision. A count may pass it as `instance`. If it differs, the writer's node records a revision that no row reaches, so the frozen rules 2 set `needs_recount`, also on older nodes.

**Test.** `crates/kumo-cli/console/test/previews.test.js`, and `crates/kumo-cli/tests/interface/derived_reads.rs`: `a_count_with_an_instance_detects_every_movement_since_the_read`.

**Cost.** At a site with over 256 rows, an inflow into another row of the same hash bucket during the dialog also requests a recount.
