//! Both view stores against a `BTreeMap`, and the disk store under crashes and corruption.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use kumo_store::view_store::{
    DiskViewStore, IngestionMode, MAX_KEY_BYTES, MemoryViewStore, StoreSnapshot, ViewStore,
    ViewStoreError,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;
type RowList = Vec<(Vec<u8>, Vec<u8>)>;
type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// Small enough that a few thousand rows make many pages.
const PAGE_BYTES: usize = 128;
/// `lsm-tree` ends its files with fields that it never reads, such as a length.
const UNREAD_TRAILER_BYTES: usize = 8;

fn open_store(directory: &Path) -> DiskViewStore {
    DiskViewStore::open_with_page_size(directory, PAGE_BYTES).unwrap()
}

/// Keys use few distinct bytes, so that many are prefixes of each other.
fn generate_key(random: &mut ChaCha8Rng) -> Vec<u8> {
    (0..random.random_range(1..8))
        .map(|_| [0, 1, b'a', 255][random.random_range(0..4)])
        .collect()
}

fn generate_changes(random: &mut ChaCha8Rng, count: usize, delete_ratio: f64) -> Changes {
    (0..count)
        .map(|_| {
            let max_length = if random.random_bool(0.01) { 3000 } else { 30 };
            let value = vec![random.random(); random.random_range(0..max_length)];
            let is_put = !random.random_bool(delete_ratio);
            (generate_key(random), is_put.then_some(value))
        })
        .collect()
}

fn ingest_changes(
    store: &mut dyn ViewStore,
    rows: &mut Rows,
    mode: IngestionMode,
    changes: &Changes,
) {
    if mode == IngestionMode::Replace {
        rows.clear();
    }
    let mut ingestion = store.begin_ingestion(mode).unwrap();
    for (key, value) in changes {
        ingestion.write(key, value.as_deref()).unwrap();
        match value {
            Some(value) => rows.insert(key.clone(), value.clone()),
            None => rows.remove(key),
        };
    }
    ingestion.commit().unwrap();
}

fn read_range(
    snapshot: &dyn StoreSnapshot,
    start: &[u8],
    end: Option<&[u8]>,
) -> Result<RowList, ViewStoreError> {
    let mut cursor = snapshot.range(start, end);
    let mut rows = Vec::new();
    while let Some((key, value)) = cursor.next_row()? {
        rows.push((key.to_vec(), value.to_vec()));
    }
    Ok(rows)
}

fn read_all(snapshot: &dyn StoreSnapshot) -> Result<Rows, ViewStoreError> {
    Ok(read_range(snapshot, &[], None)?.into_iter().collect())
}

fn assert_matches_model(snapshot: &dyn StoreSnapshot, rows: &Rows, random: &mut ChaCha8Rng) {
    assert_eq!(&read_all(snapshot).unwrap(), rows);
    let (start, end) = (generate_key(random), generate_key(random));
    let mut expected: Vec<_> = rows.clone().into_iter().collect();
    expected.retain(|(key, _)| (&start..&end).contains(&key));
    assert_eq!(read_range(snapshot, &start, Some(&end)).unwrap(), expected);
    assert_eq!(snapshot.get(&start).unwrap().as_ref(), rows.get(&start));

    let mut keys: Vec<_> = (0..random.random_range(0..300))
        .map(|_| generate_key(random))
        .collect();
    keys.sort();
    let keys: Vec<&[u8]> = keys.iter().map(Vec::as_slice).collect();
    let mut values = vec![None; keys.len()];
    let mut visit = |index: usize, value: &[u8]| {
        assert_eq!(values[index].replace(value.to_vec()), None);
    };
    snapshot.get_sorted(&keys, &mut visit).unwrap();
    let expected: Vec<_> = keys.iter().map(|key| rows.get(*key).cloned()).collect();
    assert_eq!(values, expected);
}

fn run_random_history(store: &mut dyn ViewStore, seed: u64) -> Rows {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut rows = Rows::new();
    let mut old = (store.snapshot(), rows.clone());
    for step in 0..120 {
        let count = [0, 3, 3, 40, 40, 1500][random.random_range(0..6)];
        let delete_ratio = if (60..90).contains(&step) { 1.0 } else { 0.2 };
        let changes = generate_changes(&mut random, count, delete_ratio);
        let mode = match random.random_range(0..60) {
            0 => IngestionMode::Replace,
            _ => IngestionMode::Update,
        };
        ingest_changes(store, &mut rows, mode, &changes);
        for _ in 0..random.random_range(0..=seed) {
            store.compact().unwrap();
        }
        assert_matches_model(&*store.snapshot(), &rows, &mut random);
        if step % 20 == 0 {
            assert_matches_model(&*old.0, &old.1, &mut random);
            old = (store.snapshot(), rows.clone());
        }
    }
    rows
}

/// The paths of the files in the store's directory and its subdirectories.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths
        .flat_map(|path| {
            if path.is_dir() {
                list_files(&path)
            } else {
                vec![path]
            }
        })
        .collect();
    files.sort();
    files
}

#[test]
fn memory_store_matches_model() {
    run_random_history(&mut MemoryViewStore::new(), 0);
}

#[test]
fn disk_store_matches_model_and_reopens() {
    for seed in 0..5 {
        let directory = tempdir().unwrap();
        let rows = run_random_history(&mut open_store(directory.path()), seed);
        let store = open_store(directory.path());
        assert_eq!(store.discarded_corruption(), None);
        assert_eq!(read_all(&*store.snapshot()).unwrap(), rows, "seed {seed}");
    }
}

/// Pages of 2 KiB have a skip index and a filter, and most of 16 KiB have too many rows for a filter.
#[test]
fn large_pages_match_model_and_reopen() {
    for page_bytes in [2048, 16_384] {
        let directory = tempdir().unwrap();
        let open = || DiskViewStore::open_with_page_size(directory.path(), page_bytes).unwrap();
        let rows = run_random_history(&mut open(), 1);
        let snapshot = open().snapshot();
        assert!(rows.len() > 1000, "{} rows", rows.len());
        for (key, expected) in &rows {
            assert_eq!(snapshot.get(key).unwrap().as_ref(), Some(expected));
        }
    }
}

/// A table's filter has a second partition only above about 3,000 pages.
#[test]
fn every_row_is_found_in_tables_with_several_filter_and_index_partitions() {
    let (directory, mut rows) = (tempdir().unwrap(), Rows::new());
    for round in 0..3_u8 {
        let mut store = open_store(directory.path());
        let keys = (0..12_000_u32).step_by(usize::from(round) + 1);
        let changes = keys.map(|key| (key.to_be_bytes().to_vec(), Some(vec![round; PAGE_BYTES])));
        ingest_changes(
            &mut store,
            &mut rows,
            IngestionMode::Update,
            &changes.collect(),
        );
        loop {
            let snapshot = store.snapshot();
            for (key, expected) in &rows {
                assert_eq!(snapshot.get(key).unwrap().as_ref(), Some(expected));
            }
            assert_eq!(read_all(&*snapshot).unwrap(), rows);
            if !store.compact().unwrap() {
                break;
            }
        }
    }
}

#[test]
fn invalid_keys_and_dropped_ingestions_change_nothing() {
    let directory = tempdir().unwrap();
    let stores: [&mut dyn ViewStore; 2] = [
        &mut MemoryViewStore::new(),
        &mut open_store(directory.path()),
    ];
    for store in stores {
        let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
        ingestion
            .write(&[5; MAX_KEY_BYTES], Some(&[0; 9000]))
            .unwrap();
        for key in [&[5; MAX_KEY_BYTES][..], &[4]] {
            let result = ingestion.write(key, None);
            assert!(matches!(result, Err(ViewStoreError::UnsortedKey { .. })));
        }
        for key in [&[6; MAX_KEY_BYTES + 1][..], &[]] {
            let result = ingestion.write(key, None);
            assert!(matches!(result, Err(ViewStoreError::KeyLength(_))));
        }
        drop(ingestion);
        assert_eq!(read_all(&*store.snapshot()).unwrap(), Rows::new());
    }
    assert_eq!(list_files(&directory.path().join("tables")).len(), 0);
}

#[test]
fn crash_at_any_step_restores_the_last_committed_rows() {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    let directory = tempdir().unwrap();
    let mut store = open_store(directory.path());
    let mut rows = Rows::new();
    for step in 0..60 {
        if step % 4 == 0 {
            let changes = generate_changes(&mut random, 800, 0.3);
            ingest_changes(&mut store, &mut rows, IngestionMode::Update, &changes);
        } else {
            store.compact().unwrap();
        }
        let crashed = tempdir().unwrap();
        kumo_platform::copy_path(directory.path(), crashed.path()).unwrap();
        let mut recovered = open_store(crashed.path());
        while step % 5 == 0 && recovered.compact().unwrap() {}
        assert_eq!(read_all(&*recovered.snapshot()).unwrap(), rows);
    }
}

/// Returns a store with one ingestion per item of `counts`, and its rows.
fn create_closed_store(counts: &[usize], random: &mut ChaCha8Rng) -> (TempDir, Rows) {
    let (directory, mut rows) = (tempdir().unwrap(), Rows::new());
    for count in counts {
        let changes = generate_changes(random, *count, 0.2);
        let mut store = open_store(directory.path());
        ingest_changes(&mut store, &mut rows, IngestionMode::Update, &changes);
    }
    // Opening deletes the superseded list of tables.
    drop(open_store(directory.path()));
    (directory, rows)
}

/// Returns a copy of `directory` with one damaged file, and the number of bytes from the damage to
/// that file's end.
fn copy_with_damage(directory: &Path, trial: usize, random: &mut ChaCha8Rng) -> (TempDir, usize) {
    let damaged = tempdir().unwrap();
    kumo_platform::copy_path(directory, damaged.path()).unwrap();
    let files = list_files(damaged.path());
    let path = &files[trial % files.len()];
    let mut bytes = fs::read(path).unwrap();
    let offset = random.random_range(0..bytes.len());
    let end_distance = bytes.len() - offset;
    match random.random_range(0..4) {
        0 => bytes.truncate(offset),
        _ => bytes[offset] ^= 1 << random.random_range(0..8),
    }
    fs::write(path, bytes).unwrap();
    (damaged, end_distance)
}

/// Returns `None` for `Corrupt`, which is the only error that damage may cause.
#[track_caller]
fn accept_corrupt<T>(result: Result<T, ViewStoreError>) -> Option<T> {
    match result {
        Err(ViewStoreError::Corrupt(_)) => None,
        result => Some(result.unwrap()),
    }
}

/// Checks that every read gives `Corrupt` or the right answer. Returns whether a scan succeeds.
fn check_damaged_reads(snapshot: &dyn StoreSnapshot, rows: &Rows, random: &mut ChaCha8Rng) -> bool {
    let other_keys: Vec<_> = (0..100).map(|_| generate_key(random)).collect();
    for key in rows.keys().chain(&other_keys) {
        if let Some(value) = accept_corrupt(snapshot.get(key)) {
            assert_eq!(value.as_ref(), rows.get(key));
        }
    }
    let is_readable = accept_corrupt(read_all(snapshot)).is_some();
    if is_readable {
        assert_matches_model(snapshot, rows, random);
    }
    is_readable
}

/// Checks that the store in `directory` is emptied, reports `Corrupt`, or has exactly `rows`, also
/// after a compaction and a restart. Returns whether opening or the first scan found the damage.
fn check_damaged_store(directory: &Path, rows: &Rows, random: &mut ChaCha8Rng) -> bool {
    let mut is_detected = None;
    for is_restarted in [false, true] {
        let mut store = open_store(directory);
        if store.discarded_corruption().is_some() {
            assert_eq!(read_all(&*store.snapshot()).unwrap(), Rows::new());
            break;
        }
        let is_readable = check_damaged_reads(&*store.snapshot(), rows, random);
        is_detected.get_or_insert(!is_readable);
        if is_restarted {
            store.clear().unwrap();
            while store.compact().unwrap() {}
            assert_eq!(read_all(&*store.snapshot()).unwrap(), Rows::new());
        } else {
            // A compaction must not drop a damaged page, or revive the page that it replaced.
            while accept_corrupt(store.compact()) == Some(true) {}
            check_damaged_reads(&*store.snapshot(), rows, random);
        }
    }
    is_detected.unwrap_or(true)
}

#[test]
fn corruption_of_a_store_with_no_replaced_page_gives_an_error_or_an_empty_store() {
    let mut random = ChaCha8Rng::seed_from_u64(9);
    let (directory, rows) = create_closed_store(&[1500], &mut random);
    for trial in 0..150 {
        let (damaged, end_distance) = copy_with_damage(directory.path(), trial, &mut random);
        let is_detected = check_damaged_store(damaged.path(), &rows, &mut random);
        assert!(
            is_detected || end_distance <= UNREAD_TRAILER_BYTES,
            "trial {trial}: damage {end_distance} bytes before the end of a file is not detected"
        );
    }
}

#[test]
fn corruption_of_a_replaced_page_never_gives_a_wrong_or_missing_row() {
    let mut random = ChaCha8Rng::seed_from_u64(9);
    let (directory, rows) = create_closed_store(&[1500, 100, 20], &mut random);
    let mut undetected_count = 0;
    for trial in 0..150 {
        let (damaged, _) = copy_with_damage(directory.path(), trial, &mut random);
        undetected_count += usize::from(!check_damaged_store(damaged.path(), &rows, &mut random));
    }
    assert!(undetected_count > 0, "no trial damages a replaced page");
}

#[test]
fn compaction_bounds_disk_use_under_overwrites() {
    let directory = tempdir().unwrap();
    let mut store = DiskViewStore::open(directory.path()).unwrap();
    for round in 0..100_u32 {
        let changes = (0..5000_u32)
            .filter(|index| round == 0 || index % 10 == round % 10)
            .map(|index| (index.to_be_bytes().to_vec(), Some(vec![round as u8; 16])))
            .collect();
        ingest_changes(
            &mut store,
            &mut Rows::new(),
            IngestionMode::Update,
            &changes,
        );
        while store.compact().unwrap() {}
        let disk_bytes: u64 = list_files(directory.path())
            .iter()
            .map(|file| file.metadata().unwrap().len())
            .sum();
        assert!(
            disk_bytes < 5000 * 20 * 17 / 10,
            "{disk_bytes} bytes in round {round}"
        );
    }
}

#[test]
fn compaction_deletes_the_pages_that_a_large_ingestion_replaced() {
    const ROW_COUNT: u32 = 50_000;
    const VALUE_BYTES: usize = 320;
    let directory = tempdir().unwrap();
    let mut store = DiskViewStore::open(directory.path()).unwrap();
    for round in 0..3 {
        let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
        for key in (0..ROW_COUNT).map(u32::to_be_bytes) {
            ingestion.write(&key, Some(&[round; VALUE_BYTES])).unwrap();
        }
        ingestion.commit().unwrap();
        while store.compact().unwrap() {}
        let files = fs::read_dir(directory.path().join("tables")).unwrap();
        let disk_bytes: u64 = files
            .map(|file| file.unwrap().metadata().unwrap().len())
            .sum();
        let row_bytes = u64::from(ROW_COUNT) * VALUE_BYTES as u64;
        assert!(
            disk_bytes < row_bytes * 3 / 2,
            "{disk_bytes} bytes in round {round}"
        );
    }
}

/// The name and the size of each table file.
fn list_tables(directory: &Path) -> BTreeMap<PathBuf, u64> {
    let files = list_files(&directory.join("tables")).into_iter();
    (files.map(|path| (path.clone(), path.metadata().unwrap().len()))).collect()
}

#[test]
fn scattered_updates_write_a_few_times_their_size_and_survive_restarts() {
    const UPDATE_COUNT: u32 = 50;
    let (directory, mut rows) = (tempdir().unwrap(), Rows::new());
    let (mut written_tables, mut base_bytes) = (BTreeMap::new(), None);
    for round in 0..=UPDATE_COUNT {
        let mut store = DiskViewStore::open_with_page_size(directory.path(), 512).unwrap();
        assert_eq!(store.discarded_corruption(), None);
        let value = (round % 7 != 6).then(|| vec![round as u8; 100]);
        let changes = (0..10_000_u32)
            .filter(|index| round == 0 || index % UPDATE_COUNT == round - 1 || index % 997 == 0)
            .map(|index| (index.to_be_bytes().to_vec(), value.clone()));
        ingest_changes(
            &mut store,
            &mut rows,
            IngestionMode::Update,
            &changes.collect(),
        );
        written_tables.extend(list_tables(directory.path()));
        while store.compact().unwrap() {}
        let tables = list_tables(directory.path());
        assert!(
            tables.len() <= 5,
            "{} tables in round {round}",
            tables.len()
        );
        written_tables.extend(tables);
        base_bytes.get_or_insert(store.size_bytes());
        assert_eq!(read_all(&*store.snapshot()).unwrap(), rows, "round {round}");
    }
    // The updates together change each row once.
    let written_bytes: u64 = written_tables.values().sum();
    assert!(
        written_bytes < 7 * base_bytes.unwrap(),
        "{written_bytes} bytes for a base of {base_bytes:?}"
    );
}

#[test]
fn foreign_entries_among_the_tables_leave_the_rows_intact() {
    let (directory, mut rows) = (tempdir().unwrap(), Rows::new());
    let changes = generate_changes(&mut ChaCha8Rng::seed_from_u64(0), 100, 0.0);
    ingest_changes(
        &mut open_store(directory.path()),
        &mut rows,
        IngestionMode::Update,
        &changes,
    );
    for name in ["tables/@eaDir/index", "tables/77"] {
        fs::create_dir_all(directory.path().join(name)).unwrap();
    }
    fs::write(directory.path().join("tables/Thumbs.db"), "index").unwrap();
    let actual = read_range(&*open_store(directory.path()).snapshot(), &[], None);
    assert_eq!(actual.unwrap(), Vec::from_iter(rows));
}

#[test]
fn a_store_whose_directory_was_deleted_can_be_cleared_and_filled() {
    let (directory, mut rows) = (tempdir().unwrap(), Rows::new());
    let path = directory.path().join("view");
    let changes = generate_changes(&mut ChaCha8Rng::seed_from_u64(0), 100, 0.0);
    let mut store = open_store(&path);
    ingest_changes(&mut store, &mut rows, IngestionMode::Update, &changes);
    fs::remove_dir_all(&path).unwrap();
    store.clear().unwrap();
    ingest_changes(&mut store, &mut rows, IngestionMode::Update, &changes);
    drop(store);
    let actual = read_range(&*open_store(&path).snapshot(), &[], None);
    assert_eq!(actual.unwrap(), Vec::from_iter(rows));
}
