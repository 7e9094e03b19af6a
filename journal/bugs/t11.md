# T11: regression tests that showed nothing, and a flaky test

**Found by** the project's records.

**Seeds.** Any change of timing changes what a seed does. The comment of the simulator's `REGRESSION_SEEDS` now says that they
are only further fixed runs. It no longer says that the journal lists each (three are not listed), or that each has a scripted test.

**Directed tests.** Each of these failed with the named part of its fix disabled:

| Bug | Disabled | Test |
| --- | --- | --- |
| K2, K3 | The fsync of `integrity/synced-end`, and the detection of its loss | `a_write_survives_a_power_loss_and_damage_to_the_checkpoints_of_its_own_sync`, `a_truncation_at_a_power_loss_is_reported_even_if_the_next_start_crashes`, `a_truncation_is_reported_despite_any_damage_to_the_synced_end` |
| K4 | Sending the proof of a short branch | `a_losing_branch_that_ends_below_the_confirmed_length_removes_its_writer` |
| K27 | Repeating the read | `a_read_of_damaged_history_waits_for_its_repair` |

**QUIC.** `messages_of_every_size_cross_a_quic_link` passed 60 of 60 runs, four at a time, at a load of about 50 on 32 cores. Its
[probable cause](../merge/quic.md#a-test-that-failed-once), a UDP port in use, was fixed earlier and remains unproven.
