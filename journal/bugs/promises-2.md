# promises-2: the fleet table reports a lost contact late

- **Found by** a model tester, in one recorded run on field links. That run cannot be repeated.
- **Symptom:** four hubs listed a cut-off device as connected for 15 to 19 s. The manual says about 10 s.
- **Causes, from reading:** a link between hubs or within a site was never reported as silent, although over QUIC it
  stays open for 30 s during a transfer. On an uplink the report waited for twice the measured delay, which a slow
  handshake raises to 20 s. Whether one of them caused that run is not established.
- **Fix:** every link is reported as silent after 8 s without a byte. It closes no earlier than before.
- **Test:** `a_link_with_a_long_timeout_is_reported_as_silent_within_eight_seconds`.
- **Cost:** an idle link with a round trip of 5 s or more can be reported as silent for a moment.
