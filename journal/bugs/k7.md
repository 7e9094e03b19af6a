# K7: a hub is promoted while the holder of the history is unlinked or cannot read it

- **Found by** the project's records (seed 603200631).
- **Cause.** Missing history counted as unobtainable if no linked peer offered it, or the holder replied with nothing.
- **Fix.** A gap is exempt only if every other hub is linked, advertises none of it, and has replied that it lacks both its
  last and its first checkpoint. The first matters because history is authenticated backwards, so one damaged checkpoint
  hides all earlier ones. Otherwise only `trust-disk` on that node waives it, for one epoch; the status says so, and a
  candidate now accepts that command.
- **Tests.** `hub_changes::a_member_without_a_link_to_the_holder_of_the_history_is_not_promoted` and
  `only_the_operator_waives_history_that_its_holder_cannot_read` (simulator).
- **Cost.** With history that is damaged everywhere, or missing while a hub is dead, each change of the hubs needs an
  operator.
