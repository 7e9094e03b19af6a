//! Writes the standard workload into a directory.

use std::path::PathBuf;

use clap::Parser;
use kumo_cluster::workload::{StandardWorkload, WorkloadArgs, write_workload};

#[derive(Parser)]
struct Args {
    output_directory: PathBuf,
    #[command(flatten)]
    workload: WorkloadArgs,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    Ok(write_workload(
        &StandardWorkload::new(&args.workload)?,
        &args.output_directory,
    )?)
}
