//! Recognizes the retry of a keyed operation, in every application. `docs/formats/view.md` describes the rows.

mod issued;
mod ranges;
mod tagged;

use kumo_log::{LogId, PublicKey, Request, codec};

pub use self::tagged::REQUEST_WINDOW_LENGTH;
use self::{issued::IssuedRequest, tagged::TaggedRequest};
pub(crate) use self::{
    issued::is_block_expired,
    tagged::{decode_request_count, encode_count_key},
};
use crate::{Application, Context, KeyList, Transaction};

/// One row, or one fingerprint, covers this many consecutive operations.
const BLOCK_LENGTH: u64 = 1024;

/// What a view knows about earlier attempts of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Attempt {
    First,
    Duplicate,
    /// The view has no earlier attempt, but may have deleted the record of one.
    Undecidable,
}

/// The request of one entry. Its keys are the last declared ones of the entry's transaction.
pub(crate) struct RequestCheck {
    kind: Kind,
    declared_count: usize,
}

enum Kind {
    Issued(IssuedRequest),
    Tagged(TaggedRequest),
}

impl Kind {
    #[inline]
    fn new(log: LogId, request: Request, hash_operation: impl FnOnce() -> u64) -> Self {
        match request {
            Request::Issued { sequence } => Self::Issued(IssuedRequest {
                series: log.to_series(),
                sequence,
                issue_count: None,
            }),
            Request::IssuedEarlier {
                series,
                sequence,
                checkpoint_count,
            } => Self::Issued(IssuedRequest {
                series,
                sequence,
                issue_count: Some(checkpoint_count),
            }),
            Request::ShortTag {
                tag,
                observed_count,
            } => Self::Tagged(TaggedRequest::from_short_tag(
                tag,
                hash_operation(),
                observed_count,
            )),
            Request::LongTag {
                tag,
                observed_count,
                index,
            } => Self::Tagged(TaggedRequest::from_long_tag(tag, index, observed_count)),
        }
    }
}

/// Declares the keys of `request`, which is in the `log` of `member`.
#[inline]
pub(crate) fn declare_keys(member: &PublicKey, log: LogId, request: Request, keys: &mut KeyList) {
    match Kind::new(log, request, || 0) {
        Kind::Issued(request) => request.declare_key(member, keys),
        Kind::Tagged(request) => request.declare_keys(member, keys),
    }
}

impl RequestCheck {
    #[inline]
    pub fn new(
        application: &dyn Application,
        log: LogId,
        request: Request,
        operation: &[u8],
        declared_count: usize,
    ) -> Self {
        let hash_operation = || application.hash_client_fields(operation).unwrap_or(0);
        Self {
            kind: Kind::new(log, request, hash_operation),
            declared_count,
        }
    }

    #[inline]
    pub fn classify_attempt(&self, context: &Context<'_>, rows: &mut impl Transaction) -> Attempt {
        match &self.kind {
            Kind::Issued(request) => request.classify_attempt(context, rows, self.declared_count),
            Kind::Tagged(request) => request.classify_attempt(rows, self.declared_count),
        }
    }

    /// Records the attempt. If it `is_counted`, as applied or as a conflict, later ones are duplicates.
    #[inline]
    pub fn record_attempt(
        &self,
        context: &Context<'_>,
        is_counted: bool,
        rows: &mut impl Transaction,
        buffer: &mut Vec<u8>,
    ) {
        buffer.clear();
        match &self.kind {
            Kind::Issued(_) if !is_counted => {}
            Kind::Issued(request) => request.record_use(context, rows, self.declared_count, buffer),
            Kind::Tagged(request) => {
                request.record_attempt(is_counted, rows, self.declared_count, buffer)
            }
        }
    }
}

/// The start of the keys of `member` in the table `prefix`.
#[inline]
fn encode_member_key(prefix: u8, member: &PublicKey) -> [u8; 9] {
    let mut key = [prefix; 9];
    key[1..].copy_from_slice(&member.0[..8]);
    key
}

/// Reads the next integer of a row. Those of a missing row are 0.
#[inline]
fn read_integer(input: &mut &[u8]) -> u64 {
    codec::read_varint(input).unwrap_or(0)
}
