//! What a writer's view shows of a key's earlier uses.

use kumo_log::{EntryId, LogId, Payload, PublicKey, Request};

use super::{Fingerprint, WideTag, issued::IssuedRequest, tagged};
use crate::{Application, KeyList, Rows, ViewError, ViewReader, tag_scan::visit_tail_slices};

/// Returns the [`WideTag::tag`] of each body that `rows` remember under the key of `member` with `key_hash`.
pub fn list_body_tags(
    rows: &dyn Rows,
    member: &PublicKey,
    key_hash: [u8; 6],
) -> Result<Vec<u32>, ViewError> {
    let mut tags = Vec::new();
    for key in tagged::iter_bucket_keys(member) {
        tags.extend(tagged::iter_body_tags(rows.get(&key)?.as_deref(), key_hash));
    }
    Ok(tags)
}

/// Whether `rows` remember a write of `member` whose narrow tag has the low bits `tag`.
pub fn has_narrow_tag(rows: &dyn Rows, member: &PublicKey, tag: u32) -> Result<bool, ViewError> {
    // The first operation is a block of its own, and leaves no fingerprint if it is rejected.
    for tag in [tag, tag.wrapping_add(1)] {
        if tagged::has_narrow_block(
            rows.get(&tagged::encode_bucket_key(member, tag))?
                .as_deref(),
            tag,
        ) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `rows` remember an operation of `member` with the number `sequence` in `series`.
pub fn is_sequence_used(
    rows: &dyn Rows,
    member: &PublicKey,
    series: u64,
    sequence: u64,
) -> Result<bool, ViewError> {
    let request = IssuedRequest::new(series, sequence);
    let mut keys = KeyList::default();
    request.declare_key(member, &mut keys);
    let block = rows.get(keys.iter().next().unwrap_or_default())?;
    Ok(request.is_in_block(block.as_deref()))
}

/// Returns the unconfirmed entries of `member` in `view` that are attempts of `operation` with `request` in `log`.
pub fn list_unconfirmed_attempts(
    view: &ViewReader,
    member: PublicKey,
    (log, request, operation): (LogId, Request, &[u8]),
) -> Result<Vec<EntryId>, ViewError> {
    let expected = Identity::from_entry(view.application(), log, request, operation);
    let mut ids = Vec::new();
    visit_tail_slices(view, member, |slice| {
        for (offset, entry) in slice.entries.iter().enumerate() {
            if let Payload::Operation {
                bytes,
                request: Some(request),
                ..
            } = entry.payload
                && expected.is_some()
                && Identity::from_entry(view.application(), slice.log, request, bytes) == expected
            {
                ids.push(slice.get_id(offset));
            }
        }
    })?;
    Ok(ids)
}

/// What all attempts of one operation have in common.
#[derive(PartialEq)]
pub enum Identity {
    /// A key that a node issued.
    #[allow(missing_docs)]
    Issued { series: u64, sequence: u64 },
    /// A client's key, and the operation's index in its write.
    Tagged(Fingerprint, u64, Option<WideTag>),
}

impl Identity {
    /// Returns `None` for a `request` that names no key.
    pub fn from_entry(
        application: &dyn Application,
        log: LogId,
        request: Request,
        operation: &[u8],
    ) -> Option<Self> {
        match request {
            Request::Issued { sequence } => Some(Self::Issued {
                series: log.to_series(),
                sequence,
            }),
            Request::IssuedEarlier {
                series, sequence, ..
            } => Some(Self::Issued { series, sequence }),
            _ => Fingerprint::from_operation(application, request, operation).map(
                |(fingerprint, index)| {
                    Self::Tagged(fingerprint, index, WideTag::from_request(request))
                },
            ),
        }
    }
}
