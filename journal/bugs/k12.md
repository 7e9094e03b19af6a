# k12: `kumo init` synced only two of the directory levels that it created

- **Found by:** the project's records (by reading).
- **Symptom:** A power loss could remove a new data directory below missing parents, with its identity. It was not
  reproduced on a real file system.
- **Cause:** Only the directory and its parent were synced.
- **Fix:** `create_private_directory` syncs the parent of each level that it creates.
- **Test:** `the_parent_of_each_created_level_is_synced`.
- **Cost:** None.
