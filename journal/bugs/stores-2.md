# stores-2: a resolved conflict of a removed writer permits no count below the reservations (open)

A model tester found it on real processes. Rules versions 2 to 4 have it.

- **Cause.** A `writer_revoked` conflict marks its row as disputed only once it is corrected. A resolution says that its goods did not move.
- **Why it stays.** If a resolution marked the row, dismissing a stolen key's entries would let any writer count a holder's reserved goods away. No fix was tried.
  If the goods did move, correct the conflict.
- **Test.** `known_issue_a_resolved_conflict_of_a_removed_writer_permits_no_count_below_the_reservations`.
