# quorum-1: a plan in `kumo.toml` gets no growth record

- **Found by** a model tester, on real processes: three rolled-back volumes of seven hubs confirmed a second chain. It was a
  regression of [K1](k1.md).
- **Cause.** The record was written only above the plan of the genesis record, which is now 255 by default.
- **Fix.** It is written whenever the database has more hubs than its genesis record, since an old disk may have had any
  plan.
- **Tests.** `lost_disks::three_rolled_back_volumes_of_seven_do_not_resume_their_epoch_after_the_plan_was_raised`, now also
  with the default `init`.
- **Cost.** One small sync per start and epoch. More restored images count as lost data, and so need `trust-disk` on the hub
  itself.
