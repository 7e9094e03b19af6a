# Seed 1910000117: a key loses its role twice

- **Found by** a sweep of the simulator, on 3d3d45c.
- **Symptom.** The checker expected `writer_revoked` in a removed device's view, which had executed the write.
- **Cause.** The checker was wrong. The view's checkpoints end while the key lacks its role. The key then regained it, the write was
  confirmed, and the key was removed. The hub's revocation says that the write precedes that removal, and the device gets no
  further checkpoint. It would show an applied write as rejected for good.
- **Fix.** In such a view, the checker expects `writer_revoked` for an earlier entry exactly if that is its confirmed outcome. That
  view also gets its own `heads_hash`.
- **Test.** `a_removed_device_shows_a_write_that_was_applied_between_two_losses_of_its_role`.
- **Cost.** None.
- **Duplicate.** Seed 1911002009, on 18ce523.
