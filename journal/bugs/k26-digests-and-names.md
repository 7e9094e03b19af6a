# K26: digests can be made to collide, and only the writer cleans names (open)

- **Found in** the project's records.
- **Symptom:** a writer can choose two values with one hash, so equal digests do not prove equal views against a stolen
  key. A writer that bypasses the HTTP API can store `north` and a spelling with a trailing space as two sites.
- **Cause:** digests are sums of XXH3 hashes. The rules compare names as bytes.
- **Digests: no fix was tried.** Certified snapshots contain the digest, so another hash needs a format that old and new hubs
  agree on. `known_issue_chosen_values_collide` is expected to fail.
- **Names: fixed on the writer's node,** which cleans every local write through `Application::normalize_operation`. The test is
  `a_node_cleans_a_name_that_its_caller_did_not_clean`. The rules still compare bytes. Cleaning there would tie outcomes to one version
  of Unicode, and a rejection would hit old backlogs and stored spellings, while a stolen key could still use look-alike letters.
