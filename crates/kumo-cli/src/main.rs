//! The `kumo` binary.

#[global_allocator]
static ALLOCATOR: kumo_node::Allocator = kumo_node::Allocator;

fn main() -> std::process::ExitCode {
    kumo_node::configure_allocator();
    kumo_cli::run()
}
