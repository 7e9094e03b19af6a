//! Chunking, the chunk codec and the snapshot directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kumo_chain::{CertifiedSnapshot, Manifest};
use kumo_log::DecodeError;
use kumo_store::MemoryFileSystem;
use kumo_store::snapshot::{Chunk, RowChunker, SnapshotStore, split_chain_state};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::FIXTURE;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

fn generate_rows(row_count: usize, seed: u64) -> Rows {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let generate_row = |_| {
        let key = format!("{}/{:x}", random.random_range(0..3), random.random::<u32>());
        let value_length = [0, 1, 2, 4, 5, 40][random.random_range(0..6)];
        (
            key.into_bytes(),
            (0..value_length).map(|_| random.random()).collect(),
        )
    };
    (0..row_count).map(generate_row).collect()
}

fn split_rows(rows: &Rows) -> Vec<Chunk> {
    let (mut chunks, mut chunker) = (Vec::new(), RowChunker::default());
    for (key, value) in rows {
        while !chunker.push_row(key, value) {
            chunks.extend(std::mem::take(&mut chunker).finish_chunk());
        }
    }
    chunks.extend(chunker.finish_chunk());
    chunks
}

fn write_snapshot(
    store: &SnapshotStore,
    checkpoint_count: usize,
) -> Result<CertifiedSnapshot, kumo_store::StoreError> {
    let chain = &FIXTURE.chains[checkpoint_count];
    let write_all = |chunks: Vec<Chunk>| {
        chunks
            .iter()
            .map(|chunk| Ok(store.write_chunk(chunk)?.0))
            .collect::<Result<_, kumo_store::StoreError>>()
    };
    let manifest = Manifest {
        checkpoint_count: chain.checkpoint_count(),
        confirmed_length: chain.confirmed_length(),
        epoch: 0,
        view_metadata: Vec::new(),
        row_count: 50,
        state_chunks: write_all(split_chain_state(chain))?,
        row_chunks: write_all(split_rows(&generate_rows(50, checkpoint_count as u64)))?,
    };
    let snapshot = CertifiedSnapshot {
        manifest,
        signatures: Vec::new(),
        epoch_proofs: Vec::new(),
        byte_count: 0,
    };
    store.commit(&snapshot).map(|()| snapshot)
}

#[test]
fn rows_survive_chunking_and_compression() {
    let mut rows = generate_rows(100_000, 1);
    rows.extend([
        (Vec::new(), Vec::new()),
        (b"large".to_vec(), vec![7; 8 << 20]),
        (vec![0xf0; 300], vec![1]),
    ]);
    let mut decoded = Vec::new();
    for chunk in split_rows(&rows) {
        let chunk = Chunk::decompress(&chunk.compress(), &chunk.compute_hash()).unwrap();
        let visit = |key: &[u8], value: &[u8]| {
            decoded.push((key.to_vec(), value.to_vec()));
            Ok::<_, DecodeError>(())
        };
        chunk.visit_rows(visit).unwrap();
    }
    assert!(decoded.into_iter().eq(rows));
    assert_eq!(split_rows(&Rows::new()), []);
}

#[test]
fn an_inserted_row_changes_one_chunk() {
    let mut rows = generate_rows(300_000, 2);
    let list_hashes = |rows: &Rows| {
        split_rows(rows)
            .iter()
            .map(Chunk::compute_hash)
            .collect::<BTreeSet<_>>()
    };
    let before = list_hashes(&rows);
    rows.insert(b"0/1".to_vec(), vec![1]);
    assert!(before.len() > 5);
    assert_eq!(list_hashes(&rows).difference(&before).count(), 1);
}

fn generate_hexadecimal_rows(row_count: usize, prefix_length: usize) -> Rows {
    let random = &mut ChaCha8Rng::seed_from_u64(4);
    let generate_row = |_| {
        let [first, second] = [(); 2].map(|()| random.random::<u64>());
        let key = format!("{}{first:016x}-{second:016x}", "t".repeat(prefix_length));
        (key.into_bytes(), Vec::new())
    };
    (0..row_count).map(generate_row).collect()
}

#[test]
fn hexadecimal_keys_cost_less_than_their_binary_form() {
    let chunk = split_rows(&generate_hexadecimal_rows(10_000, 1)).remove(0);
    let mut row_count = 0;
    let count_row = |_: &[u8], _: &[u8]| {
        row_count += 1;
        Ok::<_, DecodeError>(())
    };
    chunk.visit_rows(count_row).unwrap();
    assert!(chunk.compress().len() < 16 * row_count);
}

#[test]
fn keys_survive_compression_on_both_sides_of_the_last_key_column() {
    for prefix_length in [1, 13, 14, 15, 16, 30, 46, 47, 48, 200] {
        for chunk in split_rows(&generate_hexadecimal_rows(3_000, prefix_length)) {
            let decoded = Chunk::decompress(&chunk.compress(), &chunk.compute_hash());
            assert_eq!(decoded.unwrap(), chunk);
        }
    }
}

#[test]
fn a_changed_or_truncated_chunk_is_refused_or_has_the_same_content() {
    for rows in [generate_rows(200, 3), generate_hexadecimal_rows(300, 1)] {
        check_damaged_forms(split_rows(&rows).remove(0));
    }
}

fn check_damaged_forms(chunk: Chunk) {
    let (bytes, hash) = (chunk.compress(), chunk.compute_hash());
    for index in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1 << (index % 8);
        assert!(
            Chunk::decompress(&changed, &hash)
                .ok()
                .is_none_or(|decoded| decoded == chunk)
        );
        assert!(Chunk::decompress(&bytes[..index], &hash).is_err());
    }
}

#[test]
fn a_power_loss_at_any_call_leaves_the_old_or_the_new_snapshot() {
    for call_count in 0.. {
        let disk = MemoryFileSystem::new();
        let store = SnapshotStore::new(Arc::new(disk.clone()));
        write_snapshot(&store, 1).unwrap();
        disk.crash_after_calls(call_count);
        let is_committed = write_snapshot(&store, 2).is_ok();
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(call_count));
        let manifest = store.read_committed().unwrap().unwrap().manifest;
        assert!(
            manifest
                .iter_chunks()
                .all(|hash| store.read_chunk(hash).is_ok())
        );
        let chain = store.read_chain_state(&manifest).unwrap();
        assert_eq!(chain, FIXTURE.chains[manifest.checkpoint_count as usize]);
        if is_committed {
            assert_eq!(manifest.checkpoint_count, 2);
            break;
        }
    }
}

#[test]
fn a_damaged_chunk_is_removed_and_prevents_a_commit() {
    let disk = MemoryFileSystem::new();
    let store = SnapshotStore::new(Arc::new(disk.clone()));
    let snapshot = write_snapshot(&store, 1).unwrap();
    let hash = snapshot.manifest.row_chunks[0];
    assert!(disk.flip_bit(&format!("snapshot/{hash}"), 300));
    assert!(store.commit(&snapshot).is_err());
    assert!(!store.list_chunks().unwrap().contains(&hash));
}

#[test]
fn one_commit_removes_every_chunk_that_a_power_loss_has_emptied() {
    let disk = MemoryFileSystem::new();
    let store = SnapshotStore::new(Arc::new(disk.clone()));
    let snapshot = write_snapshot(&store, 1).unwrap();
    for hash in snapshot.manifest.iter_chunks() {
        disk.truncate_file(&format!("snapshot/{hash}"), Some(0));
    }
    assert!(store.commit(&snapshot).is_err());
    assert_eq!(store.list_chunks().unwrap(), BTreeSet::new());
}
