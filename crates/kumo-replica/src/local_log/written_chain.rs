//! The records of the longest chain at which this node has appended an entry.

use std::collections::BTreeSet;

use kumo_log::{PublicKey, codec};
use kumo_order::recovery::ChainPosition;
use kumo_store::RecordChange;
use serde::{Deserialize, Serialize};

use crate::context::{records::RecordKind, storage::ChainStorage};

/// The key suffix of the record with the [`ChainPosition`] of the longest chain at which entries were stored.
const POSITION_SUFFIX: &[u8] = b"h";

/// The longest chain at which this node has appended an entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WrittenChain {
    pub checkpoint_count: u64,
    pub last_effect_count: u64,
}

/// What a shorter chain may not know about the members of the [`WrittenChain`] with `last_effect_count`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Receivers {
    pub last_effect_count: u64,
    pub confirmers: BTreeSet<PublicKey>,
    pub removed: BTreeSet<PublicKey>,
}

/// The checkpoint count of the [`WrittenChain`], if that is recorded.
pub(crate) fn read_written_checkpoint_count(storage: &kumo_store::Storage) -> Option<u64> {
    let written = RecordKind::WrittenChain.read::<WrittenChain>(storage, &[]);
    written.map(|chain| chain.checkpoint_count)
}

/// The recorded position of the device with `key`, if its disk has lost that chain's end and stored
/// entries wait. An entry names no hash, so any other chain of that length would release them.
pub(crate) fn find_lost_position(storage: &ChainStorage, key: &PublicKey) -> Option<ChainPosition> {
    let is_waiting = storage.graph().counts().staged > 0 || storage.get_detached_entry_count() > 0;
    if !is_waiting || storage.is_confirmer(key) {
        return None;
    }
    (RecordKind::WrittenChain.read::<ChainPosition>(storage, POSITION_SUFFIX))
        .filter(|position| position.checkpoint_count > storage.checkpoint_count())
}

/// The record change that identifies the chain of the entries which this node stores now, unless it is recorded.
pub(crate) fn build_position_record(storage: &ChainStorage) -> Option<RecordChange> {
    let stored = RecordKind::WrittenChain.read::<ChainPosition>(storage, POSITION_SUFFIX);
    let position = ChainPosition {
        checkpoint_count: storage.checkpoint_count(),
        last_hash: storage.chain().last_hash(),
    };
    (position.checkpoint_count > stored.map_or(0, |stored| stored.checkpoint_count)).then(|| {
        let key = RecordKind::WrittenChain.build_key(POSITION_SUFFIX);
        RecordChange::put(&key, codec::encode(&position))
    })
}

/// The record changes that say who may receive the entries that this node appends now.
pub(crate) fn build_receiver_records(storage: &ChainStorage) -> Vec<RecordChange> {
    let stored = RecordKind::WrittenChain.read::<WrittenChain>(storage, &[]);
    let chain = storage.chain();
    let last_effect_count = chain.last_effect_count();
    let mut changes = Vec::from_iter(build_position_record(storage));
    let stored = stored.filter(|stored| stored.checkpoint_count >= chain.checkpoint_count());
    if stored.is_none() {
        let written = WrittenChain {
            checkpoint_count: chain.checkpoint_count(),
            last_effect_count,
        };
        let key = RecordKind::WrittenChain.build_key(&[]);
        changes.push(RecordChange::put(&key, codec::encode(&written)));
    }
    // WAL damage may lose the newest `Receivers` and keep `WrittenChain`. Only the first field is decoded.
    let key = RecordKind::Receivers.build_key(&[]);
    let has_receivers = storage.get_record(&key).is_some_and(|value| {
        codec::decode_prefix::<u64>("record", value)
            .is_ok_and(|(count, _)| count == last_effect_count)
    });
    if !has_receivers && stored.is_none_or(|stored| stored.last_effect_count == last_effect_count) {
        let receivers = Receivers {
            last_effect_count,
            confirmers: chain.confirmers().keys.iter().copied().collect(),
            removed: (chain.membership().all_members())
                .filter_map(|member| member.roles.is_empty().then_some(member.key))
                .collect(),
        };
        changes.push(RecordChange::put(&key, codec::encode(&receivers)));
    }
    changes
}
