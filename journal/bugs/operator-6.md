# operator-6: the bundle of another chain was "imported"

- **Found by:** A model tester.
- **Symptom:** The import succeeded, and the hub had none of the bundle's 15 confirmed writes.
- **Cause:** Checkpoints were skipped by index.
- **Fix:** Each is compared by hash or, if the node has pruned it, with the lengths and hashes of the chain's logs. A
  difference is refused, and its certificate halts a hub as that of a longer chain does.
- **Test:** `the_bundle_of_a_shorter_second_chain_is_refused_also_by_a_pruned_device`.
- **Cost:** A repeated import reads the stored history.
- **Failed attempt:** The first version sought the certificate only below the node's checkpoint count, so the bundle of
  a longer chain no longer halted a hub. A test that passed with its fix reverted showed that.
