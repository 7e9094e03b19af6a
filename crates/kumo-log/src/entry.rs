//! The canonical bytes of an entry.
//!
//! ```text
//! timestamp_ms      zigzag varint
//! checkpoint_count  varint
//! head_count        varint
//! heads             16-byte log id and varint length, each
//! kind              1 byte
//! request           varint counters and an id, if the kind has a request
//! body              the remaining bytes
//! ```

use serde::{Deserialize, Serialize};

use crate::{
    DecodeError, Hash, Head, LogId, Request, RequestFields, RunSignature,
    codec::{
        self, check_limit, read_array, read_byte, read_valid_varint, read_varint, write_varint,
    },
};

/// The largest entry, so that every entry fits in a run.
pub const MAX_ENTRY_BYTES: usize = crate::MAX_RUN_BYTES;
/// The most heads in one entry.
pub const MAX_HEADS: usize = 16_384;
/// New entries' timestamps are multiples of this. Milliseconds would add 10 random bits to each entry.
pub const TIMESTAMP_UNIT_MS: i64 = 1_000;

/// Each form of a request has two kinds from this one on, like kinds 0 and 1.
pub(crate) const FIRST_KEYED_KIND: u8 = 16;

/// An entry, borrowed from its canonical bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// The writer's wall clock, in milliseconds since 1970. It only breaks ties.
    pub timestamp_ms: i64,
    /// The number of checkpoints in the writer's view.
    pub checkpoint_count: u64,
    /// The heads of the writer's view.
    pub heads: Heads<'a>,
    /// What the entry says.
    pub payload: Payload<'a>,
}

impl<'a> Entry<'a> {
    /// Parses canonical bytes. The payload's body is not examined.
    #[inline]
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let input = &mut bytes;
        let timestamp_ms = codec::decode_zigzag(read_varint(input)?);
        let checkpoint_count = read_varint(input)?;
        let head_count = check_limit("head_count", read_varint(input)?, MAX_HEADS)?;
        let head_bytes = *input;
        for _ in 0..head_count {
            read_head(input)?;
        }
        let heads = Heads {
            bytes: &head_bytes[..head_bytes.len() - input.len()],
            remaining: head_count,
        };
        let payload = Payload::from_parts(read_byte(input)?, bytes)?;
        Ok(Self {
            timestamp_ms,
            checkpoint_count,
            heads,
            payload,
        })
    }

    /// Reads bytes that [`Entry::parse`] accepts, and omits the heads.
    #[inline(always)]
    pub fn parse_content(mut bytes: &'a [u8]) -> Result<EntryFields<'a>, DecodeError> {
        let input = &mut bytes;
        let timestamp_ms = codec::decode_zigzag(read_valid_varint(input)?);
        let checkpoint_count = read_valid_varint(input)?;
        for _ in 0..read_varint(input)? {
            read_array::<16>(input)?;
            read_valid_varint(input)?;
        }
        Ok(EntryFields {
            timestamp_ms,
            checkpoint_count,
            heads: &[],
            payload: Payload::from_parts(read_byte(input)?, bytes)?,
        })
    }

    /// Reads only the timestamp and the heads of bytes that [`Entry::parse`] accepts, in one pass.
    #[inline(always)]
    pub fn parse_ordering_fields(mut bytes: &'a [u8]) -> Result<(i64, Heads<'a>), DecodeError> {
        let timestamp_ms = codec::decode_zigzag(read_valid_varint(&mut bytes)?);
        read_valid_varint(&mut bytes)?;
        let remaining = read_varint(&mut bytes)? as usize;
        Ok((timestamp_ms, Heads { bytes, remaining }))
    }
}

/// The parts of an entry that is about to be encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryFields<'a> {
    /// See [`Entry::timestamp_ms`].
    pub timestamp_ms: i64,
    /// See [`Entry::checkpoint_count`].
    pub checkpoint_count: u64,
    /// See [`Entry::heads`].
    pub heads: &'a [Head],
    /// See [`Entry::payload`].
    pub payload: Payload<'a>,
}

impl EntryFields<'_> {
    /// Appends the canonical bytes to `output`.
    #[inline]
    pub fn write(&self, output: &mut Vec<u8>) {
        write_varint(output, codec::encode_zigzag(self.timestamp_ms));
        write_varint(output, self.checkpoint_count);
        write_varint(output, self.heads.len() as u64);
        for head in self.heads {
            output.extend_from_slice(&head.log.0);
            write_varint(output, head.length);
        }
        output.push(self.payload.to_parts().0);
        self.payload.write_content(output);
    }
}

/// An iterator over an entry's heads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heads<'a> {
    bytes: &'a [u8],
    remaining: usize,
}

impl Iterator for Heads<'_> {
    type Item = Head;

    #[inline(always)]
    fn next(&mut self) -> Option<Head> {
        self.remaining = self.remaining.checked_sub(1)?;
        Some(Head {
            log: LogId(read_array(&mut self.bytes).ok()?),
            length: read_valid_varint(&mut self.bytes).ok()?,
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining, Some(self.remaining))
    }
}

impl ExactSizeIterator for Heads<'_> {}

#[inline]
fn read_head(input: &mut &[u8]) -> Result<Head, DecodeError> {
    Ok(Head {
        log: LogId(read_array(input)?),
        length: read_varint(input)?,
    })
}

/// The content of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload<'a> {
    /// An application operation. Needs the writer role.
    Operation {
        /// The application's encoding of the operation.
        bytes: &'a [u8],
        /// Whether the writer's view applied it.
        writer_applied: bool,
        /// Present if the write had an idempotency key.
        request: Option<Request>,
    },
    /// An encoded list of membership changes. Needs the admin role.
    Membership(&'a [u8]),
    /// An encoded [`Anchor`]. Needs the confirmer role.
    Anchor(&'a [u8]),
    /// An encoded [`ForkProof`]. Needs the confirmer role.
    ForkProof(&'a [u8]),
    /// Nothing but dependencies. Any member may write one.
    Empty,
}

impl<'a> Payload<'a> {
    /// Builds a payload from its kind byte and the bytes after that.
    #[inline(always)]
    pub fn from_parts(kind: u8, mut body: &'a [u8]) -> Result<Self, DecodeError> {
        let request = match RequestFields::from_kind(kind) {
            Some(fields) => Some(fields.read(&mut body)?.into()),
            None => None,
        };
        match kind {
            _ if kind < 2 || request.is_some() => Ok(Self::Operation {
                bytes: body,
                writer_applied: kind & 1 == 0,
                request,
            }),
            2 => Ok(Self::Membership(body)),
            3 => Ok(Self::Anchor(body)),
            4 => Ok(Self::ForkProof(body)),
            5 if body.is_empty() => Ok(Self::Empty),
            _ => Err(DecodeError::Invalid("entry kind")),
        }
    }

    /// The request of an operation.
    #[inline(always)]
    pub fn request(&self) -> Option<Request> {
        match *self {
            Self::Operation { request, .. } => request,
            _ => None,
        }
    }

    /// Appends the bytes after the kind byte to `output`.
    #[inline]
    pub fn write_content(&self, output: &mut Vec<u8>) {
        if let Some(request) = self.request() {
            RequestFields::from(request).write(output);
        }
        output.extend_from_slice(self.to_parts().1);
    }

    /// The kind byte and the body, which excludes the request.
    #[inline]
    pub fn to_parts(&self) -> (u8, &'a [u8]) {
        match *self {
            Self::Operation {
                bytes,
                writer_applied,
                request,
            } => {
                let get_kind = |request| FIRST_KEYED_KIND + 2 * RequestFields::from(request).form;
                (
                    request.map_or(0, get_kind) + u8::from(!writer_applied),
                    bytes,
                )
            }
            Self::Membership(body) => (2, body),
            Self::Anchor(body) => (3, body),
            Self::ForkProof(body) => (4, body),
            Self::Empty => (5, &[]),
        }
    }
}

/// A confirmer's record, made without a majority, that fixes the order of the work that it holds.
///
/// The entry's heads list every log that it is the first to anchor, so that anchored cuts follow from
/// the anchors alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The greatest weight among the unconfirmed anchors that its writer held, plus the number of
    /// entries that it is the first to anchor, itself included.
    pub weight: u64,
}

/// A writer's signature of its log at one length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    /// The log and its signed length.
    pub head: Head,
    /// The chain hash at that length.
    pub hash: Hash,
    /// The writer's signature.
    pub signature: RunSignature,
}

/// A confirmer's record that a writer signed two branches of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkProof {
    /// Identifies the forked log and its writer.
    pub header: crate::LogHeader,
    /// The end of a signed branch that contradicts the branch that the confirmer stores.
    pub losing_branch: SignedHead,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_of_each_kind_is_written_as_it_was_read() {
        for kind in 0..=u8::MAX {
            if let Ok(payload) = Payload::from_parts(kind, &[7; 9]) {
                let mut bytes = Vec::new();
                payload.write_content(&mut bytes);
                assert_eq!((payload.to_parts().0, bytes), (kind, vec![7; 9]));
            }
        }
    }

    #[test]
    fn entry_round_trips_and_its_truncated_header_is_invalid() {
        let heads = [Head {
            log: LogId([7; 16]),
            length: 300,
        }];
        let fields = EntryFields {
            timestamp_ms: -5,
            checkpoint_count: 9,
            heads: &heads,
            payload: Payload::Empty,
        };
        let mut bytes = Vec::new();
        fields.write(&mut bytes);
        let entry = Entry::parse(&bytes).unwrap();
        assert_eq!((entry.timestamp_ms, entry.checkpoint_count), (-5, 9));
        assert_eq!(entry.heads.collect::<Vec<_>>(), heads);
        assert_eq!(entry.payload, Payload::Empty);
        assert_eq!(
            Entry::parse_content(&bytes),
            Ok(EntryFields {
                heads: &[],
                ..fields
            })
        );
        for length in 0..bytes.len() {
            assert!(Entry::parse(&bytes[..length]).is_err());
        }
    }
}
