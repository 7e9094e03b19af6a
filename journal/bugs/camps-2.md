# camps-2: the advice of `recovery_pending` did not work under an old leader

- **Found by:** A model tester, on real processes.
- **Symptom:** A leader of the 0.2.0 preview restarted between two hubs' approvals of an admin. The second hub advised to
  repeat the command, which failed alike there.
- **Cause:** That leader forgets approvals, and ignores the automatic repetition of [operator-20](operator-20.md). It
  lacked the approval of the first hub.
- **Fix:** The message says to repeat the command on each hub where it was run. The old leader still needs that step.
- **Test:** None in the project, since it needs the old release.
