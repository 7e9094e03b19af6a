//! Decoders that need no state. Whatever one accepts must survive encoding and decoding again.

use std::fmt::Debug;

use bytes::Bytes;
use kumo_chain::{CertifiedSnapshot, ChainState, Genesis, decode_changes};
use kumo_confirm::VoteRecord;
use kumo_log::batch::{Batch, RunInfo, read_directory};
use kumo_log::{Anchor, DecodeError, Entry, EntryFields, ForkProof, Hash, codec, pack};
use kumo_store::snapshot::Chunk;
use kumo_sync::replication::Message;
use serde::{Serialize, de::DeserializeOwned};

use crate::network::{DEFAULT_CONFIRMER_COUNT, create_genesis};
use crate::{split_steps, take_byte};

/// Larger contents are not encoded again, so that a small input is checked quickly.
const MAX_REENCODED_BYTES: usize = 64 << 10;

pub fn check_entry(input: &[u8]) {
    let Ok(entry) = Entry::parse(input) else {
        return;
    };
    let fields = EntryFields {
        timestamp_ms: entry.timestamp_ms,
        checkpoint_count: entry.checkpoint_count,
        heads: &entry.heads.collect::<Vec<_>>(),
        payload: entry.payload,
    };
    let mut bytes = Vec::new();
    fields.write(&mut bytes);
    assert_eq!(bytes, input, "an entry has one encoding");
    let (_, body) = entry.payload.to_parts();
    check_record::<Anchor>(body);
    check_record::<ForkProof>(body);
    let _ = decode_changes(body);
}

/// Checks `input` as a pack, and as a pack's uncompressed content.
pub fn check_pack(input: &[u8]) {
    let mut uncompressed = vec![1];
    codec::write_varint(&mut uncompressed, 2 * input.len() as u64);
    uncompressed.extend_from_slice(input);
    for bytes in [input, &uncompressed] {
        let Ok(mut slices) = pack::decode(bytes) else {
            continue;
        };
        assert!(pack::compute_hash(bytes).is_ok());
        if slices
            .iter()
            .map(|slice| slice.entries.byte_count())
            .sum::<usize>()
            > MAX_REENCODED_BYTES
        {
            continue;
        }
        let encoded = pack::encode(&slices);
        assert_eq!(pack::decode(&encoded.bytes).as_ref(), Ok(&slices));
        assert_eq!(pack::compute_hash(&encoded.bytes), Ok(encoded.hash));
        slices.sort_by_key(|slice| slice.log);
        slices.dedup_by_key(|slice| slice.log);
        let entry_count = slices.iter().map(|slice| slice.entries.len()).sum();
        assert!(kumo_order::order_segment(&slices).len() <= entry_count);
    }
}

pub fn check_batch(input: &[u8]) {
    let directory = read_directory(input);
    let Ok(batch) = Batch::decode(Bytes::copy_from_slice(input)) else {
        return;
    };
    let runs = batch.runs();
    assert_eq!(directory, Ok(runs.iter().map(RunInfo::from).collect()));
    if runs
        .iter()
        .map(|run| run.slice.entries.byte_count())
        .sum::<usize>()
        <= MAX_REENCODED_BYTES
    {
        let encoded = Batch::encode(runs.to_vec());
        assert_eq!(Batch::decode(encoded.bytes().clone()), Ok(encoded));
    }
}

/// The first byte selects a structured record of the network or the disk.
pub fn check_records(mut input: &[u8]) {
    match take_byte(&mut input) % 6 {
        0 => {
            if let Ok(message) = Message::decode(input) {
                assert_eq!(Message::decode(&message.encode()), Ok(message));
            }
        }
        1 => drop(check_record::<kumo_confirm::Message>(input)),
        2 => drop(VoteRecord::decode(input)),
        3 => drop(check_record::<ChainState>(input)),
        4 => drop(check_record::<Genesis>(input).map(ChainState::new)),
        _ => {
            let genesis = create_genesis(DEFAULT_CONFIRMER_COUNT);
            let snapshot = check_record::<CertifiedSnapshot>(input);
            _ = snapshot.map(|snapshot| snapshot.verify(&genesis, &genesis.compute_id(), &[]));
        }
    }
}

fn check_record<T: Serialize + DeserializeOwned + Debug>(bytes: &[u8]) -> Option<T> {
    let encoded = codec::encode(&codec::decode::<T>("record", bytes).ok()?);
    let record = codec::decode::<T>("record", &encoded).unwrap();
    assert_eq!(codec::encode(&record), encoded);
    Some(record)
}

/// Checks `input` as a compressed chunk with a wrong hash, and its steps as the columns of a chunk with
/// the right one.
pub fn check_snapshot_chunk(input: &[u8]) {
    assert!(Chunk::decompress(input, &Hash::default()).is_err());
    let columns: Vec<&[u8]> = split_steps(input)
        .map(|(_, column)| column)
        .take(64)
        .collect();
    let lengths: Vec<u64> = columns.iter().map(|column| column.len() as u64).collect();
    let header = codec::encode(&(1_u8, &lengths));
    let hash = Hash::compute("kumo chunk 1", &[&header, &columns.concat()]);
    let mut bytes = vec![1];
    for (column, length) in columns.iter().zip(lengths) {
        bytes.extend(codec::encode(&(length, length)));
        bytes.extend_from_slice(column);
    }
    let result = Chunk::decompress(&bytes, &hash);
    // With this many columns the last 48 are joined, which gives another hash.
    assert_eq!(result.is_err(), columns.len() == 57);
    let Ok(chunk) = result else {
        return;
    };
    assert_eq!(
        Chunk::decompress(&chunk.compress(), &hash).as_ref(),
        Ok(&chunk)
    );
    let _ = chunk.visit_rows(|_, _| Ok::<_, DecodeError>(()));
}
