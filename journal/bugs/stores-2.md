# stores-2: a resolved conflict of a removed writer permits no count below the reservations (open)

A model tester found it on real processes. Rules versions 2 to 4 have it.

- **Cause.** A `writer_revoked` conflict marks its row as disputed only once it is corrected. A resolution says that its goods did not move.
- **Why it stays.** If a resolution marked the row, dismissing a stolen key's entries would let any writer count a holder's reserved goods away.
  If the goods did move, correct the conflict.
- **No fix on the writer's node.** The frozen rules apply such a count only on a flagged or disputed row. The node could only add a flag to the resolution,
  which has the same effect, or save the refused count, although the client asked for a precheck. After the resolution the ledger equals one with an
  unrecorded loss, whose count is refused too. The refusal is an error, so no client takes the count for saved.
- **Recovery.** Save the count with `precheck=false`, which flags the row, and count again
  (`saved_count_permits_a_count_below_the_reservations_after_a_resolved_conflict`).
- **Test.** `known_issue_a_resolved_conflict_of_a_removed_writer_permits_no_count_below_the_reservations`.
