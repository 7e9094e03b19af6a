# K36: a stolen key's false report blocks the election of rebooted hubs

- **Found by** the project's records; reproduced in the simulator.
- **Cause.** A `recovering` hub waited without limit for any checkpoint count that a member reported.
- **Fix.** A member now sends a waiting hub a certificate on the control lane. A count that a certificate, a certified
  snapshot or a hub shows is awaited without limit; any other for 60 s without progress, as a non-member's already was. A
  timeout alone would have dropped an honest device with a stalled bulk lane, which an existing scenario forbids.
- **Tests.** `hub_changes::a_false_report_of_checkpoints_does_not_block_rebooted_hubs` (simulator).
- **Cost.** Beyond the fault model, with a stated plan, restored hubs no longer wait for a device that supplies nothing for
  60 s and runs an earlier release or has pruned their epoch.
