//! The `kumo` binary.

fn main() -> std::process::ExitCode {
    kumo_cli::run()
}
