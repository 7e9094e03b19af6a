//! Tests of the crate against the reference. They are unit tests so that chunk and cache thresholds
//! are small, and short histories cross them.

mod bulk_hold;
mod causal_batches;
mod check;
mod counterexamples;
mod fleet;
mod graph;
mod many_logs;
mod random_histories;
mod run_limits;
mod spilled_tail;
mod work;
