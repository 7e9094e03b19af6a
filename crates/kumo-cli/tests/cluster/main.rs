//! `kumo demo`, `kumo cluster`, `kumo check` and `kumo bench`, on real processes.

mod benchmarks;
mod commands;
mod fault_check;
mod snapshots;
mod support;
