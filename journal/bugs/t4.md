# T4: the fault check excused missing own receipts

- **Found by** the project's records (eec86e5, 9d43839, ba80ffd).
- **Restored.** A 410 for an own receipt is always a violation.
- **Stricter than before.** After a disk loss, a 404 is excused only until the node has shown a confirmed length past the entry.
  Each such read and each postponed retry is repeated after convergence, and may not stay postponed.
- **Not restored.** The first rule allowed no 503 for an own outcome once the node answered reads. That is false: a wiped
  device that installs a snapshot has a view and no outcomes, and can be cut off before it fetches them. See also [K31](k31.md).
  The 503 is still excused within 60 s of a fault of that node, since any delay can cause a fast-forward. It is no longer
  excused if the node has answered the same request as confirmed, and has kept its disk since.
- **Narrowed further.** A snapshot must be able to have skipped the entry. So the entry is in the final history, the next read of
  that process shows it as confirmed, and the process had not confirmed it earlier, at a time without a recent fault.
- **Tests.** `receipt_is_postponed_only_if_a_snapshot_can_have_skipped_its_entry`,
  `own_receipt_is_never_pruned_and_is_unknown_only_until_a_lost_disk_has_caught_up` and
  `confirmed_receipt_is_postponed_again_only_after_a_disk_loss`.
  `postponed_retry_is_repeated_until_it_is_answered_or_fails_the_run` covers the repetition.
- **Result.** `kumo check --seed 7 --seconds 240 --backlog 20000` had no violation in 121,267 requests, and one such 503.
