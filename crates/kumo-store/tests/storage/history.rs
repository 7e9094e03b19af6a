//! Lookup, pruning, fast-forwards and backfill.

use kumo_store::StoreError;

use crate::fixture::*;

#[test]
fn checkpoints_are_found_by_index_and_position_before_and_after_a_restart() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..40);
    assert!(list_paths(&disk, "history/").len() > 5);
    for storage in [storage, open_storage(&disk)] {
        let history = storage.history();
        for position in 0..40 * CHECKPOINT_LENGTH {
            let index = position / CHECKPOINT_LENGTH;
            assert_eq!(
                history.find_checkpoint_index(position).unwrap(),
                Some(index)
            );
            assert_eq!(
                history.read_record(index).unwrap(),
                FIXTURE.records[index as usize]
            );
            assert_eq!(
                history.read_chain_state(index).unwrap(),
                FIXTURE.chains[index as usize]
            );
        }
        assert_eq!(history.find_checkpoint_index(80).unwrap(), None);
        assert!(matches!(
            history.read_header(40),
            Err(StoreError::MissingCheckpoint { index: 40 })
        ));
        let file_bytes: u64 = list_paths(&disk, "history/")
            .iter()
            .map(|file| file.1)
            .sum();
        assert!((file_bytes * 9 / 10..=file_bytes).contains(&history.estimate_byte_count(0..40)));
    }
}

#[test]
fn pruning_removes_only_checkpoints_before_the_limit() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..40);
    storage.prune_history(20).unwrap();
    let first_index = storage.history().get_first_index();
    assert!((15..=20).contains(&first_index), "{first_index}");
    assert_eq!(storage.history().find_checkpoint_index(0).unwrap(), None);
    assert_eq!(storage.history().find_missing_range(first_index), None);

    storage.prune_history(u64::MAX).unwrap();
    assert_eq!(open_storage(&disk).chain(), Some(&FIXTURE.chains[40]));
}

#[test]
fn a_fast_forward_keeps_unconfirmed_entries_and_its_gap_can_be_backfilled() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..4);
    save_entries(&mut storage, 8..45);
    storage
        .install_chain_state(FIXTURE.chains[20].clone())
        .unwrap();
    storage.sync_now().unwrap();

    let mut storage = open_storage(&disk);
    assert_eq!(
        (get_checkpoint_count(&storage), get_stored_length(&storage)),
        (20, 45)
    );
    assert_eq!(storage.history().find_missing_range(0), Some(4..20));
    storage.backfill_history(get_records(12..20)).unwrap();
    assert_eq!(storage.history().find_missing_range(0), Some(4..12));
    storage.backfill_history(get_records(4..12)).unwrap();

    let storage = open_storage(&disk);
    assert_eq!(storage.history().find_missing_range(0), None);
    assert_eq!(
        storage.history().find_checkpoint_index(24).unwrap(),
        Some(12)
    );
    assert_eq!(
        storage.history().read_record(4).unwrap(),
        FIXTURE.records[4]
    );
}

#[test]
fn a_backfill_job_runs_beside_appends_and_delays_pruning() {
    let (_, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..4);
    storage
        .install_chain_state(FIXTURE.chains[20].clone())
        .unwrap();
    let job = storage.begin_backfill(get_records(4..20)).unwrap();
    save_checkpoints(&mut storage, 20..24);
    storage.prune_history(20).unwrap();
    let result = job.run();
    assert_eq!(storage.history().find_missing_range(0), Some(4..20));
    storage.finish_backfill(result).unwrap();
    assert_eq!(storage.history().find_missing_range(0), None);
}

#[test]
fn records_that_do_not_link_to_the_chain_are_refused() {
    let (_, mut storage) = create_storage();
    let is_invalid = |error| matches!(error, StoreError::InvalidCheckpoint { .. });
    assert!(
        storage
            .commit_checkpoints(get_records(2..4))
            .is_err_and(is_invalid)
    );
    storage
        .install_chain_state(FIXTURE.chains[4].clone())
        .unwrap();
    assert!(
        storage
            .install_chain_state(FIXTURE.chains[2].clone())
            .is_err_and(is_invalid)
    );

    let mut records = get_records(2..4).to_vec();
    records[0].pack = records[1].pack.clone();
    assert!(storage.backfill_history(&records).is_err_and(is_invalid));
    let mut records = get_records(2..4).to_vec();
    records[0].checkpoint.confirmed_length += 1;
    assert!(storage.backfill_history(&records).is_err_and(is_invalid));
    assert_eq!(storage.history().find_missing_range(0), Some(0..4));
}

#[test]
fn the_genesis_record_replaces_a_damaged_first_chain_state() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..40);
    let (path, _) = list_paths(&disk, "history/").remove(0);
    assert!(disk.flip_bit(&path, 40 * 8));
    let storage = open_storage(&disk);
    for index in 0..40 {
        let chain = storage.history().read_chain_state(index).unwrap();
        assert_eq!(chain, FIXTURE.chains[index as usize]);
    }
}
