//! The `kumo` binary.

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: kumo_node::Allocator = kumo_node::Allocator;

fn main() -> std::process::ExitCode {
    #[cfg(feature = "mimalloc")]
    kumo_node::configure_allocator();
    kumo_cli::run()
}

#[cfg(all(test, feature = "mimalloc", target_os = "linux"))]
mod tests {
    /// The allocator keeps 4 KiB for each address range of this size that it has ever used.
    const PAGE_MAP_RANGE_BYTES: usize = 512 << 20;

    #[test]
    fn growing_buffers_reuse_their_address_ranges() {
        kumo_node::configure_allocator();
        let range_indexes = std::collections::BTreeSet::from_iter((0..1_000).map(|_| {
            let mut buffer = std::hint::black_box(vec![1_u8]);
            buffer.reserve(1 << 20);
            buffer.as_ptr().addr() / PAGE_MAP_RANGE_BYTES
        }));
        assert!(range_indexes.len() < 10, "{} ranges", range_indexes.len());
    }
}
