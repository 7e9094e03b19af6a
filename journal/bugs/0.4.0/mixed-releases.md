# Faults and mixed releases against credit, rows and site escrow

The tester was a model that wrote none of the code. It ran real processes of four builds after release 0.4.0, on two cores of an overloaded machine,
so only answers and counts are reported. The clusters had at most 5 hubs and 360,000 operations.

## Bugs

Release 0.4.0 has none of them. It has no holds of other spellings, so that script does not apply to it. Each script in `fault_tests/` passes with `--control`.
The causes are those before [the fixes](../../ledger/site-escrow.md#regressions-of-the-first-version).

| Script | What happened | Cause, from reading the code |
| --- | --- | --- |
| `escrow/refused_demand_strands_shelf` | A laptop's issue of 90 was refused. The camp later passed it all 90 units, and could issue none. | Only a movement or its writer ends a demand, and a newer one cannot take back what an offline node holds. |
| `retries/refused_retry_is_saved_later` | A retry got "nothing was saved", and its first attempt was then saved. | The cache of failed waits refuses a request whose key still waits. A closed connection cancels the first attempt. |
| `escrow/escrow_passes_to_absent_tablet` | Nobody could spend a first delivery, although a tablet of the site was online. `site.set` did not help. | The successor is the first member that has ever stated the site. |
| `clocks/fast_hub_clock_raises_rules` | A hub's clock was a year ahead. The rules were raised, and a tablet of 0.3.0 that had just written answered 503. | After a restart, the ages of both the contact and the write come from the wall clock. |
| `escrow/held_spelling_blocks_protected_stock` | A held row could not be disposed of, and `first_expiring` was refused, with every holder connected. | The precheck compares spellings, and the planner exact names. |
| `escrow/old_owner_waits_for_absent_laptop` | An owner on 0.4.0 refused a new item's first delivery. | It reads the new mask as stock at every site. |

The first version of the clock's script showed its bug in only one of three runs of one build. It now waits before and after the restart.

The fleet backlog also overstated a merge, by up to a third, after a camp's relay was killed. Probably two hubs then count that camp. That has no case.

## What held

| Experiment | Runs | Result |
| --- | --- | --- |
| `upgrades/random_return`: 150,000 to 360,000 operations through slow downlinks | 11 seeds | Every write was confirmed once, digests were equal, and 91 sampled receipts per device matched the hub's. |
| `upgrades/check_spilled_backlog`: 80,000 entries of 800 bytes in four logs, stored by 0.4.0 | 1 | The same digest after the upgrade, and a whole merge despite a kill. |
| `upgrades/random_shifted_tail`: holds, limits, role changes and period starts ahead of a tail | 6 seeds, 2,000 steps | The same digests and history as 0.4.0. |
| `counts/random_reconciler_comparison`: the same bundles on both releases | 3 seeds | Equal quantities and flags. Two flags first differed, also between two hubs of 0.4.0, until the script padded both to nearly one length. |
| `escrow/random_site_owners`: partitions, restarts and upgrades | 10 runs of 120 steps | No unit was spent twice, and the planners stopped. The whole shelf was refused under rules 5, which have no demands, and in one run whose demands took over 5 s under load. |
| `counts/random_shelves` with three hubs, wrong clocks, wipes and periods | Seed 4711 | No wrong stock. Two items kept goods in transit, one after a part was corrected before its dispatch. That was not compared with 0.4.0. |
| `kumo check --backlog 20000`, three times with `--upgrade-from` | Seeds 9101 to 9104 | No violation. |
| `kumo bench return` with a lost leader and a paused hub | Seed 77 | Verified. |
| A backlog of 30 MB at a follower whose link to the leader is cut, one-way, or 30 kB/s | 3 | Merged. On the slow link, 0.4.0 had confirmed 2,840 of 30,000 entries after 100 s. |
| 120 MB wait for credit at one hub, which then loses the majority for a minute, or is restored, wiped or demoted | 5 | Merged, also from devices on 0.4.0. Without the majority, the hub had taken every backlog within 30 s. |
| A repeated amendment or reversal, after a count, an adjustment, or the same decision on a second node | 1 | Each quantity was right. |

The returns covered old camps with new hubs, mixed hubs, mixed camps, and upgrades during the merge. Their faults were killed leaders and relays, wiped hubs and devices,
paused and split hubs, a flapping uplink, and a reboot of all hubs with `trust-disk`.

## Not tried

Restores of devices in the middle of a return other than those of `kumo check`, full disks, and the console. Periods and log generations were shortened, but no run checked
that a log was retired. No run checked that a hub paused an upload.
