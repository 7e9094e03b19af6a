# tablet2: A mistyped link or a lost Keystore key blocked a join

A model tester found it on 2dee6307.

- **How it showed.** The enrolled key of an interrupted join was deleted, and an undecryptable attempt failed every later
  invitation.
- **Cause.** `joining/` was deleted for any other token, and an error in reading its token ended the join.
- **Fix.** Other attempts wait in `interrupted/` until a join completes, and an undecryptable one is replaced.
- **Tests.** `mistyped_link_destroys_interrupted_join.py` and `lost_key_blocks_every_join.py`.
