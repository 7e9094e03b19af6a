# The health of the fleet

## The problem

With one of three hubs dead, `kumo status` said "Confirmation is working", and `kumo_problems` was 0. A hub knew the last contact of every member, but not whether another hub
may vote, nor how far that hub's camps lag.

## Decisions

- **Hubs push a report every 15 s.** Asking all hubs at each scrape would wait for the dead one, and cost 210 signed requests for each round of 15 hubs.
  A report has about 12 bytes, and as many for each lagging camp.
- **A lag is a time.** A count of entries says nothing without the fleet's rate. Each hub keeps up to 1,024 samples of when it knew of which checkpoint count, which give a day's lag within 3%.
- **A camp's position is what its hub has queued for it.** My first design used the count in the camp's status, but a device does not acknowledge what its hub has sent.
  Every camp would have looked late, and acknowledgments would cost bytes on a metered link.
- **A dead hub is a warning in the status, and no problem.** The fault checkers accept any problem as the explanation of a stall, so a dead hub in that list would have weakened them.
  `kumo_problems` still counts it, since the manual has always said to alert on that metric.
- **The command records a backup.** The hub cannot tell a courier's partial bundle from an increment, nor whether the client has stored the response.
  Hubs share its wall-clock time, because an age would shrink by the link's delay at each exchange.
- **Only the 20 worst sites have a series.** With 1,500 sites and 15 hubs, two series for each would be 45,000.
- **Recounts are counted by a scan**, which takes 0.1 s for a million rows. A result is reused for 50 times its cost. A counter in the view would have changed the rules.

## What is left

A device's status does not name a dead hub while a majority works.
