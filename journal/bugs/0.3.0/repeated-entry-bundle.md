# A repeated bundle without checkpoints did not end the wait for its interrupted attempt

A model found this regression by running the earlier testers' scripts again.

- **How it showed.** A rebooted hub imported half of a device's bundle, and then all of it. `trust-disk` stayed `import_unfinished`, and nothing was confirmed.
- **Cause.** A bundle now states its exporter's checkpoint count, also if it has no checkpoint. The hub waited for a bundle that reached that count, which the repetition could not.
- **Fix.** A whole bundle without checkpoints counts up to the count that it states, as far as the hub's own chain has that.
- **Test.** `a_repeated_bundle_without_checkpoints_replaces_its_interrupted_attempt`. The tester's script, on real processes, failed before the fix and passes with it.
