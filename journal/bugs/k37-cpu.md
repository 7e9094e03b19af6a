# K37: one link's messages delay those of every other link

- **Found in** the project's records, as "a stolen key's CPU use has no quota". The cause is from reading.
- **Cause:** all links shared one first-in, first-out queue. A member's link may have about 7,000 small messages in it, and
  each of 24 unknown keys about 500. A hub's heartbeat waited for all of them, and an election starts after 750 ms.
- **Fix:** each link has at most 8 events in that queue. Its later ones wait, in order, and enter at the back.
- **Test:** kumo-node: `the_backlog_of_one_link_stays_in_order_and_does_not_delay_another_link`. No flood was measured on
  real processes.
- **Cost:** two hash table lookups per event.
- **Open:** turns count messages, not time, so a stolen key can still use CPU time until it is removed. Its valid entries cannot
  have a time quota: every node must execute them with the same outcome. That remainder has no test, since it needs a timed one.
