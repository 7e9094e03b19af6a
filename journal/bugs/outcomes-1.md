# outcomes-1: a hub of an abandoned chain could supply outcomes

- **Found by:** A model reviewer, by reading.
- **Symptom:** None was seen on real processes. A merged entry has the same id on both chains, and a hub answered any
  member whose link was not known to be diverged.
- **Cause:** Neither the request nor the reply named a chain.
- **Fix:** A request ends with its chain's count and hash. A hub that is behind it, or contradicts it, replies with no
  outcome.
- **Test:** `outcomes_are_not_served_to_a_node_of_another_or_a_longer_chain`.
- **Cost:** About 20 bytes per request. A hub or a relay of an earlier release drops the check.
