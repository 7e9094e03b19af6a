# K26: digests can be made to collide, and only the writer cleans names

- **Found in** the project's records.
- **Symptom:** a writer can choose two values with one hash, so equal digests do not prove equal views against a stolen
  key. A writer that bypasses the HTTP API can store `north` and a spelling with a trailing space as two sites.
- **Cause:** digests are sums of XXH3 hashes. The rules compare names as bytes.
- **Digests: a cryptographic row hash is no fix.** A model of the digest with BLAKE2b in place of XXH3 still collided: a generalized
  birthday search, with 4,096 values for each of 2,048 keys, found two views with one sum in 97 s of Python. The weakness is the
  128-bit sum. A lattice hash of 2 KiB or a Merkle tree would resist it.
- **A lattice hash is too slow to maintain.** A prototype with BLAKE3's extended output took 1,130 to 1,220 ns per row of 40 bytes on a busy machine, against
  9 to 36 for XXH3, and a change hashes two rows. Moving that to the flush would keep it on every tablet's CPU. Computed on request, it has no advantage over a plain hash.
- **Binding `view_hash` to the signed heads** costs nothing, but views with equal rows would differ, and it would depend on which logs a node keeps.
- **Digests: fixed.** The API's `view_hash` is a [BLAKE3 hash of all rows](../views/view-hash.md), computed on request. The option
  `strong=true` is deleted. Applying costs no more, and the benchmarks now poll lengths through another route. Views under rules 1 to 4 keep their released
  hash until the automatic raise, so that an operator can compare them across an upgrade. `order_hash` is still a sum; `checkpoint_hash` and `heads_hash` [prove an equal order](../views/view-hash.md#the-order).
  The test is `values_with_an_equal_row_sum_have_different_view_hashes`.
- **Names: fixed on the writer's node,** which cleans every local write through `Application::normalize_operation`. The test is
  `a_node_cleans_a_name_that_its_caller_did_not_clean`. The rules still compare bytes. Cleaning there would tie outcomes to one version
  of Unicode, and a rejection would hit old backlogs and stored spellings, while a stolen key could still use look-alike letters.
- **No rule on spelling stops a stolen key.** A check of ASCII spaces could be pinned, but `north` with a Cyrillic `о` is already in its
  cleaned form, as `known_issue_a_clean_name_can_look_like_another` shows. Such a key can also write an earlier release's entries,
  which must keep their outcomes.
