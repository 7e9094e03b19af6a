//! Times the view engine with the ledger on one thread, without a network. Linux only.
//!
//! Every run is checked against a plain replay. `journal/views/views.md` and `journal/views/rebase.md` have results.

mod fixture;
mod hub;
mod merge;
mod rebase;
mod reconcile;
mod rules;
mod tail;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use clap::Parser;
use kumo_store::{DiskFileSystem, view_store::DiskViewStore};
use kumo_view::{Step, ViewConfig, ViewHandle, ViewStores, ViewWorker};

#[global_allocator]
static ALLOCATOR: kumo_node::Allocator = kumo_node::Allocator;

#[derive(Parser)]
enum Command {
    Hub(hub::HubArguments),
    PrepareMerge(merge::PrepareArguments),
    Merge(merge::MergeArguments),
    Rebase(rebase::RebaseArguments),
    Reconcile(reconcile::ReconcileArguments),
    Rules(rules::RulesArguments),
    Tail(tail::TailArguments),
}

fn main() -> Result<()> {
    kumo_node::configure_allocator();
    match Command::parse() {
        Command::Hub(arguments) => hub::run_hub(&arguments),
        Command::PrepareMerge(arguments) => merge::prepare_merge(&arguments),
        Command::Merge(arguments) => merge::run_merge(&arguments),
        Command::Rebase(arguments) => rebase::run_rebase(&arguments),
        Command::Reconcile(arguments) => reconcile::run_reconcile(&arguments),
        Command::Rules(arguments) => rules::compare_rules(&arguments),
        Command::Tail(arguments) => tail::run_tail(&arguments),
    }
}

fn open_disk_view(
    directory: &Path,
    config: ViewConfig,
    history: &fixture::History,
) -> Result<(ViewHandle, ViewWorker)> {
    let stores = ViewStores {
        confirmed: Box::new(DiskViewStore::open(&directory.join("confirmed"))?),
        overlay: Box::new(DiskViewStore::open(&directory.join("overlay"))?),
        file_system: Arc::new(DiskFileSystem::open(directory)?),
    };
    Ok(kumo_view::open_view(
        config,
        Arc::new(kumo_ledger::Ledger),
        stores,
        history.clone(),
    ))
}

fn run_until_idle(worker: &mut ViewWorker, now: Duration) {
    while worker.step(now) == Step::Busy {}
}
