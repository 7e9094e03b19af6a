# breaker-2: a wiped hub refused the chosen chain

- **Found by** two model testers, on real processes; the second named it choices-2. It was a regression of c44a91f7, an attempt at the rest of [intake-4](intake-4.md).
- **Symptom.** A hub had followed a pruned device and run `choose-chain`. After a wipe it refused a device with the chosen chain, both
  reported another chain, and `trust-disk` then confirmed an empty one.
- **Cause.** The attempt recorded the first abandoned checkpoint that is not known to be shared. The shared count is only a lower bound, so
  that checkpoint was on both chains. Such a hub has nothing that gives the exact index.
- **Fix.** The attempt is undone, since refusing the right chain takes fewer faults than the bug that it fixed.
- **Test.** None: the code is gone. The tester's script passes again.
