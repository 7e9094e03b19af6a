# outages-3: hubs with full disks called each other unreachable

- **Found by:** a model tester (`full_hubs_report_each_other_unreachable.py`).
- **Symptom:** After a reboot of three hubs with full disks, status listed linked hubs as unreachable, and pointed to a takeover.
- **Cause:** Since [faults-5](faults-5.md), a hub that cannot save its vote answers pre-votes. It sends none, so two such hubs
  exchanged no message.
- **Fix:** It sends a refusing `PreVoteReply` instead of each `PreVote`. That has its own nonce, so every release records the
  sender as reachable and ignores the rest. A real pre-vote was rejected: grants would start a ballot that the hub cannot save.
- **Test:** `hubs_with_full_disks_report_only_a_stopped_hub_as_unreachable`.
- **Cost:** One small message per heartbeat interval and hub, while such a hub has no leader.
