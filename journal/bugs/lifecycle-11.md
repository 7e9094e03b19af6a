# lifecycle-11: an interrupted `kumo init` could not be repeated

- **Found by:** a model tester (`interrupted_init_is_unusable.py`).
- **Symptom:** After a full disk, a second `init` said "already initialized", and the founder reported lost data.
- **Cause:** The record of the unused key was written after `identity.json`.
- **Fix:** The identity is written last, and the files of that record do not count as data of an earlier node.
- **Test:** `an_interrupted_initialization_can_be_repeated`.
- **Cost:** None.
