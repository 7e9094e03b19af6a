# The losses, wrong answers and leaks of release 0.2.0

Models listed that release's bugs by root cause. Each one that loses data, gives a wrong answer or leaks needs a test that fails without its fix, or two
executions that no node can distinguish. A model checked that each test below exists. It did not revert each fix again. Wrong stock is the subject of
[rules 5](../ledger/ledger-rules-5.md), and stalls are omitted.

## Fixed

| Bug | Test |
| --- | --- |
| [The console saves twice](../bugs/console-double-save.md) | `repeats.test.js` |
| [A restart ends the catch-up](../bugs/k15.md) | `a_restart_does_not_end_the_catch_up_after_a_restore` |
| An import hides a correction to 0 | `a_correction_of_an_imported_lot_to_zero_is_refused` |
| Error cells and total rows are imported | `generated_cells_are_no_names_unless_escaped` |
| A half-closed request has no response | `a_client_that_half_closes_receives_its_response` |
| A key with a slash is not found | `a_key_with_slashes_is_found_without_percent_encoding` |
| [Confirmed entries are reported as blocked](../bugs/blocked-during-merge.md) | `a_device_that_lacks_checkpoints_does_not_report_confirmed_entries_as_blocked` |
| [A role change undoes a removal](../replication/protocol-version.md) | `a_concurrent_role_change_never_undoes_a_confirmed_removal` |
| [consensus-5](../bugs/consensus-5.md) | `an_inviter_that_lacks_a_revocation_enrols_nobody` |
| [consensus-6](../bugs/consensus-6.md) | `a_delayed_change_does_not_demote_a_confirmer` |
| [k14](../bugs/k14.md) | `a_retry_after_a_wipe_counts_once_with_either_kind_of_key` |
| [k14](../replication/retries.md#a-write-that-the-view-remembers-in-part), a completed write | `a_write_that_a_retry_has_completed_counts_once_after_a_second_wipe` |
| [k14](../replication/retries.md#reloaded-keys-and-the-mirror), a full disk | `a_retry_counts_once_after_a_wipe_a_nearly_full_disk_and_damage_to_the_wal` |
| [raise-5](../bugs/raise-5.md) | `a_retry_across_the_raise_to_rules_5_counts_once`, `a_wiped_device_without_the_entries_of_an_earlier_release_refuses_what_may_repeat_one` |
| [A write is acknowledged before its fsync](../bugs/overlapping-syncs.md) | `a_record_that_is_synced_during_a_job_survives_a_power_loss`, and the simulator's fixed seeds |
| A damaged admin answers `not_admin` | `an_offline_admin_that_has_lost_its_appointment_answers_catching_up` |
| [A removed hub's key answers a device](../replication/retired-logs.md#a-lookup-that-a-new-confirmer-answers) | `a_response_is_refused_once_a_later_epoch_without_its_signer_is_proven` |
| [Seed 1922011424](../bugs/seed-1922011424.md) | `a_commit_that_fails_after_extending_the_history_reports_the_new_chain` |
| [Seed 1000922007749](../bugs/seed-1000922007749.md) | `a_readmitted_writer_whose_view_lags_answers_catching_up` |
| [convoys-4](../bugs/convoys-4.md) | `a_file_with_two_readings_is_refused` |
| [A refused hub stays a reader](../bugs/contradictions.md) | `a_candidate_loses_its_access_once_its_sponsor_has_lost_the_request` |
| [Seed 1919012935](../bugs/seed-1919012935.md) | `a_crash_hides_no_losing_write_of_a_known_fork` |
| [Seed 1919014930](../bugs/seed-1919014930.md) | `a_restart_extends_no_losing_branch_by_a_run_of_the_winning_one` |
| An old program on the network: k13, k24, holders-1, raise-8, record-2, browser-10, upgrades-1 | `only_link_protocol_3_is_offered_and_opens_a_link` |
| [escrow-1](../bugs/escrow-1.md) | `the_first_checkpoint_raises_the_protocol_version_and_rejects_entries_of_format_1` |
| [quorum-9](../bugs/quorum-9.md) | `an_admin_of_an_earlier_release_adds_no_hub_past_the_plan` |
| [k25-pending-promotion](../bugs/k25-pending-promotion.md) | `a_pending_promotion_completes_after_a_restart` |
| [fleets-3](../bugs/fleets-3.md) | `a_later_bundle_without_legacy_rows_does_not_discard_the_imported_ones` |
| [renames-1](../bugs/renames-1.md) | `a_durable_marker_reveals_a_directory_that_was_renamed_back_before_a_reboot` |
| [copies-1](../bugs/copies-1.md) | `a_hub_whose_replaced_data_is_renamed_back_is_not_current` |
| [k1](../bugs/k1.md) | `restored_images_do_not_resume_without_a_plan` |
| [operator-2](../bugs/operator-2.md) | `a_restore_of_only_the_changed_files_counts_as_lost_data` |
| [manual-1](../bugs/manual-1.md) | `a_restored_hub_is_trusted_only_if_the_operator_accepts_the_loss` |
| [A restored device gives guarantees](../bugs/k15.md) | `a_restored_device_guarantees_nothing_until_a_hub_answers` |
| [k5](../storage/mirror.md) | `every_write_that_is_acknowledged_before_the_disk_fills_survives_the_loss_of_the_wal` |
| [manual-6](../bugs/manual-6.md) | `a_write_that_is_entered_again_after_a_waiver_counts_once_if_a_copy_turns_up` |
| [breaker-4](../bugs/breaker-4.md) | `a_hub_shows_returned_writes_although_damage_took_all_of_its_staged_ones` |
| [Seed 1000913005172](../bugs/seed-1000913005172.md) | `a_node_restores_the_records_of_its_logs_from_the_mirror` |
| [k24](../bugs/k24.md) | `a_node_that_is_behind_both_chains_carries_no_write_between_them` |
| [operator-8](../bugs/operator-8.md) | `a_device_whose_entries_are_all_merged_does_not_fast_forward_to_the_other_chain` |
| [removed-losing-copy](../bugs/removed-losing-copy.md) | `a_copy_that_was_removed_while_offline_marks_its_losing_writes` |
| [k25-removed-device](../bugs/k25-removed-device.md) | `a_removed_device_shows_its_rejected_write_even_if_it_knows_no_present_hub` |
| [links-4](../bugs/links-4.md) | `a_removed_device_uploads_nothing_to_a_hub_that_missed_its_own_removal` |
| [k26](../views/view-hash.md) | `values_with_an_equal_row_sum_have_different_view_hashes`, `orders_with_an_equal_checksum_have_different_order_hashes` |
| [quorum-echo](../bugs/quorum-echo.md) | `the_loss_of_a_quorum_reaches_every_node_on_slow_links_without_an_echo` |

## No fix is possible

The deciding node has the same bytes and messages in both executions, and a promise requires its behaviour in the first.

| Bug | It must go on if | It is then wrong if |
| --- | --- | --- |
| [k9](../bugs/k9.md), with a planned hub count | Every hub rebooted after a power cut. | Every hub was restored from an image of that moment, after confirming more. |
| [manual-1](../bugs/manual-1.md) | The operator vouches for an intact disk. | The disk is an image, and each node with later checkpoints is unreachable. |
| [k10](../bugs/k10.md) | A hub was paused. | It voted, and was reverted with its memory. |
| [k15](../bugs/k15.md), [raise-5](../bugs/raise-5.md) | An offline device rebooted, and gets a new write. | It was restored from an image, and the write repeats or overdraws a lost one. |
| [k18](../bugs/k18.md) | Its only copy of another writer's entry is damaged, and its own issue does not rely on that. | The issue relies on it. Hiding the issue would give the goods out again in both. |
| [promises-1](../bugs/promises-1.md) | The only holder of a waived entry is destroyed. | It returns tomorrow. |
| [k13](../bugs/k13.md), [fleets-3](../ledger/legacy-rows.md) | The entries or rows of which no copy is left had one content. | They had another. |
| [k37-offline-peers](../bugs/k37-offline-peers.md) | An offline device's neighbour is a member. | It was removed since the device's last checkpoint. |
| [convoys-4](../interfaces/ambiguous-csv.md), without a catalogue | A file has the cells that its header names. | Each row omits one cell, and has one unquoted comma. |
| [Seed 2000031100026](../bugs/sweep-retired-logs.md) | Damage took the record of a returned write, which precedes the node's others. | A restore took it, and the write follows them through missing entries. |
| [A removed hub's key](../replication/retired-logs.md#a-lookup-that-a-new-confirmer-answers) | The signer is a hub of the newest epoch that the device can verify. | It was removed since, and its key was stolen. |
| [A pending promotion](../bugs/contradictions.md) | The admin's node is offline, and will complete it. | That node is destroyed, and nobody has removed it. |

## Open

- [limits-2](../bugs/limits-2.md) is a stall, and only in history that an earlier release confirmed. It is neither fixed nor shown to be impossible.
- After a wipe, [another body under a client's old key](../replication/retries.md#another-body-under-a-lost-key) is a new write, and no 422. A fix more than doubles
  the bytes of such keys, or refuses some new ones.
- An only hub that is restored from before a generation of logs [can wait forever](../bugs/sweep-retired-logs.md), if no node has the history since then.
