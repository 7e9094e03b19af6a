# The promotion mark takes a request of 20,000 members over the limit

- **Found by** a model tester, as a lead from reading. The simulator reproduced it.
- **Symptom:** the request is refused, but its new hubs stay enrolled as readers.
- **Cause:** the mark is one more change, and the entry's length was checked only after that enrolment.
- **Fix:** the length is checked first, and the error says to divide the request. The limit cannot rise, since every
  confirmer must derive the same effects.
- **Test:** `a_promotion_whose_mark_exceeds_the_change_limit_enrols_no_reader`.
- **Cost:** a request that adds a hub has at most 19,999 members.
