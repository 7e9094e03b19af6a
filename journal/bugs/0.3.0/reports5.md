# reports5: One wrong hub of three misdated a tablet's entries

A model tester found it on 38096a34.

- **How it showed.** While the other hubs were down, a rebooted tablet took its time. It was a regression of [rollout4](rollout4.md).
- **Cause.** A device preferred one hub to its own clock.
- **Fix.** It needs two hubs that agree, or a wall clock that is behind its lower bound.
- **Tests.** `isolated_hub_misdates_right_tablet.py`, and `a_device_takes_another_time_only_from_several_hubs_and_keeps_it_across_a_reboot`.
- **Open.** A hub's wrong clock misdates its own lines: `wrong_hub_clock_misdates_own_lines.py` is an expected failure.
- **Later fix.** See [wrong clocks](../../ledger/wrong-clocks.md).
