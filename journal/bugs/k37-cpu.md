# K37: one writer's entries take the time of all others

- **Found in** the project's records, as "a stolen key's CPU use has no quota". The causes are from reading.
- **Causes.** All links shared one first-in, first-out queue on the core thread. A first fix gave them turns, which counted messages and not time. A hub also
  admitted one writer's valid entries without a limit, ahead of other backlogs.
- **Fix.** Links share the core thread by measured time, and writers share a hub's admission window by recent usage. See [fair admission](../merge/fair-admission.md).
- **Tests.** `a_flood_in_batches_of_any_size_does_not_delay_another_writers_backlog`, which failed before the fix, and
  `a_link_with_expensive_events_keeps_its_order_and_gets_only_an_equal_share_of_the_time`. No flood was measured on real processes.
