# restore5: after `choose-chain` renames a member, its rights pass to its namesake (open)

A model tester found it on 2dee6307. Merged entries are signed, and name members by text, so a renamed member's site limit and
reservations apply to the other key of that name.

- Refusing the merge once an entry names that member comes too late: the bundle is a stream, and the enrolment is already merged.
- Refusing every collision would make the operator remove a working device before any merge.
- A fix needs either a first pass over the bundle, or an alias that the rules apply to merged entries.

`fault_tests/restore/merge_gives_rights_to_namesake.py` shows it.
