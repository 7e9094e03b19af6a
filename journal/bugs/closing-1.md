# closing-1: a power loss on btrfs counts as a restore

- **Found by** a model tester, in a recorded check. An offline device refused writes for 5 s, and an only hub reported lost data.
  No data was lost. 0dcaae3 does not have it.
- **Cause.** `data/origin` was created under a temporary name. If btrfs committed a transaction before the rename, the replay of
  its log unlinked that name, and so set the change time by which a node recognizes copied files. Without such a commit, 27
  images of a mounted file system kept the change time.
- **Fix.** The file is created under its final name, as is `unused-key`. The comparison is unchanged, so no restore is missed.
- **Test.** `an_origin_file_is_not_renamed_after_its_creation`. A mount needs root, so the power loss was checked by hand: a node
  ran on a loop-mounted image with delayed renames and a `syncfs` loop, and the image was copied while mounted.
- **Cost.** None. The record is written last, so the file itself needs no atomic replacement.
