# reports2: A tablet copied an only hub's wrong time

A model tester found it on 38096a34.

- **How it showed.** Both then counted as two machines that agree, and a true date was misplaced with no flag. It was a regression of
  [rollout4](rollout4.md).
- **Cause.** A device preferred one hub to its own clock.
- **Fix.** It needs two hubs that agree, or a wall clock that is behind its lower bound.
- **Tests.** `wrong_hub_clock_misplaces_late_record.py`, and
  `a_device_takes_another_time_only_from_several_hubs_and_keeps_it_across_a_reboot`.
