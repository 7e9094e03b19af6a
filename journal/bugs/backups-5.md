# backups-5: `choose-chain` dropped a readmission whose name was reused

- **Found by:** A model tester.
- **Symptom:** The command succeeded, the member stayed removed, and its confirmed write became `writer_revoked`.
- **Cause:** The merge ignored `NameTaken`.
- **Fix:** The merge stops before that entry and says how to free the name. The member gets no suffix: every released
  node rejects a change that renames a key.
- **Test:** `a_readmission_is_refused_while_another_key_has_the_name`.
- **Cost:** The operator must enrol the namesake again with a new key and name.

`the_write_of_a_readmitted_member_is_merged_once_its_name_is_free` checks the whole merge on real processes.
