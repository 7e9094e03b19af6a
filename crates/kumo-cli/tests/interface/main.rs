//! Checks the commands and the HTTP API on real `kumo serve` processes.

mod access;
mod audit;
mod commands;
mod corrections;
mod damage;
mod data_format;
mod derived_reads;
mod disasters;
mod events;
mod fleet;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod forks;
mod formats;
mod formats_2;
mod interruptions;
mod invitations;
mod lost_disks;
mod member_guards;
mod members;
mod mock_peer;
mod names;
mod old_admins;
mod operations;
mod preview_tombstones;
mod reads;
mod recipes;
mod replication;
mod retries;
mod rules_upgrade;
mod search;
mod snapshots;
mod stock_import;
mod stolen_key;
mod support;
mod waiting;
mod waivers;
