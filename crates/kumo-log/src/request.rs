//! What an operation records of its write's idempotency key, so that every view recognizes a retry.

use serde::{Deserialize, Serialize};

use crate::{
    DecodeError, Hash,
    codec::{read_bytes, read_varint, write_varint},
};

/// Identifies one operation of a member across retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Request {
    /// A key that a node issued in the [series](crate::LogId::to_series) of the entry's own log.
    Issued {
        /// The operation's number in the series.
        sequence: u64,
    },
    /// A key that a node issued in another log's series, usually before a restart.
    IssuedEarlier {
        /// That series.
        series: u64,
        /// The operation's number in it.
        sequence: u64,
        /// The number of checkpoints in the view of the node when it issued the key.
        checkpoint_count: u64,
    },
    /// A client's key in a write's first operation. The application hashes the operation to extend the tag.
    ShortTag {
        /// A hash of the member, the key and the body.
        tag: u32,
        /// The number of the member's tagged requests that the writer saw.
        observed_count: u64,
    },
    /// Any other key of a client.
    LongTag {
        /// 48 bits of a hash of the member, the key and the body.
        tag: u64,
        /// The number of the member's tagged requests that the writer saw.
        observed_count: u64,
        /// The operation's index in the write.
        index: u64,
    },
    /// No operation. The entry has the index of one that an admin has waived.
    Placeholder,
    /// A copy of a waived operation, which a view lists as a conflict.
    LateCopy {
        /// The series of the waived entry's log.
        series: u64,
        /// Its index in that log.
        index: u64,
        /// Its checkpoint count.
        checkpoint_count: u64,
    },
    /// Any key of which the writer's view had an earlier attempt. Views reject it after they have forgotten that key too.
    Duplicate,
}

impl Request {
    /// The request of the operation at `index` of a write with a client's key. `hash` covers the member, the key and
    /// the body. The first operation `is_short` if the application hashes it.
    pub fn from_client_hash(hash: &Hash, index: u64, observed_count: u64, is_short: bool) -> Self {
        let tag = (hash.0[..6].iter()).rfold(0, |tag, &byte| tag << 8 | u64::from(byte));
        match is_short && index == 0 {
            true => Self::ShortTag {
                tag: tag as u32,
                observed_count,
            },
            false => Self::LongTag {
                tag,
                observed_count,
                index,
            },
        }
    }
}

/// A [`Request`] as the fields that formats store. Those that its form lacks are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestFields {
    /// The index of the request's variant.
    pub form: u8,
    /// Values that are close to those of the log's previous request.
    pub counters: [u64; 2],
    /// The series or the tag.
    pub id: u64,
}

impl RequestFields {
    /// The number of forms.
    pub(crate) const FORM_COUNT: u8 = 7;

    /// Empty fields of the form that entries of `kind` have, if they have a request.
    #[inline(always)]
    pub fn from_kind(kind: u8) -> Option<Self> {
        let form = kind.wrapping_sub(crate::entry::FIRST_KEYED_KIND) / 2;
        (form < Self::FORM_COUNT).then(|| Self {
            form,
            ..Self::default()
        })
    }

    /// The number of `counters` that the form uses.
    #[inline(always)]
    pub fn counter_count(&self) -> usize {
        [1, 2, 1, 2, 0, 2, 0][usize::from(self.form % Self::FORM_COUNT)]
    }

    /// The number of low bytes of `id` that the form uses.
    #[inline(always)]
    pub fn id_length(&self) -> usize {
        [0, 6, 4, 6, 0, 6, 0][usize::from(self.form % Self::FORM_COUNT)]
    }

    /// Appends the canonical bytes to `output`.
    #[inline]
    pub fn write(&self, output: &mut Vec<u8>) {
        for &counter in &self.counters[..self.counter_count()] {
            write_varint(output, counter);
        }
        output.extend_from_slice(&self.id.to_le_bytes()[..self.id_length()]);
    }

    /// Reads the canonical bytes of a request of this form.
    #[inline(always)]
    pub(crate) fn read(mut self, input: &mut &[u8]) -> Result<Self, DecodeError> {
        for index in 0..self.counter_count() {
            self.counters[index] = read_varint(input)?;
        }
        self.id = self.read_id(input)?;
        Ok(self)
    }

    #[inline(always)]
    pub(crate) fn read_id(&self, input: &mut &[u8]) -> Result<u64, DecodeError> {
        let bytes = read_bytes(input, self.id_length() as u64)?.iter();
        Ok(bytes.rfold(0, |id, &byte| id << 8 | u64::from(byte)))
    }
}

impl From<Request> for RequestFields {
    #[inline]
    fn from(request: Request) -> Self {
        let (form, counters, id) = match request {
            Request::Issued { sequence } => (0, [sequence, 0], 0),
            Request::IssuedEarlier {
                series,
                sequence,
                checkpoint_count,
            } => (1, [sequence, checkpoint_count], series),
            Request::ShortTag {
                tag,
                observed_count,
            } => (2, [observed_count, 0], tag.into()),
            Request::LongTag {
                tag,
                observed_count,
                index,
            } => (3, [observed_count, index], tag),
            Request::Placeholder => (4, [0, 0], 0),
            Request::LateCopy {
                series,
                index,
                checkpoint_count,
            } => (5, [index, checkpoint_count], series),
            Request::Duplicate => (6, [0, 0], 0),
        };
        Self { form, counters, id }
    }
}

impl From<RequestFields> for Request {
    #[inline(always)]
    fn from(RequestFields { form, counters, id }: RequestFields) -> Self {
        match form {
            0 => Self::Issued {
                sequence: counters[0],
            },
            1 => Self::IssuedEarlier {
                series: id,
                sequence: counters[0],
                checkpoint_count: counters[1],
            },
            2 => Self::ShortTag {
                tag: id as u32,
                observed_count: counters[0],
            },
            4 => Self::Placeholder,
            5 => Self::LateCopy {
                series: id,
                index: counters[0],
                checkpoint_count: counters[1],
            },
            6 => Self::Duplicate,
            _ => Self::LongTag {
                tag: id,
                observed_count: counters[0],
                index: counters[1],
            },
        }
    }
}

impl crate::LogId {
    /// The series of the keys that the log's process issues: the first 48 bits of the id.
    #[inline]
    pub fn to_series(self) -> u64 {
        u128::from_le_bytes(self.0) as u64 & ((1 << 48) - 1)
    }
}
