//! The chain state of a snapshot, in pieces that a later snapshot mostly shares.

use std::collections::BTreeMap;

use kumo_log::{DecodeError, Hash, LogHeader, LogId, PublicKey, codec};
use serde::{Deserialize, Serialize};

use crate::{ChainState, FIRST_PROTOCOL_VERSION, LogState, LogTable};

/// The fewest and the most logs in a piece of an encoded state.
const PIECE_LOG_COUNTS: std::ops::RangeInclusive<usize> = 512..=8192;
/// In between, a piece ends after one in this many logs.
const PIECE_END_DIVISOR: u128 = 512;

type KeyPrefix = [u8; 3];

/// A [`LogState`] without the 45 random bytes that the rest of the state determines.
#[derive(Serialize, Deserialize)]
struct CompactLog {
    writer: WriterReference,
    nonce: [u8; 16],
    hash: Hash,
    length: u64,
    checkpoint_index: u64,
    is_closed: bool,
}

#[derive(Serialize, Deserialize)]
enum WriterReference {
    /// The greatest key of a member with this prefix. An index would change with each new member.
    Member(KeyPrefix),
    Key(PublicKey),
}

fn get_prefix(key: &PublicKey) -> KeyPrefix {
    std::array::from_fn(|index| key.0[index])
}

impl ChainState {
    fn index_member_keys(&self) -> BTreeMap<KeyPrefix, PublicKey> {
        self.membership()
            .all_members()
            .map(|member| (get_prefix(&member.key), member.key))
            .collect()
    }

    /// The part of this state that is equal on all nodes, with an empty table of logs.
    pub(crate) fn without_logs(&self) -> Self {
        let mut chain = self.clone();
        chain.logs = LogTable::default();
        chain.without_retired_logs()
    }

    /// Encodes the state without its retired logs, for [`Self::decode_pieces`].
    ///
    /// The logs are sorted by their last change, and a piece ends at a log that its id selects. Old logs
    /// rarely change, so a later state has the same pieces for them.
    pub fn encode_pieces(&self) -> Vec<Vec<u8>> {
        let mut logs = Vec::from_iter(
            self.logs
                .resident()
                .iter()
                .filter(|(log, state)| !self.is_retired(log, state)),
        );
        logs.sort_by_cached_key(|(_, state)| state.checkpoint_index);
        let mut first_piece = codec::encode(&self.without_logs());
        let is_compact = self.protocol_version() > FIRST_PROTOCOL_VERSION;
        if !is_compact {
            assert_eq!(first_piece.pop(), Some(0), "`logs` is the last field");
            codec::write_varint(&mut first_piece, logs.len() as u64);
        }
        let keys = self.index_member_keys();
        let encode_log = |item @ (_, state): &(&LogId, &LogState)| {
            let LogState {
                header: LogHeader { writer, nonce },
                length,
                hash,
                checkpoint_index,
                is_closed,
            } = **state;
            let writer = match keys.get(&get_prefix(&writer)) == Some(&writer) {
                _ if !is_compact => return codec::encode(item),
                true => WriterReference::Member(get_prefix(&writer)),
                false => WriterReference::Key(writer),
            };
            codec::encode(&CompactLog {
                writer,
                nonce,
                hash,
                length,
                checkpoint_index,
                is_closed,
            })
        };
        let mut log_count = 0;
        let groups = logs.split_inclusive(|(log, _)| {
            log_count += 1;
            let is_selected = u128::from_be_bytes(log.0).is_multiple_of(PIECE_END_DIVISOR);
            let is_end = log_count == *PIECE_LOG_COUNTS.end()
                || (is_selected && PIECE_LOG_COUNTS.contains(&log_count));
            if is_end {
                log_count = 0;
            }
            is_end
        });
        let pieces = groups.map(|group| group.iter().flat_map(encode_log).collect());
        [first_piece].into_iter().chain(pieces).collect()
    }

    /// Decodes the concatenated pieces of a certified snapshot of any release.
    pub fn decode_pieces(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (mut chain, bytes) = codec::decode_prefix_within::<Self>(
            "chain state",
            bytes,
            codec::MemoryLimit::Unlimited,
        )?;
        chain.insert_compact_logs(bytes)?;
        Ok(chain)
    }

    /// Adds the logs of the concatenated pieces after the first.
    pub(crate) fn insert_compact_logs(&mut self, mut bytes: &[u8]) -> Result<(), DecodeError> {
        let keys = self.index_member_keys();
        while !bytes.is_empty() {
            let (
                CompactLog {
                    writer,
                    nonce,
                    hash,
                    length,
                    checkpoint_index,
                    is_closed,
                },
                rest,
            ) = codec::decode_prefix("log state", bytes)?;
            let writer = match writer {
                WriterReference::Member(prefix) => *keys
                    .get(&prefix)
                    .ok_or(DecodeError::Invalid("writer of a log state"))?,
                WriterReference::Key(key) => key,
            };
            let header = LogHeader { writer, nonce };
            self.logs.insert(
                header.log_id(self.database()),
                LogState {
                    header,
                    length,
                    hash,
                    checkpoint_index,
                    is_closed,
                },
            );
            bytes = rest;
        }
        Ok(())
    }
}
