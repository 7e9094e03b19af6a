# imports1: a new machine's failed first import blocked a later restore

A model tester found this regression of the fix of recoveries3 ([storage6](storage6.md)).

- **How it showed.** The machine caught up over its link, and became a hub. After a later restore, `trust-disk` was `import_unfinished` on every hub.
- **Cause.** Only another import or a clean shutdown deleted the record of the unfinished import.
- **Fix.** An intact member also deletes it once it has a quorum.
- **Tests.** `fault_tests/backups/first_import_blocks_later_restore.py` failed first. No tester has tried the fix.
- **Cost.** None.
