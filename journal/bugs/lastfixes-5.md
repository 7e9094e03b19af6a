# lastfixes-5: a lagging device downloaded and discarded one run of every log

- **Found by:** A model tester, on real processes.
- **Symptom:** A truck had unconfirmed entries in 20 logs. On a slow link, a lagging tablet downloaded them twice.
- **Cause:** The fix of [camps-1](camps-1.md) requested one entry of every log at once. Each reply is a whole run, and all were refused.
- **Fix:** Until the node has reached the peer's position, a link has only one first request for a log outstanding. The next one
  needs an idle link again, so checkpoints and snapshots go first. Further requests for a log are not limited, so none starves another.
- **Test:** `the_logs_of_a_device_that_is_ahead_are_probed_one_at_a_time`.
- **Cost:** Behind a relay that cannot supply its checkpoints, each log starts a round trip after the previous one, and 2 s
  later if the reply was large. While the link is idle, one run per round trip may still be discarded.
