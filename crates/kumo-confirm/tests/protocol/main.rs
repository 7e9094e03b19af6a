//! Tests of the real state machine on in-memory nodes.

mod counterexamples;
mod liveness;
mod model;
mod node;
mod random_faults;
mod script;
mod simulation;
mod slow_disk;
mod slow_links;
