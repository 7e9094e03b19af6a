# merges-2: a merge stopped at a role change, and named no member

- **Found by:** A model tester.
- **Symptom:** After `follow --merge-later` from a pruned device, `choose-chain` stopped. The error named neither the
  member nor the roles, and advised an import that the hub refused.
- **Cause:** `UnknownRevocation` had only the checkpoint's index, and its advice predated the fix of backups-1.
- **Fix:** The error has the whole `kumo member add` command, and advises no import.
- **Test:** `a_merge_that_lacks_a_revocation_names_the_command_that_lets_it_finish`.
- **Cost:** None.
- **Still open:** The merge still stops, also if the change only reduces roles. From the code, not reproduced: the command
  does not suffice if one part of the bundle gives that member two different sets of roles, and it also changes the role
  `confirmer`, or is refused, if the member is a hub on only one of the chains.
