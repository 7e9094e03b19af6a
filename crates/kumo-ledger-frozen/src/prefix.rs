//! The fields that precede an entry's operation under rules version 3. Earlier versions reject them.

use kumo_log::field::{write_bytes, write_integer};
use kumo_log::{EntryId, codec};
use kumo_view::RequestPart;
use serde::{Deserialize, Serialize};

use crate::identity::Identity;
use crate::operation::{FieldReader, Malformed};
use crate::{MAX_QUANTITY, tag};

/// What the writer of one operation saw under rules version 3.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ObservedState<'a> {
    /// The counts of the row that the operation debits or counts. For an acceptance by content, the recorded
    /// steps of all handoffs with its name and destination.
    pub source_counts: Identity,
    /// The counts of the row that it credits. For a count, the row's refused counts.
    pub destination_counts: Identity,
    /// For a count or an import, the row's movements. For a step of a handoff, the steps of its waybill.
    pub history: Identity,
    /// The task, handoff or reservation that had the operation's name, if there was one.
    pub instance: Option<Identity>,
    /// Whether a withdrawal's reservation covered it, a correction's conflict was closed, or the end of a
    /// handoff fitted no other offer of its waybill.
    pub is_settled: bool,
    /// Whether the row that it credits had an import.
    pub has_seen_import: bool,
    /// For an adjustment in a batch with `conflict.resolve`, the row's unreserved quantity.
    pub unreserved_quantity: u64,
    /// For `conflict.resolve`, the encoded keys of the conflict's stock rows. For the end of a handoff that
    /// was open under an alias, the name in its offer. For `conflict.correct`, any encoded [`EndedOffer`]s.
    pub names: &'a [u8],
}

/// A handoff that rules version 1 ended, as the writer of a correction found it in history.
#[derive(Serialize, Deserialize)]
pub struct EndedOffer<'a> {
    /// The bytes of its `handoff.offer`.
    pub operation: &'a [u8],
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Prefix<'a> {
    /// Present if the write had an idempotency key.
    pub request: Option<RequestPart>,
    /// One encoded `ObservedState` for each operation. An entry of an earlier version has none.
    pub states: Option<&'a [u8]>,
}

impl<'a> Prefix<'a> {
    /// Whether `input` starts with a field of the prefix.
    #[inline(always)]
    pub fn is_next(input: &[u8]) -> bool {
        matches!(input.first(), Some(&(tag::REQUEST | tag::OBSERVED_STATE)))
    }

    /// Returns the prefix of an entry's `bytes`, and the operation that follows it.
    #[inline(always)]
    pub fn split_entry(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let (mut prefix, mut reader) = (Self::default(), FieldReader::<false> { input: bytes });
        if reader.has_next(tag::REQUEST) {
            prefix.request = Some(RequestPart {
                request_hash: (reader.read_string(tag::REQUEST)?.try_into())
                    .map_err(|_| Malformed)?,
                index: reader.read_integer(tag::REQUEST_INDEX, 0, MAX_QUANTITY)?,
            });
        }
        if reader.has_next(tag::OBSERVED_STATE) {
            prefix.states = Some(reader.read_string(tag::OBSERVED_STATE)?);
        }
        Ok((prefix, reader.input))
    }

    /// Removes the state of the next operation.
    #[inline(always)]
    pub fn take_state(&mut self) -> Result<Option<ObservedState<'a>>, Malformed> {
        let Some(states) = self.states else {
            return Ok(None);
        };
        let (state, rest) = codec::decode_prefix("observed state", states)?;
        self.states = Some(rest);
        Ok(Some(state))
    }

    pub fn encode_entry(&self, operation: &[u8]) -> Vec<u8> {
        let mut output = Vec::new();
        if let Some(request) = self.request {
            write_bytes(&mut output, tag::REQUEST, &request.request_hash);
            write_integer(&mut output, tag::REQUEST_INDEX, request.index);
        }
        if let Some(states) = self.states {
            write_bytes(&mut output, tag::OBSERVED_STATE, states);
        }
        output.extend_from_slice(operation);
        output
    }

    /// Identifies the operation at `index` of the entry `id`. A write and its retry get the same identity.
    pub fn compute_identity(&self, id: EntryId, index: usize) -> Identity {
        Identity::from_value(&match self.request {
            Some(request) => (true, request.request_hash, request.index, index as u64),
            None => (false, id.log.0, id.index, index as u64),
        })
    }
}
