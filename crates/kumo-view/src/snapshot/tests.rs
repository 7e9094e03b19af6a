use std::{collections::BTreeMap, sync::Arc};

use kumo_store::{MemoryFileSystem, snapshot::SnapshotStore};
use parking_lot::{Mutex, RwLock};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64;

use super::{BuiltRows, ChangedRanges, ConfirmedCapture, RowChunkBuilder};
use crate::{
    AdditiveHash, ConfirmedPoint,
    rows::{Layer, LayerList, RowStack},
};

type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

#[derive(Default)]
struct View {
    rows: Changes,
    layers: LayerList,
    changes: Arc<Mutex<ChangedRanges>>,
}

impl View {
    fn apply_changes(&mut self, changes: Changes, is_recorded: bool) {
        let mut layer = Layer::default();
        for (key, value) in &changes {
            layer.push(key, value.as_deref());
        }
        if is_recorded {
            self.changes.lock().record_changes(&layer);
        }
        self.layers.push(layer);
        self.rows.extend(changes);
    }

    fn capture_rows(&self) -> ConfirmedCapture {
        let mut point = ConfirmedPoint::default();
        for (key, value) in &self.rows {
            point.digest.view_hash += AdditiveHash::from_change(key, None, value.as_deref());
        }
        ConfirmedCapture {
            point,
            rows: Arc::new(RwLock::new(RowStack::default().with_layers(&self.layers))),
            changes: self.changes.clone(),
            number: self.changes.lock().record_capture(),
        }
    }
}

/// Keys of three tables. A chunk ends after every fourth one.
fn list_keys() -> Vec<Vec<u8>> {
    let list_table = |table: u8| {
        let keys = (0_u32..).map(move |index| [&[table][..], &index.to_be_bytes()].concat());
        let last_keys = keys.filter(|key| xxh3_64(key).is_multiple_of(32_768));
        let list_chunk =
            |key: Vec<u8>| (0..4).map(move |length| [&key[..], &[1; 3][..length]].concat());
        last_keys.take(3).flat_map(list_chunk)
    };
    (1..=3).flat_map(list_table).collect()
}

fn create_store() -> SnapshotStore {
    SnapshotStore::new(Arc::new(MemoryFileSystem::default()))
}

/// Returns the result, and whether the build started again.
fn build_rows(capture: &ConfirmedCapture, store: &SnapshotStore) -> (BuiltRows, bool) {
    let (mut builder, mut has_restarted) = (RowChunkBuilder::new(capture.clone()), false);
    while !builder.build_next_chunk(store).unwrap() {
        has_restarted |= builder.built().hashes.is_empty();
    }
    (builder.built().clone(), has_restarted)
}

fn assert_equals_full_build(built: &BuiltRows, capture: &ConfirmedCapture) {
    let changes = Arc::default();
    let (expected, _) = build_rows(
        &ConfirmedCapture {
            changes,
            ..capture.clone()
        },
        &create_store(),
    );
    let scanned_row_count = expected.row_count;
    assert_eq!(
        BuiltRows {
            scanned_row_count,
            ..built.clone()
        },
        expected
    );
}

/// A view of every key, with one build.
fn create_built_view(store: &SnapshotStore) -> (View, BuiltRows) {
    let mut view = View::default();
    view.apply_changes(
        list_keys()
            .into_iter()
            .map(|key| (key, Some(vec![0])))
            .collect(),
        true,
    );
    let (built, _) = build_rows(&view.capture_rows(), store);
    (view, built)
}

#[test]
fn builds_in_any_order_equal_a_scan_of_every_row() {
    let (keys, mut reused_row_count) = (list_keys(), 0);
    for seed in 0..30 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut view, store, mut captures) = (View::default(), create_store(), Vec::new());
        for _ in 0..100 {
            let changes = (0..random.random_range(0..3)).map(|_| {
                let value = random.random_bool(0.6).then(|| vec![random.random()]);
                (keys.choose(random).unwrap().clone(), value)
            });
            view.apply_changes(changes.collect(), true);
            if random.random_bool(0.5) {
                captures.push(view.capture_rows());
            }
            let recent = &captures[captures.len().saturating_sub(3)..];
            if let Some(capture) = recent.choose(random).filter(|_| random.random_bool(0.5)) {
                let (built, has_restarted) = build_rows(capture, &store);
                assert!(!has_restarted, "seed {seed}");
                assert_equals_full_build(&built, capture);
                reused_row_count += built.row_count - built.scanned_row_count;
            }
        }
    }
    assert!(reused_row_count > 1_000);
}

#[test]
fn a_build_reads_only_the_chunk_of_a_changed_row() {
    let store = create_store();
    let (mut view, _) = create_built_view(&store);
    view.apply_changes([(list_keys().remove(17), Some(vec![1]))].into(), true);
    let (built, _) = build_rows(&view.capture_rows(), &store);
    assert_eq!((built.scanned_row_count, built.row_count), (4, 36));
}

#[test]
fn a_lost_chunk_is_stored_again() {
    let store = create_store();
    let (view, built) = create_built_view(&store);
    store.remove_chunk(&built.hashes[1]).unwrap();
    assert_eq!(
        build_rows(&view.capture_rows(), &store).0.scanned_row_count,
        4
    );
    assert!(store.read_chunk(&built.hashes[1]).is_ok());
}

#[test]
fn an_unrecorded_change_costs_a_scan_of_every_row() {
    let store = create_store();
    let (mut view, _) = create_built_view(&store);
    view.apply_changes([(list_keys().remove(17), Some(vec![1]))].into(), false);
    let capture = view.capture_rows();
    let (built, has_restarted) = build_rows(&capture, &store);
    assert!(has_restarted);
    assert_equals_full_build(&built, &capture);
}
