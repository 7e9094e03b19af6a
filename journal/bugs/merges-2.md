# merges-2: a merge stopped at a role change

- **Found by:** A model tester, on real processes.
- **Symptom:** After `follow --merge-later` from a pruned device, `choose-chain` stopped at a role change of a member
  that the shared history had demoted or removed.
- **Cause:** The hub could not read the revocation's checkpoint, and so could not tell whether the lost chain had seen
  it.
- **Fix:** The bundle decides: a revocation that it has at the same index is shared, and one that it lacks there is the
  chosen chain's own. A change that grants neither `admin` nor `writer` needs no such check. The advised command keeps
  the role `confirmer` as it is.
- **Test:** `a_role_change_after_a_shared_and_pruned_revocation_is_merged` and
  `a_pruned_removal_that_only_the_chosen_chain_has_stays`.
- **Cost:** The merge still refuses, with the command that lets it finish, if the unreadable checkpoint precedes the
  bundle or is a recovery checkpoint.
