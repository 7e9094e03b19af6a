# quorum-2: a hub restored from an image is `current` without history

- **Found by** a model tester, on real processes: after three such restores, one at a time, 270,000 confirmed entries were on
  no node.
- **Cause.** Only a hub that knew of its loss waited for history. A rebooted image does not know.
- **Fix.** Every recovery waits for complete history.
- **Tests.** `hub_changes::a_hub_restored_from_an_image_is_current_only_with_all_history`.
- **Cost.** A rebooted hub that fast-forwards is out for its download. With a gap that all hubs have, it needs a link to
  every hub, or `trust-disk`, to show `current`, but [not to vote](upgrades-4.md).
