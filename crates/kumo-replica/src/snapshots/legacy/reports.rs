//! Fetching the confirmers' reports of their legacy rows, and choosing among them.
//!
//! A report travels as the reply to an outcome request, which the relays of every release forward.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kumo_log::{LogId, PublicKey, codec};
use kumo_sync::{
    replication::{LogRange, Peers},
    snapshot::{SnapshotMessage, send_message},
    topology::LinkId,
};
use kumo_view::{AdditiveHash, LegacyRows};
use serde::{Deserialize, Serialize};

use crate::{environment::Environment, storage::ChainStorage};

const PAGE_BYTES: usize = 16 << 10;
/// How often a confirmer, and any other node, repeats its request on a link.
const CONFIRMER_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DEVICE_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// An outcome range with an impossible length, after which a relay decodes nothing. The 1 is the format version.
const PAGE_PREFIX: (LogId, u64, u64) = (LogId([0; 16]), 1, u64::MAX);

/// Where a confirmer's legacy rows come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Provenance {
    /// It computed them without knowing which release had applied the entries.
    Replayed,
    /// An earlier release showed them.
    Inherited,
    /// The confirmers have chosen them.
    Chosen,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Report {
    pub provenance: Provenance,
    pub rows: Arc<LegacyRows>,
}

/// Part of an encoded [`Report`].
#[derive(Serialize, Deserialize)]
struct Page<'a> {
    /// The hash of all parts.
    hash: AdditiveHash,
    offset: usize,
    bytes: &'a [u8],
}

#[derive(Default)]
struct Download {
    hash: AdditiveHash,
    bytes: Vec<u8>,
    /// Present once `bytes` is complete.
    report: Option<Report>,
}

#[derive(Default)]
struct Poll {
    next_request_at: Duration,
    /// The offset of the next page, or 0 if no download is in progress.
    offset: usize,
    has_replied: bool,
}

#[derive(Default)]
pub(super) struct Reports {
    polls: BTreeMap<LinkId, Poll>,
    downloads: BTreeMap<PublicKey, Download>,
}

/// Returns the offset of the page that an outcome request for `ranges` asks for, if it asks for one.
pub(crate) fn parse_page_request(ranges: &[LogRange]) -> Option<usize> {
    match ranges {
        [range] if range.log == PAGE_PREFIX.0 => range.indexes.start.try_into().ok(),
        _ => None,
    }
}

impl Report {
    /// Encodes the page at `offset`, or the first one if there is none.
    pub fn encode_page(&self, offset: usize) -> Vec<u8> {
        let bytes = codec::encode(&(self.provenance, &*self.rows));
        let offset = if offset < bytes.len() { offset } else { 0 };
        let page = Page {
            hash: compute_hash(&bytes),
            offset,
            bytes: &bytes[offset..bytes.len().min(offset + PAGE_BYTES)],
        };
        codec::encode(&(PAGE_PREFIX, page))
    }
}

fn compute_hash(bytes: &[u8]) -> AdditiveHash {
    AdditiveHash::from_row(&[], bytes)
}

impl Download {
    /// Returns the offset of the next page, if one is missing. An earlier release replies with no page.
    fn add_reply(&mut self, reply: &[u8]) -> Option<usize> {
        let (PAGE_PREFIX, page) = codec::decode::<(_, Page<'_>)>("legacy page", reply).ok()? else {
            return None;
        };
        if self.hash != page.hash {
            (self.hash, self.bytes, self.report) = (page.hash, Vec::new(), None);
        }
        if page.offset == self.bytes.len() {
            self.bytes.extend_from_slice(page.bytes);
        }
        if compute_hash(&self.bytes) != self.hash {
            return Some(self.bytes.len());
        }
        let limit = codec::MemoryLimit::Unlimited;
        let (provenance, rows) = codec::decode_within("legacy report", &self.bytes, limit).ok()?;
        let rows = Arc::new(rows);
        self.report = Some(Report { provenance, rows });
        None
    }
}

impl Reports {
    /// Polls each linked confirmer, and each relay that has a route to one.
    pub fn send_requests(
        &mut self,
        storage: &ChainStorage,
        peers: &mut Peers,
        env: &mut Environment,
    ) {
        let sources = peers.iter().filter(|(link, peer)| {
            let has_route = (peer.status).is_some_and(|status| status.quorum_distance.is_some());
            !peer.is_diverged()
                && (storage.is_confirmer(&peer.key) || (peers.is_upward(*link) && has_route))
        });
        let links = Vec::from_iter(sources.map(|(link, _)| link));
        self.polls.retain(|link, _| links.contains(link));
        let interval = match storage.is_confirmer(&env.key()) {
            true => CONFIRMER_POLL_INTERVAL,
            false => DEVICE_POLL_INTERVAL,
        };
        for link in links {
            let poll = self.polls.entry(link).or_default();
            if env.is_due(poll.next_request_at) {
                poll.next_request_at = env.now() + interval;
                env.wake_at(poll.next_request_at);
                let request = SnapshotMessage::OutcomeRequest {
                    return_path: Vec::new(),
                    ranges: vec![LogRange {
                        log: PAGE_PREFIX.0,
                        indexes: poll.offset as u64..poll.offset as u64 + 1,
                    }],
                };
                send_message(peers, link, request);
            }
        }
    }

    pub fn handle_reply(&mut self, link: LinkId, signer: PublicKey, reply: &[u8]) {
        let Some(poll) = self.polls.get_mut(&link) else {
            return;
        };
        let next_offset = self.downloads.entry(signer).or_default().add_reply(reply);
        if next_offset.is_some_and(|offset| offset != poll.offset) {
            poll.next_request_at = Duration::ZERO;
        }
        poll.offset = next_offset.unwrap_or(0);
        poll.has_replied |= next_offset.is_none();
    }

    pub fn has_unanswered_request(&self) -> bool {
        self.polls.values().any(|poll| !poll.has_replied)
    }

    pub fn get_report(&self, confirmer: &PublicKey) -> Option<&Report> {
        self.downloads.get(confirmer)?.report.as_ref()
    }

    /// The rows that a confirmer has reported as chosen.
    pub fn find_chosen_rows(&self) -> Option<Arc<LegacyRows>> {
        let mut reports = (self.downloads.values()).filter_map(|download| download.report.as_ref());
        let report = reports.find(|report| report.provenance == Provenance::Chosen)?;
        Some(report.rows.clone())
    }
}

/// Returns the rows that most of `confirmer_count` confirmers inherited, once no missing report can change that.
pub(super) fn choose_rows(reports: &[&Report], confirmer_count: usize) -> Option<Arc<LegacyRows>> {
    let rank_report = |report: &&Report| {
        let equal = reports.iter().filter(|other| other.rows == report.rows);
        let inherited = (equal.clone()).filter(|other| other.provenance == Provenance::Inherited);
        (inherited.count(), equal.count(), report.rows.clone())
    };
    let (inherited_count, _, rows) = reports.iter().map(rank_report).max()?;
    (2 * inherited_count > confirmer_count || reports.len() == confirmer_count).then_some(rows)
}

#[cfg(test)]
mod tests {
    use super::{Provenance::*, *};

    fn build_report(provenance: Provenance, value: Option<Vec<u8>>) -> Report {
        let rows = Arc::new(LegacyRows::from([(b"key".to_vec(), value)]));
        Report { provenance, rows }
    }

    #[test]
    fn replayed_rows_never_outvote_inherited_ones() {
        let replayed = build_report(Replayed, None);
        let inherited = build_report(Inherited, Some(vec![1]));
        assert_eq!(choose_rows(&[&replayed, &replayed], 3), None);
        assert_eq!(choose_rows(&[&replayed, &inherited], 3), None);
        let chosen = choose_rows(&[&replayed, &inherited, &replayed], 3);
        assert_eq!(chosen, Some(inherited.rows));
        assert_eq!(choose_rows(&[&replayed; 3], 3), Some(replayed.rows));
    }

    #[test]
    fn split_confirmers_choose_the_same_rows_in_any_order() {
        let [first, second] = [None, Some(vec![1])].map(|value| build_report(Inherited, value));
        assert_eq!(choose_rows(&[&first, &second], 3), None);
        for reports in [&[&first, &first][..], &[&first, &second, &first]] {
            assert_eq!(choose_rows(reports, 3), Some(first.rows.clone()));
        }
        for reports in [[&first, &second], [&second, &first]] {
            assert_eq!(choose_rows(&reports, 2), Some(second.rows.clone()));
        }
    }

    #[test]
    fn a_download_ignores_repeated_pages_and_restarts_if_the_report_changes() {
        let [old, new] =
            [Inherited, Chosen].map(|kind| build_report(kind, Some(vec![7; 2 * PAGE_BYTES])));
        let mut download = Download::default();
        assert_eq!(download.add_reply(&[]), None);
        for (report, offset, expected) in [
            (&old, 0, Some(PAGE_BYTES)),
            (&new, PAGE_BYTES, Some(0)),
            (&new, 0, Some(PAGE_BYTES)),
            (&new, 0, Some(PAGE_BYTES)),
            (&new, PAGE_BYTES, Some(2 * PAGE_BYTES)),
            (&new, 2 * PAGE_BYTES, None),
        ] {
            assert_eq!(download.report, None);
            assert_eq!(download.add_reply(&report.encode_page(offset)), expected);
        }
        assert_eq!(download.report, Some(new));
    }
}
