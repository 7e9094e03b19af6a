# parts16: an amendment is lost if its target's retry wins

A model tester found it.

- **How it showed.** A mistyped receipt was amended on another offline tablet. Its writer was wiped, and its retry merged first. The row was wrong and flagged, and a false loss stayed.
- **Cause.** The amendment names the first attempt, which is now a void `duplicate`.
- **Open; no fix was built.** The rules learn that a request is a duplicate, but not of which entry. The retry's node could write the amendment again, as it reverses repeated writes.
- **Rejected.** The rules could post the amendment's difference although its target is a duplicate. They cannot see whether the retry is a conflict, or was amended too, so the goods could count twice.
- **Tests.** An open case: `fault_tests/decisions/amendment_of_duplicate_is_lost.py`.
