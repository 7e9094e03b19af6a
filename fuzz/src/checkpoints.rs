//! The merged checkpoints of a thin link, behind the compression of their layout.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use kumo_compress::{EntryDecoder, EntryEncoder};
use kumo_store::Storage;
use kumo_sync::replication::merged_checkpoints::{decode_items, encode_items};
use kumo_sync::replication::{CheckpointItem, MergedCheckpoints};

use crate::disk::{AGED_DISKS, create_disk};
use crate::network::{DEFAULT_CONFIRMER_COUNT, Network, STORAGE_CONFIG};
use crate::replace_varints;
use crate::seeds::write_operations;

/// A hub's storage, and a message with the checkpoints that follow its chain.
static SAMPLE: LazyLock<(Storage, MergedCheckpoints)> = LazyLock::new(|| {
    let storage = Storage::open(Arc::new(create_disk(&AGED_DISKS[0])), STORAGE_CONFIG).unwrap();
    let mut network = Network::resume_aged();
    write_operations(&mut network, &crate::seeds::OPERATIONS[..6]);
    let history = network.nodes[&0].replica.storage().history();
    let indexes = storage.history().checkpoint_count()..history.checkpoint_count();
    let items = Vec::from_iter(indexes.map(|index| {
        let record = history.read_record(index).unwrap();
        CheckpointItem {
            checkpoint: record.checkpoint,
            pack: record.pack,
            is_partial: false,
            certificate: record.certificate,
        }
    }));
    let mut encoder = EntryEncoder::new(network.database);
    let message = encode_items(&mut encoder, 0, &items, &BTreeSet::new()).unwrap();
    (storage, message)
});

/// Applies `edits` to the layout of a valid message. Only the unchanged message must be decoded.
pub fn check_merged_checkpoints(edits: &[u8]) {
    let (storage, sample) = &*SAMPLE;
    let mut layout = zstd::decode_all(&sample.layout[..]).unwrap();
    replace_varints(&mut layout, edits);
    let message = MergedCheckpoints {
        layout: zstd::bulk::compress(&layout, 1).unwrap().into(),
        ..sample.clone()
    };
    let database = crate::network::create_genesis(DEFAULT_CONFIRMER_COUNT).compute_id();
    let tail = storage.graph().unwrap().tail();
    let items = decode_items(&mut EntryDecoder::new(database), tail, &message);
    assert!(!edits.is_empty() || items.is_ok_and(|items| items.len() > 1));
}
