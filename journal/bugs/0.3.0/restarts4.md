# restarts4: A repeated write is not reversed after a second wipe, or after a decision on its first attempt

- **Found by:** A model tester.
- **How it showed:** The movement counts twice, and its row stays flagged `possible_retry`.
- **Cause:** `record_repeated_writes` never pairs two reloaded attempts, and `build_reversal` gives up on any decision on the first attempt.
- **The same kind:** A retry that applied was not reversed if its first attempt was a conflict, so a correction counted it twice. Nor was one that the device had pruned.
- **Fix:** The reload pairs any two attempts with one wide tag. A search of history, on a hub if the device has pruned either, compares their entries, so no record needs the
  write's length. It reverses the later one if both counted, unless a void or an amendment of either follows that one in the order.
- **Open:** After such a decision, both stay, with the flag. A clerk who reverses the first attempt may cancel the repetition, or a write that was wrong.
  The entries are equal in both executions, and the right stock differs. An amendment may likewise correct one attempt, or their sum.
  `known_issue_a_retry_is_not_reversed_after_a_later_amendment` shows it.
- **The lead about the retry's receipt:** An amendment of a reversed retry is `not_found`, which changes nothing. The reversal's `note` now names the attempt to amend.
- **Cost:** One query per pair after each reload, and up to 2^22 entries of history if an attempt has a decision. A pair that is older than that and than the previous period keeps its flag.
- **Tests:** `a_retry_is_reversed_after_a_second_wipe_unless_a_clerk_may_have_cancelled_it`, and `fault_tests/retries/repeated_write_is_not_reversed.py` with and without `--amended`
