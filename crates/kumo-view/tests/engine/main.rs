//! Tests of the view engine through its public API.

mod application;
mod check;
mod flushing;
mod memory;
mod periods;
mod random;
mod rebase;
mod receipts;
mod recovery;
mod requests;
mod scheduling;
mod staging;
mod threads;
mod traces;
mod world;
mod write_lock;
