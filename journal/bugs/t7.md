# T7: the storage fuzzer no longer damaged one of two hubs

- **Found by** the project's records (d83c23c).
- **Fix.** Every input runs with two hubs and with three.
- **Not restored.** The old check required that two hubs resume with no operator after one lost data and both rebooted. That
  is unsafe: the damaged hub may have forgotten a checkpoint, and the other cannot tell that it is no restored image
  ([K29](k29.md)). So after 10 s, the target runs `trust-disk` on each of the two whose status asks for it. It does so only if a
  hub's files changed outside its snapshot, and its storage finds that it may have lost a vote or a checkpoint. After any other
  damage, and with three hubs, the nodes must converge with no operator.
- **Result.** The seeds, the regression inputs and 323 random inputs that damage a hub pass. 1,500 passed while any
  change of a file allowed the operator.
- **Cost.** An input takes about twice as long.
