# Review of the changed tests

The reviewer is a model that wrote none of these changes. It read the diff from 2dee6307 to 49d6d2d5, and ran no test.
New tests are not listed, unless they were changed after they landed. Seven changes were weaker at first, and 49d6d2d5 restored six.

| Test | Reason for the change | Verdict |
| --- | --- | --- |
| Goods model and ledger tests: rules version | They run the newest rules, now 6. | AS STRICT after the review: the earlier seeds also run under rules 5 again. The scripted ledger tests run under rules 6 unless they name a version. |
| Console `restores.test.js`: a different or edited write after a wipe | The node now refuses the superseding write. | WEAKER: no test reaches "Possibly saved" for a superseded attempt that history has. A wiped node now recognizes the key, also under rules 4. The restore test covers only "No record". A case with the attempt in history and its key forgotten would restore it. |
| Console `restores.test.js`: a refused retry after a wipe | It first waits until refusals are final. | AS STRICT after the review: a new test retries just after the wipe, from the banner. |
| Cluster checker, `failures.rs` | A retry is `catching_up` while reads are (history7). | AS STRICT after the review: the checker repeats such a retry, and requires its answer. |
| `formats_2.rs`: `start_fixture` | A copied device reports its restore (rollout6). | AS STRICT after the review: only the tablet may report it. |
| `encoding.rs`: resending history | A client cannot write `clock.verify` (rights10). | AS STRICT after the review: the operation is checked again, and resending it must fail. |
| `known_losses.rs`: hubs that copied part of a backup | It failed intermittently with a directory, and now truncates one file. | AS STRICT after the review: CI runs the directory case as the fault test `other_hubs_trust_partial_import`. |
| Fault test runner, `.ci/run`, `k16_guaranteed_issue_rejected.py` | One runner replaces `check_known_issues.py`. | AS STRICT: the script must still fail, and pass its control. The runner's timeout rose from 600 to 900 s; the script's own timeouts are unchanged. |
| `history_damage_spends_share_twice.py` | A holder now returns half of its share, so the tablet gets all units. | AS STRICT: same trigger and check. |
| Goods model: the final release skips the precheck | Another member's protected reservation cannot be released. | AS STRICT: it only prepares the check of expiry, and `reservations.rs` tests an admin's release. |
| Goods model: new features and checks | Partial deliveries, losses and flagged rows. | AS STRICT: only new seeds have the features that the transit sum skips. |
| `reservations.rs`: one spender for each unit | A rejected claim stops the row until a count. | AS STRICT: one more assertion. |
| `encoding.rs`: the view counts `south` first | `before_count` needs a count. | AS STRICT |
| `late_decisions.rs`: dated count of an idle row | The leader reconciles dated counts. | AS STRICT: it still requires a flag. |
| `pinned.rs` | It names version 5. | AS STRICT: same hashes. |
| `rules_upgrade.rs`, `reports.rs`, `outdated_backlog.rs`, console `support.js` | The newest rules are 6. | AS STRICT |
| `disasters.rs`: `export_bundle` | An export does not replace another chain's bundle (restore4). | AS STRICT: no assertion changed. |
| `library_members.rs`: demotion without consent | The setup promoted a hub before it was connected. | AS STRICT |
| Console `jobs.test.js`: stray receipt | A match needs a confirmation (browser14). | AS STRICT |
| Simulator `mirror.rs`: retry on a full disk | An intact mirror takes the write (disks4). | AS STRICT: three more assertions, and a storage test has the intact mirror. |
| Simulator `retries.rs`: another body under an old key | The bug is fixed. | AS STRICT: it must now pass. |
| Simulator `upgrade.rs` | It also draws rules 5. | AS STRICT: it adds the raise from 5 to 6. |
| Simulator `clients.rs`, `operator.rs` | A new error wrapper, and a changed import reply. | AS STRICT: a wrapped refusal needs the same cause. |
| Cluster verifier and launcher, ledger fixture: periods | The raise from 5 continues the periods. | AS STRICT |
| Verifier, fixtures and fuzz targets: recorded operations | Only a node writes `stock.reconcile` and `clock.verify` (rights10). | AS STRICT |
| Unit tests of locks, lockouts, dates and workbooks | Added inputs and assertions. | AS STRICT |
| Other helpers and checkers | Changed signatures, fields and visibility. | AS STRICT |
