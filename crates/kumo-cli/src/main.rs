//! The `kumo` binary.

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: kumo_node::Allocator = kumo_node::Allocator;

fn main() -> std::process::ExitCode {
    #[cfg(feature = "mimalloc")]
    kumo_node::configure_allocator();
    kumo_cli::run()
}
