# D22: with more than 64 writers, an unlimited device gets no share (open)

A model found it among the limits that release 0.3.0 documents.

- **Cause.** No replicated row says where an unlimited device works.
- **Mitigation.** A device that is limited to its site gets shares in a fleet of any size, and a refusal names `member.set_sites`.
  Hubs get no share at a site with a device ([rollout2](rollout2.md)).
- **Open.** Shares on request, or by a device's own `--site`, need a new operation, and were not built.
