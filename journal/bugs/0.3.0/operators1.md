# operators1: `choose-chain` refused a bundle in which a lost tablet was replaced under its name

A model tester found it. The check of [restore5](restore5.md) caused it, so 0.3.0 lacks it.

- **How it showed.** The abandoned chain had removed `tablet`, and enrolled a new `tablet` with a site limit. The merge was refused. Its advice, to remove
  the old tablet first, turned that tablet's confirmed writes into conflicts.
- **Cause.** The check compared each enrolment with the chosen chain's present members, although the merge would first remove the old key.
- **Fix.** A name is free once an unmerged removal in the bundle states the key that has it on the chosen chain. A hub's name never is, since the chosen chain keeps its hubs.
- **Limits.** A removal by release 0.1.0 states no key, so that merge is still refused. So is one whose single entry both removes and enrols.
- **Tests.** `a_merge_accepts_a_name_that_only_the_lost_chain_has_reused`, which failed first, and `fault_tests/chain_recovery/merge_refuses_replaced_tablet.py`.
