//! Tests of `Storage` on the in-memory file system, with crashes and damage.

mod compaction;
mod crash;
mod damage;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod failed_sync;
mod files;
mod fixture;
mod history;
mod log_archives;
mod mirror;
mod snapshot;
mod synced_end;
mod unreadable;
