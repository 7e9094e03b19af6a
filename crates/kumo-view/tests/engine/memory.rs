//! The view's memory stays near its budgets, whatever its entries read and write.

use std::sync::Arc;

use kumo_store::view_store::{
    Ingestion, IngestionMode, MemoryViewStore, StoreSnapshot, ViewStore, ViewStoreError,
};
use kumo_store::{FileSystem, MemoryFileSystem};
use kumo_view::{Rows, ViewConfig, ViewKind, ViewStores, open_view};

use crate::{
    application::{
        Accounts, CHECK_ROWS, ERASE, ERASE_ROWS, ERASE_UNDECLARED_ROWS, FILL_ROWS, GROW,
    },
    check::check_converged,
    world::{LOCAL_MEMBER, NEAR, World, create_keypair},
};

const MAX_PEAK_BYTES: u64 = 24 << 20;

fn create_world() -> World {
    World::new(ViewConfig {
        overlay_bytes: 2 << 20,
        unspilled_bytes: 2 << 20,
        unflushed_bytes: 1 << 20,
        cache_bytes: 1 << 20,
        execution_bytes: 1 << 20,
        ..ViewConfig::default()
    })
}

/// Appends 768 entries, each of which creates a row of 64 KiB.
fn append_large_rows(world: &mut World) {
    let rows = (0..768_u16).map(u16::to_be_bytes);
    world.append_operations(
        2,
        0,
        &Vec::from_iter(rows.map(|[high, low]| [GROW, high, low, 1])),
    );
}

fn create_world_with_large_rows() -> World {
    let mut world = create_world();
    append_large_rows(&mut world);
    while world.confirm_entries(NEAR, 64) {}
    world.run_until_published();
    world
}

fn publish_in_bounded_memory(world: &mut World) {
    // Spilled segments stay allocated, since the world's file system is in memory.
    let allocations = allocation_counter::measure(|| world.run_until_published());
    let peak_bytes = allocations.bytes_max - allocations.bytes_current.max(0) as u64
        + world.handle.get_status().overlay_bytes as u64;
    assert!(
        peak_bytes < MAX_PEAK_BYTES,
        "the view allocated {peak_bytes} bytes"
    );
    check_converged(world);
}

#[test]
fn entries_that_rewrite_a_large_row_take_bounded_memory() {
    for (entry_count, write_count) in [(4, 250), (1000, 1)] {
        for is_confirmed in [false, true] {
            let mut world = create_world();
            world.append_operations(2, 0, &vec![[GROW, 0, 0, write_count]; entry_count]);
            if !is_confirmed {
                publish_in_bounded_memory(&mut world);
            }
            world.confirm_everything();
            publish_in_bounded_memory(&mut world);
        }
    }
}

#[test]
fn an_entry_keeps_none_of_the_values_that_it_replaces() {
    let mut world = World::new(ViewConfig::default());
    world.append_operations(2, 0, &[[GROW, 0, 0, 250]]);
    check_converged(&mut world);
    assert!(world.handle.get_status().overlay_bytes < 1 << 20);
}

#[test]
fn large_unconfirmed_entries_take_bounded_memory() {
    let mut world = create_world();
    for _ in 0..64 {
        world.append_operations(2, 0, &[[&[GROW][..], &[0; 512 << 10]].concat()]);
    }
    publish_in_bounded_memory(&mut world);
}

#[test]
fn small_entries_that_read_large_rows_take_bounded_memory() {
    for is_confirmed in [false, true] {
        let mut world = create_world();
        let rows = (0..768_u16).map(u16::to_be_bytes);
        world.append_operations(
            2,
            0,
            &Vec::from_iter(rows.clone().map(|[high, low]| [GROW, high, low, 1])),
        );
        while world.confirm_entries(NEAR, 64) {}
        world.run_until_published();
        world.append_operations(
            2,
            0,
            &Vec::from_iter(rows.map(|[high, low]| [ERASE, high, low])),
        );
        if is_confirmed {
            world.confirm_everything();
        }
        publish_in_bounded_memory(&mut world);
    }
}

#[test]
fn a_local_write_that_rewrites_a_large_row_takes_bounded_memory() {
    let mut world = create_world();
    let write = || drop(world.write_locally(0, &[[GROW, 0, 0, 1]; 2500]).unwrap());
    let peak_bytes = allocation_counter::measure(write).bytes_max;
    assert!(
        peak_bytes < 128 << 20,
        "the write allocated {peak_bytes} bytes"
    );
    let digest = world.read(ViewKind::Latest).digest();
    world.confirm_everything();
    check_converged(&mut world);
    assert_eq!(world.read(ViewKind::Confirmed).digest(), digest);
}

#[test]
fn a_local_operation_that_reads_more_than_128_mib_is_refused() {
    let mut world = World::new(ViewConfig::default());
    let rows = (0..2048_u16).map(u16::to_be_bytes);
    world.append_operations(
        2,
        0,
        &Vec::from_iter(rows.map(|[high, low]| [GROW, high, low, 1])),
    );
    world.confirm_everything();
    world.run_until_published();
    let header = kumo_log::LogHeader {
        writer: create_keypair(LOCAL_MEMBER).public_key(),
        nonce: [0; 16],
    };
    let evaluate = |count| {
        world
            .handle
            .begin_write(header, 0)
            .unwrap()
            .evaluate(&[CHECK_ROWS, count])
    };
    assert!(matches!(
        evaluate(8),
        Err(kumo_view::ViewError::RowsTooLarge)
    ));
    assert!(evaluate(7).unwrap().outcome.is_applied());
}

#[test]
fn one_entry_that_reads_or_deletes_many_large_rows_takes_bounded_memory() {
    for operation in [CHECK_ROWS, ERASE_ROWS, ERASE_UNDECLARED_ROWS] {
        for is_confirmed in [false, true] {
            let mut world = create_world_with_large_rows();
            world.append_operations(2, 0, &[[operation, 3]]);
            if !is_confirmed {
                publish_in_bounded_memory(&mut world);
            }
            world.confirm_everything();
            publish_in_bounded_memory(&mut world);
        }
    }
}

#[test]
fn undoing_the_deletion_of_many_large_rows_takes_bounded_memory() {
    for growth_count in [0, 64] {
        let mut world = create_world_with_large_rows();
        // These entries put the deletion into a spilled segment that is not the first.
        let growth = vec![[GROW, 9, 9, 1]; growth_count];
        let mut operations = Vec::from_iter(growth.iter().chain(&growth).map(|bytes| &bytes[..]));
        operations.insert(growth_count, &[ERASE_ROWS, 3]);
        world.append_operations(2, 2000, &operations);
        publish_in_bounded_memory(&mut world);
        assert_eq!(world.handle.get_status().is_spilled, growth_count > 0);
        let has_last_row = |world: &World| {
            world
                .read(ViewKind::Latest)
                .get(b"g\x02\xff")
                .unwrap()
                .is_some()
        };
        assert!(!has_last_row(&world));

        world.append_operations(3, 1000, &[[ERASE, 0, 0]]);
        world.deliver_runs(NEAR, usize::MAX);
        publish_in_bounded_memory(&mut world);
        assert!(has_last_row(&world));
    }
}

#[test]
fn a_view_on_a_full_disk_pauses_in_bounded_memory_until_there_is_space() {
    let mut world = create_world();
    world.append_operations(2, 0, &[[GROW, 9, 9, 1]]);
    world.run_until_published();
    let digest = world.read(ViewKind::Latest).digest();
    world.file_system.set_free_bytes(Some(0));
    append_large_rows(&mut world);
    let peak_bytes = allocation_counter::measure(|| {
        for _ in 0..100 {
            world.now += std::time::Duration::from_secs(60);
            world.set_target();
            world.run_until_idle();
        }
    })
    .bytes_max;
    assert!(
        peak_bytes < MAX_PEAK_BYTES,
        "the view allocated {peak_bytes} bytes"
    );
    assert_eq!(world.read(ViewKind::Latest).digest(), digest);
    let error = world.handle.get_status().last_error.unwrap();
    assert!(error.contains("memory limit"), "{error}");

    world.file_system.set_free_bytes(None);
    world.now += std::time::Duration::from_secs(60);
    world.run_until_idle();
    assert_eq!(world.read(ViewKind::Latest).length(), 769);
    check_converged(&mut world);
}

/// A store that refuses ingestions while its file system is full.
struct LimitedStore(MemoryViewStore, MemoryFileSystem);

impl ViewStore for LimitedStore {
    fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        self.0.snapshot()
    }

    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        match self.1.get_free_bytes()? {
            0 => Err(ViewStoreError::Io(std::io::ErrorKind::StorageFull.into())),
            _ => self.0.begin_ingestion(mode),
        }
    }

    fn compact(&mut self) -> Result<bool, ViewStoreError> {
        self.0.compact()
    }

    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }
}

#[test]
fn confirmed_changes_that_cannot_be_flushed_pause_the_view_until_there_is_space() {
    let mut world = create_world();
    let stores = ViewStores {
        confirmed: Box::new(LimitedStore(
            MemoryViewStore::new(),
            world.file_system.clone(),
        )),
        ..ViewStores::in_memory()
    };
    world.config.step_entry_count = 16;
    (world.handle, world.worker) = open_view(
        world.config,
        Arc::new(Accounts),
        stores,
        world.history.clone(),
    );
    world.file_system.set_free_bytes(Some(0));
    append_large_rows(&mut world);
    while world.confirm_entries(NEAR, 16) {}
    world.set_target();
    let peak_bytes = allocation_counter::measure(|| {
        for _ in 0..100 {
            world.now += std::time::Duration::from_secs(60);
            world.run_until_idle();
        }
    })
    .bytes_max;
    assert!(
        peak_bytes < MAX_PEAK_BYTES,
        "the view allocated {peak_bytes} bytes"
    );

    world.file_system.set_free_bytes(None);
    world.now += std::time::Duration::from_secs(60);
    world.run_until_idle();
    assert_eq!(world.read(ViewKind::Confirmed).length(), 768);
    check_converged(&mut world);
}

#[test]
fn checkpoints_end_the_pause_of_a_tail_that_cannot_be_spilled() {
    let mut world = create_world();
    world.file_system.set_free_bytes(Some(0));
    append_large_rows(&mut world);
    world.set_target();
    world.run_until_idle();
    assert!(world.handle.get_status().last_error.is_some());
    while world.confirm_entries(NEAR, 64) {}
    world.run_until_published();
    assert_eq!(world.read(ViewKind::Confirmed).length(), 768);
}

#[test]
fn local_writes_are_refused_while_a_full_disk_keeps_the_tail_above_its_budget() {
    let mut world = create_world();
    let check_budget = |world: &World| {
        let guard = world
            .handle
            .begin_write(world.writers[LOCAL_MEMBER].header(), 0);
        guard.unwrap().check_memory_budget()
    };
    world.file_system.set_free_bytes(Some(0));
    assert!(check_budget(&world).is_ok());
    append_large_rows(&mut world);
    world.set_target();
    world.run_until_idle();
    assert!(matches!(
        check_budget(&world),
        Err(kumo_view::ViewError::MemoryFull(_))
    ));
    world.file_system.set_free_bytes(None);
    world.now += std::time::Duration::from_secs(60);
    world.run_until_idle();
    assert!(check_budget(&world).is_ok());
}

/// History of protocol version 1 has no limit on the bytes that one entry writes.
#[test]
fn one_confirmed_entry_that_writes_many_large_rows_takes_bounded_memory() {
    let mut world = World::with_parameters(create_world().config, kumo_chain::Parameters::FIRST);
    let id = world.append_operations(2, 0, &[[FILL_ROWS, 3]]);
    world.append_operations(2, 0, &[[GROW, 0, 0, 1]]);
    world.confirm_everything();
    publish_in_bounded_memory(&mut world);
    assert!(world.get_outcome(id).is_applied());
}

/// The entry is unconfirmed, so its undo records have its values.
#[test]
#[should_panic(expected = "the view allocated")]
fn known_issue_one_entry_that_writes_many_large_rows_takes_bounded_memory() {
    let mut world = World::with_parameters(create_world().config, kumo_chain::Parameters::FIRST);
    world.append_operations(2, 0, &[[FILL_ROWS, 3]]);
    publish_in_bounded_memory(&mut world);
}

#[test]
fn entries_that_write_up_to_or_beyond_the_limit_take_bounded_memory() {
    let mut world = create_world();
    // Without the limit, this writes 1 GiB.
    let rejected_id = world.append_operations(2, 0, &[[FILL_ROWS, 64]]);
    let peak_bytes = allocation_counter::measure(|| world.run_until_published()).bytes_max;
    assert!(
        peak_bytes < 4 * kumo_view::MAX_WRITTEN_BYTES as u64,
        "the view allocated {peak_bytes} bytes"
    );
    let largest_id = world.append_operations(2, 0, &[[FILL_ROWS, 2]]);
    let peak_bytes = allocation_counter::measure(|| {
        world.run_until_published();
        world.confirm_everything();
        world.run_until_published();
    })
    .bytes_max;
    // The slot table, a layer and a segment each have the values, in a buffer of up to twice their size.
    assert!(
        peak_bytes < 6 * kumo_view::MAX_WRITTEN_BYTES as u64 + (1 << 20),
        "the largest accepted entry allocated {peak_bytes} bytes"
    );
    check_converged(&mut world);
    let reasons = [rejected_id, largest_id].map(|id| world.get_outcome(id).reason());
    assert_eq!(reasons, [Some(kumo_view::Reason::TOO_LARGE), None]);
}
