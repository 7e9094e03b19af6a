//! The `kumo` binary.

fn main() -> std::process::ExitCode {
    kumo_node::limit_retained_memory();
    kumo_cli::run()
}
