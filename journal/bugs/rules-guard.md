# The rules could rise while a hub was too old for them

- **Found in** the project's records, while version 3 became the default.
- **Cause.** The guard went by the package version, which three builds share, and by a hub's last report. The library and promotions had none.
- **Fix.** Before a raise or a promotion, the replica probes the running hubs, which sign that they implement the version. For the status and the
  automatic raise, a node appends `+rules.N` to its reported release. A new field was rejected, because earlier releases close the link on one.
- **Tests.** `no_order_of_a_raise_and_a_promotion_leaves_a_hub_with_older_rules`, and those of `http/rules.rs`. On real processes, hubs of
  0dcaae3 and 9120132 were refused as old, as downgraded and as new hubs.
- **Cost.** A raise needs every hub connected, not only a quorum. No earlier build can be promoted.
- **Limits.** A hub that is downgraded after its answer stops applying entries. An admin on an earlier build can promote an old node until the raise is confirmed ([raise-1](raise-1.md)).
