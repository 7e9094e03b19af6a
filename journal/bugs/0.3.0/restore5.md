# restore5: After `choose-chain` renamed a member, its rights passed to its namesake

A model tester found it on 2dee6307.

- **How it showed.** Both chains had enrolled a `tablet-7`. The chosen chain's got the other's site limit and reservation.
- **Cause.** The merge renamed the member, but signed operations name members by text.
- **Fix.** The hub reads the whole bundle first. It refuses the merge if an unmerged operation names a member whose name the
  bundle gives to another key, or for which an earlier merge has made a suffixed name. The message says how to free the name.
- **Rejected.** A check while merging comes too late, since the enrolment or the operation is merged by then. Refusing every
  collision would remove working devices needlessly. An alias in the rules would not protect a fleet before its raise.
- **Tests.** `crates/kumo-cli/tests/interface/disasters/merged_members.rs`: the two tests that end in
  `to_another_key_of_the_same_name`.
- **Cost and limits.** A temporary copy of the bundle, and a second pass. An interrupted upload merges nothing. The operator must
  enrol one device again. If an earlier bundle has renamed the member already, the later operations apply to neither key, so an
  admin sets that member's sites again. While both names exist, the merge of a later split can be refused needlessly.
