//! Scripted scenarios, from public bug reports of similar systems and from Autobase's test suite.
//!
//! The cluster checks every promise after each step, so a test asserts only what is specific to it.

mod camps;
mod causal_order;
mod clone_cycles;
mod coded_streams;
mod confirmation;
mod diagnosis;
mod fast_forward;
mod fleet_status;
mod floods;
mod full_disk;
mod history_compaction;
mod history_repair;
mod hub_changes;
mod identity;
mod interrupted_downloads;
mod known_issues;
mod large_headers;
mod ledger;
mod log_gaps;
mod losing_branches;
mod lost_majority;
mod many_logs;
mod membership;
mod mirror;
mod ordering;
mod own_writes;
mod quorum_echo;
mod range_waivers;
mod regressions;
mod removed_members;
mod replication;
mod restart;
mod restore_detection;
mod restored_state;
mod retired_logs;
mod retries;
mod slow_follower;
mod slow_leader;
mod snapshot_rows;
mod snapshots;
mod stale_changes;
mod support;
mod syncing;
mod waivers;
