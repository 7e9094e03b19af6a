//! The keys of the replica's records in storage.

use kumo_log::codec;
use kumo_store::Storage;
use serde::de::DeserializeOwned;

/// A kind of record. Its value is the first byte of the record's key.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum RecordKind {
    /// A checkpoint that is accepted but not certified, and its pack, by the checkpoint's hash.
    Body = b'b',
    /// A certificate that contradicts the chain.
    Conflict = b'c',
    /// A batch with one branch of a forked log, by the log's id.
    ForkEvidence = b'f',
    /// The wall-clock time at which the node last had a route to a confirmer.
    HubContact = b'h',
    /// The write that an idempotency key stands for, by the key's hash.
    Idempotency = b'i',
    /// The newest incarnation that has an operation of this node.
    LastLog = b'l',
    /// How long a confirmer has waited for each missing entry.
    MissingEntryWaits = b'g',
    /// Present once the node has caught up for the first time.
    HasView = b'r',
    /// The confirmer's promise and accepted chain.
    Vote = b'v',
    /// Present if the node started with no data, although its key may have been in use.
    Wiped = b'w',
}

impl RecordKind {
    /// The key of the record of this kind that `suffix` identifies.
    pub fn build_key(self, suffix: &[u8]) -> Vec<u8> {
        [&[self as u8], suffix].concat()
    }

    /// Reads and decodes one record.
    pub fn read<T: DeserializeOwned>(self, storage: &Storage, suffix: &[u8]) -> Option<T> {
        codec::decode("record", storage.get_record(&self.build_key(suffix))?).ok()
    }

    /// Reads and decodes every record of this kind, with its key.
    pub fn read_all<T: DeserializeOwned>(self, storage: &Storage) -> Vec<(Vec<u8>, T)> {
        let prefix = [self as u8];
        let records = storage.iter_records(&prefix);
        records
            .filter_map(|(key, value)| Some((key.to_vec(), codec::decode("record", value).ok()?)))
            .collect()
    }
}
