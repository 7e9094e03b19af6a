# The simulator's sweep before release 0.3.0

Its first part ran 44,900 fresh seeds in all modes on six builds, against a goal of 100,000, and 14 failed. The last build, 7f4bc564, ran 11,500 with one failure.
A model analysed every failure. A seed may reproduce only on the build that it failed on.

## Bugs

| Seed | Cause | Test |
| --- | --- | --- |
| 410042019, periods | [Two syncs overlapped.](overlapping-syncs.md) | See there. |
| 2000410041035 | A running node found damage in a detached run, and only logged it. It never recovered, so a waiver had no effect. It now stops for recovery, as after any other damaged batch. | `damage_to_a_detached_run_stops_the_storage_for_recovery` |
| 1000410112152 | A merged message that could not be decoded was dropped if its first checkpoint was stored. The device then stayed behind until the next checkpoint. | `a_subscription_restarts_once_the_chain_reaches_a_checkpoint_that_it_has_dropped` |
| 410128089, custom application | A former hub's open calls and its own request for a quorum report shared one timer, so it never sent that, and blamed its uplink. | `a_former_hub_with_open_calls_requests_a_quorum_report`, which is only that seed |

## Cases that the checker still reports

| Seed | Case |
| --- | --- |
| 1000410045002 with periods, 2000410131144 | [Two staged writes](sweep-retired-logs.md#seed-2000031100026-two-staged-writes-out-of-order) are out of order in the own view of a node that has lost both copies of them. |
| 410110043, custom application | By its log, a crash between the two fsyncs and damage to the WAL made a node reload its keys. In an upgraded database, it refused a new write as `retry_undecidable` until then. |
| 1000410184028 | Damage to the history took a node back into the second period after an upgrade. It had kept no record of a log that it started in the third, and refused a new write likewise. The guarantees name only lost keys as a cause. |

## Errors of the simulator

| Seed | Change |
| --- | --- |
| 410011232, custom application | The operator waived nothing for a removed writer, although every hub asked for it. It now does. |
| 410015097, periods | After a simulated crash every read fails, and the dead process panicked at one. That now ends only the process. |
| 2000410023162 | The reply to a waiver took 10.5 s, since the view executed 336 staged writes at about 20 per second. The timeout of 10 s now grows with the injected delay of the view. |
| 2000410095062 | A writer had signed placeholders for entries that the hub had staged, and the hub asked for a further waiver. The operator gave that only after a convergence, which needed it. Only the last waiver must now converge. |
| 410100157 | A node rightly refused a write as `not_writer`, and regained the role while that reply waited for a sync. The checker now looks at every checkpoint during the request. |
| 2000410041171 | In an upgraded database, a node refused a write as `retry_undecidable` when its clone's entries had just arrived. The checker allows that on a node with a clone. |

The checker had excused `retry_undecidable` on any failing disk. It now does so only for a write's first attempt, on a member whose disk was lost, damaged or cloned.

`a_cloned_process_relays_the_winning_branch_beyond_its_own_length` timed out on about one seed in ten. The hub confirmed the relay's fork proof before it got the relayed entry,
which rightly closed the log. A device now receives that entry instead of the hub, and the test runs 30 seeds. It still fails without its fix.

## A further 21,800 seeds

They ran on 7f4bc564, and six failed.

| Seed | Case |
| --- | --- |
| 1000422013043, 1000420022271 | **A bug, fixed in 1c7f4666.** A device had lost checkpoints to damage. The placeholder of an undecoded merged message had the index of the last one, and its hash was compared with that checkpoint's. The device and its hub then reported different chains, and the device stayed behind. The comparison with a chosen checkpoint had the same fault. My first guess, a term of the shorter chain in the position, was wrong. |
| 1000421013002 | By its log, another `retry_undecidable` for a new write, after damage to the history of an upgraded database. |
| 2000421032014 | By its log, another misordered write on a node that has lost both copies. |
| 422015034, periods | Both copies of a block of retired logs were damaged. The hub's process ends then, as documented, and the checker reports that as a panic. |
| 422016018, no plan | **Open.** Without a working majority, a device's status blames its uplink. The cause is not traced. |

## The released code

16,400 further seeds ran on 1c7f4666, and five failed. None is fixed.

| Seed | Case |
| --- | --- |
| 423043059 with no plan, 1423048142, 423064220 | The same status as in 422016018: a device blames its uplink while the hubs have no working majority. No such failure was seen before 7f4bc564, which changed the requests for quorum reports, so that is the suspect. |
| 2000423059166 | By its log, another misordered write on a node that has lost both copies. |
| 1000423067173 | **Not traced.** After a fork, a node answered a write with an entry that its view lacked, in the step in which it stored a checkpoint. Its next write, 160 ms later, did not follow that entry in its own view. If that checkpoint confirmed the entry, the final order is right. |
