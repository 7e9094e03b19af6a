//! Tests of `Storage` on the in-memory file system, with crashes and damage.

mod crash;
mod damage;
mod files;
mod fixture;
mod history;
mod snapshot;
