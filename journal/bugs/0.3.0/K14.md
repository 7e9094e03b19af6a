# K14: A retry from a backup that precedes the rules upgrade counts twice (D6)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open; no node can know.
- **The two executions:** A device saves an issue under rules 1 or 2 with a release before 0.3.0, whose entries have no key. It is restored to before that, and gets an equal issue offline. In one execution that has the lost key, and in the other a new one. The first key is on no disk, so every node has the same bytes in both.
- **What was considered:** A flag: that node writes under rules 1 or 2, whose entries cannot ask for a recount. A hub could flag each equal pair, but equal issues are plain use. Refusing every client's key after a detected restore stops an offline device.
- **Test:** `known_issue_a_retry_from_a_backup_that_precedes_the_rules_upgrade_counts_twice`
