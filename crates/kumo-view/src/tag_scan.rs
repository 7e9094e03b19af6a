//! Lists a member's tagged requests, from the newest checkpoint backwards.

use std::collections::BTreeMap;

use crate::{CheckpointSource, Fingerprint, ViewError, ViewReader, WideTag};
use kumo_log::{LogId, Payload, PublicKey, Slice};
use kumo_store::HistoryReader;
use serde::{Deserialize, Serialize};

/// The protocol version from which every keyed entry has a request.
pub const TAGGED_PROTOCOL_VERSION: u32 = 2;
/// A page ends after this many checkpoints, decoded entries or writes.
const MAX_PAGE_CHECKPOINTS: usize = 16_384;
const MAX_PAGE_ENTRIES: usize = 1 << 20;
const MAX_PAGE_REQUESTS: u64 = 4096;

/// Asks for the sender's requests in the checkpoints before `end_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagRequest {
    /// The index after the newest checkpoint to read.
    pub end_index: u64,
    /// Checkpoints that end before this position are omitted.
    pub min_position: u64,
}

/// One member's requests in a range of checkpoints, or in the tail.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TagPage {
    /// By log, the index of each write's first entry, and the write's fingerprint. A [`WideTag`] has two items: the
    /// fingerprint of its key, and then that of its body.
    pub writes: Vec<(LogId, Vec<(u64, Fingerprint)>)>,
    /// By log, the index and the hash of each untagged entry.
    pub untagged_entries: BTreeMap<LogId, Vec<(u64, u64)>>,
    /// The number of requests as the view counts them.
    pub request_count: u64,
    /// The `end_index` of the next page, or 0.
    pub next_end_index: u64,
}

impl TagPage {
    /// The number of requests and untagged entries.
    pub fn count_items(&self) -> u64 {
        self.request_count + self.untagged_entries.values().map(Vec::len).sum::<usize>() as u64
    }

    fn push_slice(&mut self, view: &ViewReader, slice: &Slice) {
        let (application, membership) = (view.application(), view.chain().membership());
        let tagged_start = membership.find_protocol_start(TAGGED_PROTOCOL_VERSION);
        let mut last_start = None;
        for (entry, index) in slice.entries.iter().zip(slice.start..) {
            let Payload::Operation { bytes, request, .. } = entry.payload else {
                continue;
            };
            let Some(request) = request else {
                let rules_version = membership.get_rules_version_at(entry.checkpoint_count);
                if tagged_start.is_none_or(|start| entry.checkpoint_count < start)
                    && let Some(hash) = application.hash_untagged_operation(bytes, rules_version)
                {
                    self.untagged_entries
                        .entry(slice.log)
                        .or_default()
                        .push((index, hash));
                }
                continue;
            };
            self.request_count += u64::from(crate::is_counted_request(request));
            // The first entries of a retry may be duplicates, which have no tag.
            if let Some((fingerprint, offset)) =
                Fingerprint::from_operation(application, request, bytes)
                && let Some(start) = index.checked_sub(offset)
                && last_start.replace(start) != Some(start)
            {
                let body = WideTag::from_request(request).map(Fingerprint::from_body);
                let items = [fingerprint]
                    .into_iter()
                    .chain(body)
                    .map(|part| (start, part));
                match self.writes.last_mut() {
                    Some((log, writes)) if *log == slice.log => writes.extend(items),
                    _ => self.writes.push((slice.log, items.collect())),
                }
            }
        }
    }
}

/// Visits the unconfirmed entries of `member` in `view`.
pub(crate) fn visit_tail_slices(
    view: &ViewReader,
    member: PublicKey,
    mut visit: impl FnMut(&Slice),
) -> Result<(), ViewError> {
    let (tail, chain) = (view.tail(), view.chain());
    for end in tail.iter_writer_ends(member) {
        for start in
            (chain.get_log_length(&end.log)..end.length).step_by(MAX_PAGE_REQUESTS as usize)
        {
            let slice =
                tail.load_slice(&end.log, start..end.length.min(start + MAX_PAGE_REQUESTS))?;
            if let Some(slice) = slice {
                visit(&slice);
            }
        }
    }
    Ok(())
}

/// Returns the first page: the unconfirmed requests of `member` in `view`.
pub fn scan_tail(view: &ViewReader, member: PublicKey) -> Result<TagPage, ViewError> {
    let (chain, mut page) = (view.chain(), TagPage::default());
    visit_tail_slices(view, member, |slice| page.push_slice(view, slice))?;
    let logs = chain.logs().iter_writer_logs(member);
    page.next_end_index = logs.map(|(_, state)| state.checkpoint_index + 1).fold(
        chain.logs_known_from().min(chain.checkpoint_count()),
        u64::max,
    );
    Ok(page)
}

/// Returns the page of `member` that `request` selects from the history.
pub fn scan_history(
    view: &ViewReader,
    history: &HistoryReader,
    member: PublicKey,
    request: TagRequest,
) -> Result<TagPage, ViewError> {
    let chain = view.chain();
    if chain.checkpoint_count() < request.end_index {
        return Err(ViewError::Load(format!(
            "the view lacks checkpoint {}",
            request.end_index - 1
        )));
    }
    let is_own =
        |log: &LogId| (chain.logs().get(log)).is_some_and(|log| log.header.writer == member);
    let (mut page, mut entry_count) = (TagPage::default(), 0);
    for index in (0..request.end_index).rev().take(MAX_PAGE_CHECKPOINTS) {
        let (checkpoint, _) = history.read_header(index)?;
        if checkpoint
            .logs
            .iter()
            .any(|update| chain.get_log_length(&update.log) < update.length)
        {
            return Err(ViewError::Pruned(format!("a log of checkpoint {index}")));
        }
        if checkpoint.confirmed_length < request.min_position {
            page.next_end_index = 0;
            break;
        }
        page.next_end_index = index;
        if checkpoint.logs.iter().any(|update| is_own(&update.log)) {
            for slice in history.load_checkpoint(index)?.1 {
                entry_count += slice.entries.len();
                if is_own(&slice.log) {
                    page.push_slice(view, &slice);
                }
            }
        }
        if entry_count >= MAX_PAGE_ENTRIES || page.count_items() >= MAX_PAGE_REQUESTS {
            break;
        }
    }
    Ok(page)
}
