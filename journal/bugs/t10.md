# T10: forked nodes could lose every write, and damaged ones could fail for ever

- **Found by** the project's records (2089e34).
- **Forks.** A forked node's write may be lost only if its log is closed or its key is removed.
- **Writes.** Damage excuses a refused write only while the view store is corrupt, or if the storage has stopped.
- **Reads.** After convergence, each member must read all of its stored history within the timeout. From then on, earlier damage
  or a full disk excuses no failed read, refused write or stop. A new last phase disables a minority of hubs, requires that the
  others confirm although they were damaged, and writes and reads on each repaired node. Before that, a damaged node may still
  fail any read.
- **Wrong first attempts.** Both failed on a correct product.
  - A write was excused only if the store was corrupt at its reply. The old view stays in use during a rebuild, and a reply can
    follow the failed read by some milliseconds.
  - A device counted as repaired once its history could be read through the view. The view's cache hid damage in 5 of 1,500
    seeds, so the check reads the stored records too.
- **Test.** Every simulator run. The sweep also found [a lost write that was not reported](seed-1000000601415.md).
