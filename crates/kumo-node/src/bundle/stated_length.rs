//! The record in which a bundle states its checkpoint count, so that an importer knows what a truncated one lacks.

use bytes::Bytes;
use kumo_log::codec;
use kumo_sync::replication::Message;

/// The directory of a batch without runs, after which earlier releases read nothing; then a tag and its version.
const BATCH_PREFIX: &[u8] = b"\x01\x00length\x01";
/// No longer record is decoded.
const MAX_RECORD_BYTES: usize = 32;

pub(super) fn encode_length_record(checkpoint_count: u64) -> Bytes {
    Message::Batch(
        [BATCH_PREFIX, &codec::encode(&checkpoint_count)]
            .concat()
            .into(),
    )
    .encode()
}

/// Returns `None` for any other record.
pub(super) fn decode_length_record(record: &[u8]) -> Option<u64> {
    match (record.len() <= MAX_RECORD_BYTES).then(|| Message::decode(record))? {
        Ok(Message::Batch(bytes)) => {
            codec::decode("bundle length", bytes.strip_prefix(BATCH_PREFIX)?).ok()
        }
        _ => None,
    }
}
