# consensus-11: a large checkpoint header livelocks the elections

- **Found by** a model tester.
- **Symptom:** after an outage with many anchors, or one request that added 12,000 members, connected hubs on slow links
  confirmed nothing more, and filled their links with election messages.
- **Cause:** a header had no size limit. Heartbeats queued behind the `Propose` that carried it, so the leader was
  deposed. Each repeated `Elect` then queued another `Promise` with the same header, and no ballot got one in time.
- **Fix:**
  - A proposal ends at limits on its cuts, logs and membership changes. One membership entry cannot be split, and
    headers that are already accepted must be adopted, so that is not enough.
  - A confirmer's message above 16 KiB takes the bulk lane, where heartbeats overtake it.
  - No copy of a proposal or promise is queued while the first is in transit (`header_transfers.rs`). Meanwhile the
    leader does not count as stalled, and a small `PromisePending` keeps the candidate waiting. Older releases ignore it.
- **Failed attempt:** large messages first went to random relays like small ones. The copy for a hub that was down then
  blocked the link to the only other hub for 77 s. They now use only a relay that has carried the recipient's messages.
- **Tests:** `a_header_that_takes_longer_to_send_than_any_timeout_is_confirmed`, `many_cuts_are_divided_among_checkpoints`.
- **Cost:** a long anchored tail is confirmed in more checkpoints. A large header waits behind queued entries, and is
  sent again after a change of leader.
