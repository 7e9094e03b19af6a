//! `kumo demo`, `kumo cluster` and `kumo bench`, on real processes.

mod benchmarks;
mod commands;
mod support;
