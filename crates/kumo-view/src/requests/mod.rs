//! Recognizes the retry of a keyed operation, in every application. `docs/formats/view.md` describes the rows.

mod client_tag;
mod issued;
pub mod lookup;
mod ranges;
mod superseding;
mod tagged;
mod waived;
mod wide;

use kumo_log::{LogId, PublicKey, Request, codec};

pub use self::client_tag::ClientTag;
pub use self::superseding::{SupersededKey, encode_late_use};
pub use self::tagged::{REQUEST_WINDOW_LENGTH, UNTAGGED_COUNT_OFFSET};
pub use self::wide::WideTag;
use self::{issued::IssuedRequest, tagged::TaggedRequest, waived::WaivedRequest};
pub(crate) use self::{
    issued::is_block_expired,
    tagged::{decode_request_count, encode_count_key},
};
use crate::{Application, Context, KeyList, Reason, RequestPart, Slot, Transaction};

/// One row, or one fingerprint, covers this many consecutive operations.
const BLOCK_LENGTH: u64 = 1024;

/// Identifies a write with a client's key among those of its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fingerprint([u8; 4], [u8; 2]);

impl Fingerprint {
    /// The part of `wide` that identifies its key.
    pub fn from_key(wide: WideTag) -> Self {
        let [a, b, c, d, e, f] = wide.key_hash;
        Self([a, b, c, d], [e, f])
    }

    /// The part of `wide` that identifies its body.
    pub fn from_body(wide: WideTag) -> Self {
        Self(wide.tag.to_le_bytes(), [wide.key_hash[0], wide.key_hash[1]])
    }

    /// The [`ClientTag::tag`] of its write, unless it is [of a key](Self::from_key).
    pub fn get_tag(self) -> u32 {
        u32::from_le_bytes(self.0)
    }

    /// Returns each fingerprint that an operation with the short `tag` can have. There are 32,768.
    pub fn iter_short_forms(tag: u32) -> impl Iterator<Item = Self> {
        let hashes = (0..=u64::from(u16::MAX)).step_by(2);
        hashes.map(move |hash| TaggedRequest::from_short_tag(tag, hash, 0).to_fingerprint())
    }

    /// Returns the fingerprint that `operation` with `request` gives its write, and its index in that write.
    ///
    /// All operations of a write give the same one, except for a first operation with a short tag. That of a
    /// [`WideTag`] covers only its key.
    pub fn from_operation(
        application: &dyn Application,
        request: Request,
        operation: &[u8],
    ) -> Option<(Self, u64)> {
        let (request, index) = match request {
            Request::LongTag { index, .. } if let Some(wide) = WideTag::from_request(request) => {
                return Some((Self::from_key(wide), superseding::decode_index(index)));
            }
            Request::ShortTag { tag, .. } => {
                let hash = application.hash_client_fields(operation).unwrap_or(0);
                (TaggedRequest::from_short_tag(tag, hash, 0), 0)
            }
            Request::LongTag { tag, index, .. } => (TaggedRequest::from_long_tag(tag, 0, 0), index),
            _ => return None,
        };
        Some((request.to_fingerprint(), index))
    }
}

/// Whether an entry with `request` adds 1 to [`ViewReader::count_requests`](crate::ViewReader::count_requests).
pub fn is_counted_request(request: Request) -> bool {
    matches!(Kind::new(LogId::default(), request, true, || 0), Kind::Tagged(tagged) if tagged.offset == 0)
}

/// What a view knows about earlier attempts of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Attempt {
    First,
    Duplicate,
    /// The view has no earlier attempt, but may have deleted the record of one.
    Undecidable,
    /// An earlier request probably has this one's key, but is not known to have its body. A superseding key counts as the original one.
    Conflicting,
    /// A placeholder, or the first late copy of its operation.
    Waived,
}

impl Attempt {
    /// The value of [`Context::may_be_duplicate`].
    #[inline]
    pub fn may_be_duplicate(self) -> bool {
        self == Self::Undecidable
    }

    /// The reason for which the engine rejects such an attempt of `operation`.
    #[inline]
    pub fn find_rejection(
        self,
        application: &dyn Application,
        operation: &[u8],
        context: &Context<'_>,
    ) -> Option<Reason> {
        match self {
            Self::First => None,
            Self::Undecidable => (!application
                .tolerates_duplicate(operation, context.rules_version()))
            .then_some(Reason::RETRY_UNDECIDABLE),
            Self::Conflicting => Some(Reason::RETRY_UNDECIDABLE),
            Self::Duplicate => Some(Reason::DUPLICATE),
            Self::Waived => Some(Reason::WAIVED),
        }
    }
}

/// The number of checkpoints that the writer of an operation with `request` had seen.
#[inline]
pub(crate) fn get_seen_checkpoint_count(context: &Context<'_>, request: Option<Request>) -> u64 {
    match request {
        Some(Request::LateCopy {
            checkpoint_count, ..
        }) => checkpoint_count.min(context.checkpoint_count),
        _ => context.checkpoint_count,
    }
}

/// The request of one entry.
pub(crate) struct RequestCheck {
    kind: Kind,
    request_version: u32,
    superseded_key: Option<SupersededKey>,
    /// An issued request uses only the last.
    slots: [Slot; 2],
}

enum Kind {
    Issued(IssuedRequest),
    Tagged(TaggedRequest),
    Waived(WaivedRequest),
    Duplicate,
}

impl Kind {
    #[inline]
    fn new(
        log: LogId,
        request: Request,
        has_wide_tags: bool,
        hash_operation: impl FnOnce() -> u64,
    ) -> Self {
        match request {
            Request::Issued { sequence } => {
                Self::Issued(IssuedRequest::new(log.to_series(), sequence))
            }
            Request::IssuedEarlier {
                series,
                sequence,
                checkpoint_count,
            } => {
                let (issue_count, index) = match has_wide_tags {
                    true => superseding::decode_late_use(checkpoint_count),
                    false => (checkpoint_count, 0),
                };
                Self::Issued(IssuedRequest {
                    series,
                    sequence,
                    issue_count: Some(issue_count),
                    index,
                })
            }
            Request::Duplicate => Self::Duplicate,
            Request::Placeholder => Self::Waived(WaivedRequest {
                series: log.to_series(),
                copied_index: None,
            }),
            Request::LateCopy { series, index, .. } => Self::Waived(WaivedRequest {
                series,
                copied_index: Some(index),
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
            } => Self::Tagged(
                match WideTag::from_request(request).filter(|_| has_wide_tags) {
                    Some(wide) => TaggedRequest::from_wide_tag(
                        wide,
                        superseding::decode_index(index),
                        observed_count,
                    ),
                    None => TaggedRequest::from_long_tag(tag, index, observed_count),
                },
            ),
        }
    }
}

/// Declares the keys of `request`, which is in the `log` of `member`.
#[inline]
pub(crate) fn declare_keys(member: &PublicKey, log: LogId, request: Request, keys: &mut KeyList) {
    match Kind::new(log, request, true, || 0) {
        Kind::Issued(request) => request.declare_key(member, keys),
        Kind::Waived(request) => request.declare_key(keys),
        Kind::Tagged(request) => request.declare_keys(member, keys),
        Kind::Duplicate => {}
    }
}

impl RequestCheck {
    /// Returns `None` for an entry without a request. The keys of `request` are the last of the `declared_count` ones of `rows`.
    #[inline]
    pub fn new(
        application: &dyn Application,
        context: &Context<'_>,
        (request, operation): (Option<Request>, &[u8]),
        rows: &mut impl Transaction,
        declared_count: usize,
    ) -> Option<Self> {
        let Some(request) = request else {
            let part = application.read_earlier_request(operation, context.rules_version())?;
            return Some(Self::from_attached_request(
                application,
                context,
                part,
                operation,
                rows,
            ));
        };
        let hash_operation = || application.hash_client_fields(operation).unwrap_or(0);
        let request_version = application.get_request_version(context.rules_version());
        let kind = match Kind::new(context.id.log, request, request_version > 1, hash_operation) {
            // The declared keys are those of a wide tag, which these rules read as a narrow one.
            Kind::Tagged(narrow)
                if request_version == 1 && WideTag::from_request(request).is_some() =>
            {
                return Some(Self::from_undeclared_request(context, narrow, rows));
            }
            kind => kind,
        };
        Some(Self {
            kind,
            request_version,
            superseded_key: SupersededKey::from_request(request, request_version),
            slots: [2, 1].map(|offset| Slot(declared_count.wrapping_sub(offset))),
        })
    }

    /// Its writer has seen no tagged request.
    #[cold]
    fn from_attached_request(
        application: &dyn Application,
        context: &Context<'_>,
        part: RequestPart,
        operation: &[u8],
        rows: &mut impl Transaction,
    ) -> Self {
        let tag = u128::from_le_bytes(part.request_hash) as u64;
        let mut request = match application.hash_client_fields(operation) {
            Some(hash) if part.index == 0 => TaggedRequest::from_short_tag(tag as u32, hash, 0),
            _ => TaggedRequest::from_long_tag(tag, part.index, 0),
        };
        request.is_attached = true;
        Self::from_undeclared_request(context, request, rows)
    }

    #[cold]
    fn from_undeclared_request(
        context: &Context<'_>,
        request: TaggedRequest,
        rows: &mut impl Transaction,
    ) -> Self {
        let mut keys = KeyList::default();
        request.declare_keys(&context.writer.key, &mut keys);
        let mut keys = keys.iter();
        Self {
            kind: Kind::Tagged(request),
            request_version: 1,
            superseded_key: None,
            slots: std::array::from_fn(|_| rows.resolve_key(keys.next().unwrap_or_default())),
        }
    }

    #[inline]
    pub fn classify_attempt(&self, context: &Context<'_>, rows: &mut impl Transaction) -> Attempt {
        match &self.kind {
            Kind::Issued(request) => {
                request.classify_attempt(context, self.request_version, rows, self.slots[1])
            }
            Kind::Waived(request) => request.classify_attempt(rows, self.slots[1]),
            Kind::Tagged(request) => {
                let attempt = request.classify_attempt(&context.writer.key, rows, self.slots);
                match (attempt, self.superseded_key) {
                    (Attempt::First | Attempt::Undecidable, Some(key)) => {
                        match (key.to_original()).classify_superseding_attempt(
                            key.operation_count,
                            context,
                            self.request_version,
                            rows,
                        ) {
                            Attempt::First => attempt,
                            other => other,
                        }
                    }
                    _ => attempt,
                }
            }
            Kind::Duplicate => Attempt::Duplicate,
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
            Kind::Waived(request) => {
                request.record_entry(context.id.index, rows, self.slots[1], buffer)
            }
            Kind::Duplicate => {}
            Kind::Issued(_) if !is_counted => {}
            Kind::Issued(request) => {
                request.record_use(context, self.request_version, rows, self.slots[1], buffer)
            }
            Kind::Tagged(request) => {
                request.record_attempt(is_counted, rows, self.slots, buffer);
                if let Some(key) = self.superseded_key.filter(|_| is_counted) {
                    (key.to_original()).record_superseding_use(
                        key.operation_count,
                        context,
                        self.request_version,
                        rows,
                        buffer,
                    );
                }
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
