# lifecycle-1: an image from before the first start votes as a new key

- **Found by** a model tester, on real processes: one restored hub of three confirmed a second issue of the same units.
- **Cause.** `data/unused-key` alone showed that the key had never voted, and an image keeps its inode.
- **Fix.** The record only names the runtime directory of `init`. The key is unused only if the empty marker of this boot is
  still there, and the first start consumes it. A boot id in the record would have missed a volume that is rolled back after
  a logout.
- **Tests.** `lost_disks::an_image_from_before_the_first_start_does_not_vote` (real processes).
- **Cost.** A first hub that reboots between `kumo init` and its first start needs `trust-disk`, as its status says. Other
  nodes catch up as before.
