# clones-5: a snapshot hides a fork (open)

- **Found by** a model tester, on two real processes that were given one random seed.
- **Symptom:** two copies of a tablet wrote 3 and 6 entries to one log. The longer branch was confirmed, and 250,000
  entries followed. The losing copy returned through a snapshot. No node reported a fork, and the key stayed a writer.
  The lost write showed as confirmed and applied on its own node, but its value was absent.
- **Cause, inferred:** the fast-forward drops stored entries below the snapshot's log length without comparing them.
- **Fix:** none has been tried. The node could send the signed head of those entries as a `Comparison::Branch`, as
  [K4](k4.md) does. It would have to keep that head until a peer with the history has answered.
- **Test:** the script `snapshot_hides_fork.py`.
