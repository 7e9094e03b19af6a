# faults-5: a linked hub with a full disk is reported as unreachable

- **Found by** a model tester, on real processes, after a reboot of all hubs.
- **Cause.** A hub that cannot save its vote sent no message.
- **Fix.** It answers pre-votes, and refuses them. The status of a lasting election sends the operator to each hub's status,
  and names a full disk as a cause. The report has no field for which hub that is, since earlier releases must decode it.
- **Tests.** `hub_changes::a_linked_hub_with_a_full_disk_is_not_reported_as_unreachable` (simulator).
- **Cost.** None.
