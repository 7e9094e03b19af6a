//! The `kumo` command.

#[cfg(all(feature = "cluster-tools", target_os = "linux"))]
mod bench;
mod client;
mod commands;
mod output;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use serde_json::json;

use crate::client::ResponseError;
#[cfg(feature = "fuzzing")]
pub use crate::commands::import::fuzzing::check_csv;
use crate::output::PrintedFailure;

/// The command failed, but its write is saved.
const SAVED_EXIT_CODE: u8 = 3;
/// The command failed, and its write may be saved.
const POSSIBLY_SAVED_EXIT_CODE: u8 = 4;

const HELP_FOOTER: &str = if cfg!(all(feature = "cluster-tools", target_os = "linux")) {
    "Start with `kumo demo`, or `kumo init --data-dir DIRECTORY --name NAME`."
} else {
    "Start with `kumo init --data-dir DIRECTORY --name NAME`."
};

/// A peer-to-peer database for stock and tasks that keeps working offline.
#[derive(Parser)]
#[command(
    name = "kumo",
    version,
    after_help = HELP_FOOTER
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
    let arguments = Arguments::try_parse().unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
            print_json_error(ResponseError::new("usage", error.to_string().trim()));
        }
        error.exit()
    });
    let Err(error) = arguments.command.run(arguments.json) else {
        return ExitCode::SUCCESS;
    };
    if is_closed_output(&error) {
        return ExitCode::SUCCESS;
    }
    let message = format!("{error:#}");
    eprintln!("error: {message}");
    let is_printed = error.is::<PrintedFailure>();
    let response = match error.downcast::<PrintedFailure>() {
        Ok(PrintedFailure(response)) => response,
        Err(error) => (error.downcast()).unwrap_or_else(|_| ResponseError::new("failed", "")),
    };
    let exit_code = match (response.saved, response.possibly_saved) {
        (true, _) => SAVED_EXIT_CODE.into(),
        (_, true) => POSSIBLY_SAVED_EXIT_CODE.into(),
        _ => ExitCode::FAILURE,
    };
    if arguments.json && !is_printed {
        print_json_error(ResponseError {
            message,
            ..response
        });
    }
    exit_code
}

fn print_json_error(error: ResponseError) {
    // Standard error has the message too, so a closed standard output loses nothing.
    let _ = output::print_json(&json!({"error": error}));
}

/// Whether the reader of standard output has left, as in `kumo history | head`.
fn is_closed_output(error: &anyhow::Error) -> bool {
    let cause = error
        .downcast_ref::<io::Error>()
        .filter(|_| error.chain().len() == 1);
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe)
}

#[test]
fn every_command_has_a_valid_definition() {
    <Arguments as clap::CommandFactory>::command().debug_assert();
}
