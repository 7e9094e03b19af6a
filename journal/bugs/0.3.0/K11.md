# K11: `init` did not sync the ancestors that it created

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Already fixed, by f0e25530.
- **Test:** `crates/kumo-node/src/directory.rs`: `the_parent_of_each_created_level_is_synced`
