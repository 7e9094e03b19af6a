# K26: digests can be made to collide, and only the writer cleans names (open)

- **Found in** the project's records.
- **Symptom:** a writer can choose two values with one hash, so equal digests do not prove equal views against a stolen
  key. A writer that bypasses the HTTP API can store `north` and a spelling with a trailing space as two sites.
- **Cause:** digests are sums of XXH3 hashes. The rules compare names as bytes.
- **No fix was tried.** Certified snapshots contain the digest, so another hash needs a format that old and new hubs
  agree on. Cleaning names in the rules changes released outcomes, and would tie outcomes to one version of Unicode.
- **Tests:** `known_issue_chosen_values_collide` and
  `known_issue_the_rules_accept_a_name_that_its_writer_did_not_clean`, expected to fail.
