//! Checks the commands and the HTTP API on real `kumo serve` processes.

mod access;
mod audit;
mod commands;
mod corrections;
mod damage;
mod disasters;
mod events;
mod formats;
mod invitations;
mod lost_disks;
mod member_guards;
mod members;
mod mock_peer;
mod names;
mod operations;
mod reads;
mod recipes;
mod replication;
mod rules_upgrade;
mod search;
mod snapshots;
mod stock_import;
mod stolen_key;
mod support;
mod waiting;
mod waivers;
