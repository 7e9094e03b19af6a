# lifecycle-7: a merge gives the admin role back to a demoted member

- **Found by** a model tester.
- **Symptom:** a member that the chosen chain had made a reader removed another member.
- **Cause:** a merged change replaced all roles but `confirmer`.
- **Fix:** if the chosen chain itself revoked `admin` or `writer` after the chains diverged, the merging hub limits each
  lost change to the roles that both chains assign, or else `reader`. It does so before it sends the entries to the
  leader, so the request has the same format.
- **Test:** `a_merge_keeps_the_demotions_of_the_chosen_chain`.
- **Cost:** an admin must repeat a lost promotion of such a member.
