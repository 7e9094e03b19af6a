# T13: On slow links, a device reports a lost quorum for more than 10 s (open)

- **Found by:** A model, in an audit of changed tests.
- **How it shows:** Every link has a one-way delay of 2 s. The leader reaches five hubs only through a sixth, and the other eight lose power. In three seeds, the hubs
  reported a quorum for 6 to 8 s, and the last device for 8 to 10 s. Other seeds reach 11 s.
- **No bound below 10 s exists there.** A follower that loses its own links to those eight cannot tell their failure from a partition in which the leader still has them.
  Only the leader can, 2 s after the loss at the earliest. Its report then crosses four links: to the sixth hub, a follower, a relay and a device. That is 10 s with no timeout at all.
- **What holds:** The promise of 10 s is for the refusal of a membership change, which needs a fresh round trip and does not rely on this report.
- **Test:** `known_issue_a_device_on_slow_links_reports_a_lost_quorum_for_more_than_10_seconds`.
