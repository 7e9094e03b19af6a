# K10: a hub that is reverted with its memory votes as `current`

- **Found by** the project's records, on 0.1.0.
- **Cause.** The revert takes the process, its disk and its marker back together.
- **Fix.** None for a revert with memory. A marker that is put back as a file was already recognized, and a reverted process
  already stops at a certificate with a vote that it forgot.
- **Tests.** `counterexamples::known_issue_a_process_that_is_reverted_with_its_memory_votes_again` (expected to fail).
- **Cost.** None.
- **Why no fix exists.** Take hubs A, B and C, with A unreachable. Either B was paused, or it voted with A and was then
  reverted. B and C have the same state and see the same clock jump in both runs. The first must confirm, since B and C are
  an intact majority, so the second does too. Only the hypervisor knows the difference. Reading its generation id was not
  attempted: it needs virtual machines to test, and not every hypervisor has one.
