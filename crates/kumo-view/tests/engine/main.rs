//! Tests of the view engine through its public API.

mod application;
mod check;
mod flushing;
mod memory;
mod random;
mod rebase;
mod receipts;
mod recovery;
mod scheduling;
mod staging;
mod threads;
mod world;
mod write_lock;
