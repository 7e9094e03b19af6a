//! The `kumo` command, and the HTTP API that `kumo serve` provides.

mod bench;
mod client;
mod commands;
mod http;
mod output;
mod process;
mod spreadsheet;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use serde_json::json;

use crate::client::ResponseError;

/// A peer-to-peer database for stock and tasks that keeps working offline.
#[derive(Parser)]
#[command(
    name = "kumo",
    version,
    after_help = "Start with `kumo demo`, or `kumo init --data-dir DIRECTORY --name NAME`."
)]
struct Arguments {
    /// Print the result, or the error, as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

/// Runs the command on the process's command line.
pub fn run() -> ExitCode {
    let Arguments {
        json: is_json,
        command,
    } = Arguments::parse();
    let Err(error) = command.run(is_json) else {
        return ExitCode::SUCCESS;
    };
    if is_closed_output(&error) {
        return ExitCode::SUCCESS;
    }
    eprintln!("error: {error:#}");
    if is_json {
        let code = error
            .downcast_ref::<ResponseError>()
            .map_or("failed", |error| &error.code);
        // Standard error already has the message.
        let _ =
            output::print_json(&json!({"error": {"code": code, "message": format!("{error:#}")}}));
    }
    ExitCode::FAILURE
}

/// Whether the reader of standard output has left, as in `kumo history | head`.
fn is_closed_output(error: &anyhow::Error) -> bool {
    let cause = error
        .downcast_ref::<io::Error>()
        .filter(|_| error.chain().len() == 1);
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe)
}
