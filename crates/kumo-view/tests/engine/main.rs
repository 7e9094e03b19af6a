//! Tests of the view engine through its public API.

mod application;
mod check;
mod random;
mod rebase;
mod receipts;
mod recovery;
mod threads;
mod world;
