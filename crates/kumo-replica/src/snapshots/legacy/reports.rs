//! Fetching the confirmers' reports of their legacy rows, and choosing among them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kumo_log::{Domain, LogId, PublicKey, Signature, codec};
use kumo_sync::{fetch::Backoff, replication::Access, topology::LinkId};
use kumo_view::{AdditiveHash, LegacyRows};
use serde::{Deserialize, Serialize};

use super::Choice;
use crate::context::{Context, environment::Environment};
use crate::rpc::{Destination, Method, RpcRequest, send_request};

const PAGE_BYTES: usize = 16 << 10;
/// How often a confirmer, and any other node, repeats its request on a link.
const CONFIRMER_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DEVICE_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The same for a peer that is no route to a confirmer, and for a device that has a choice already.
const BACKGROUND_POLL_INTERVAL: Backoff =
    Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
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
    /// The confirmers have chosen them, although none had inherited any.
    Assumed,
    /// A member that showed them has put them in a bundle.
    Exported,
    /// They are the union of exports that differ.
    Merged,
}

/// An encoded [`Page`], as a confirmer signed it in an outcome reply.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SignedPage {
    pub signer: PublicKey,
    pub bytes: Vec<u8>,
    pub signature: Signature,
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
pub(super) struct Download {
    hash: AdditiveHash,
    pages: Vec<SignedPage>,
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
    /// Whether the peer is a confirmer, or forwards requests to one.
    is_route: bool,
    request_count: u32,
    download: Download,
}

#[derive(Default)]
pub(super) struct Reports {
    polls: BTreeMap<LinkId, Poll>,
    reports: BTreeMap<PublicKey, Report>,
}

/// Asks the peer of the sender's link `link_id` for the page at `offset`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PageRequest {
    pub link_id: u64,
    pub offset: usize,
}

impl RpcRequest for PageRequest {
    const METHOD: Method = Method::LEGACY_ROWS;
    type Response = SignedPage;
}

/// Returns the one of `pages` at `offset`, or the first one if there is none.
pub(super) fn find_page(pages: &[SignedPage], offset: usize) -> Option<&SignedPage> {
    pages.get(offset / PAGE_BYTES).or(pages.first())
}

impl Report {
    fn encode(&self) -> Vec<u8> {
        codec::encode(&(self.provenance, &*self.rows))
    }

    /// Encodes the page at `offset`, or the first one if there is none.
    pub fn encode_page(&self, offset: usize) -> Vec<u8> {
        let bytes = self.encode();
        let offset = if offset < bytes.len() { offset } else { 0 };
        encode_page(&bytes, compute_hash(&bytes), offset)
    }

    /// Returns all pages, signed by this node.
    pub fn sign_pages(&self, env: &Environment) -> Vec<SignedPage> {
        let report = self.encode();
        let hash = compute_hash(&report);
        let sign_page = |offset| {
            let bytes = encode_page(&report, hash, offset);
            SignedPage {
                signer: env.key(),
                signature: (env.keypair()).sign(Domain::Outcomes, &env.database(), &bytes),
                bytes,
            }
        };
        (0..report.len())
            .step_by(PAGE_BYTES)
            .map(sign_page)
            .collect()
    }
}

fn encode_page(report: &[u8], hash: AdditiveHash, offset: usize) -> Vec<u8> {
    let bytes = &report[offset..report.len().min(offset + PAGE_BYTES)];
    codec::encode(&(
        PAGE_PREFIX,
        Page {
            hash,
            offset,
            bytes,
        },
    ))
}

pub(super) fn compute_hash(bytes: &[u8]) -> AdditiveHash {
    AdditiveHash::from_row(&[], bytes)
}

impl Download {
    pub fn get_signer(&self) -> Option<PublicKey> {
        Some(self.pages.first()?.signer)
    }

    pub fn get_rows(&self) -> Option<Arc<LegacyRows>> {
        Some(self.report.as_ref()?.rows.clone())
    }

    /// Returns the choice that the complete report states, if it states one.
    pub fn build_choice(&self) -> Option<Choice> {
        let Report { provenance, rows } = self.report.as_ref()?;
        let is_assumed = *provenance == Provenance::Assumed;
        (is_assumed || *provenance == Provenance::Chosen).then(|| Choice {
            signed_pages: self.pages.clone(),
            ..Choice::new((**rows).clone(), is_assumed)
        })
    }

    /// Returns the offset of the next page, if one is missing. An earlier release replies with no page.
    pub fn add_page(&mut self, signed: SignedPage) -> Option<usize> {
        let decoded = codec::decode::<(_, Page<'_>)>("legacy page", &signed.bytes);
        let (PAGE_PREFIX, page) = decoded.ok()? else {
            return None;
        };
        if self.hash != page.hash || self.get_signer() != Some(signed.signer) {
            *self = Self {
                hash: page.hash,
                ..Self::default()
            };
        }
        if page.offset == self.bytes.len() {
            self.bytes.extend_from_slice(page.bytes);
            self.pages.push(signed);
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
    /// Polls each linked member. One that is no confirmer replies with its stored choice, or forwards the request.
    pub fn send_requests(&mut self, context: &mut Context, has_choice: bool) {
        let is_confirmer = context.storage.is_confirmer(&context.env.key());
        let sources = context.peers.iter().filter_map(|(link, peer)| {
            let has_route = (peer.status).is_some_and(|status| status.quorum_distance.is_some());
            let is_route = context.storage.is_confirmer(&peer.key)
                || (context.peers.is_upward(link) && has_route);
            (!peer.is_diverged() && (is_route || peer.access == Access::Member))
                .then_some((link, is_route))
        });
        let links = BTreeMap::from_iter(sources);
        self.polls.retain(|link, _| links.contains_key(link));
        for (link, is_route) in links {
            let poll = self.polls.entry(link).or_default();
            if std::mem::replace(&mut poll.is_route, is_route) != is_route {
                (poll.next_request_at, poll.has_replied) = (Duration::ZERO, false);
            }
            if context.env.is_due(poll.next_request_at) {
                let interval = match is_route {
                    true if is_confirmer && !has_choice => CONFIRMER_POLL_INTERVAL,
                    true if is_confirmer || !has_choice => DEVICE_POLL_INTERVAL,
                    _ => BACKGROUND_POLL_INTERVAL.compute_delay(poll.request_count),
                };
                poll.request_count = poll.request_count.saturating_add(1);
                poll.next_request_at = context.env.now() + interval;
                context.env.wake_at(poll.next_request_at);
                let request = PageRequest {
                    link_id: link.0,
                    offset: poll.offset,
                };
                if let Some(peer) = context.peers.get(link) {
                    send_request(&mut context.env, Destination::Member(peer.key), &request);
                }
            }
        }
    }

    /// Returns the choice that the reply `page` completes, if any.
    pub fn handle_reply(&mut self, link: LinkId, page: SignedPage) -> Option<Choice> {
        let poll = self.polls.get_mut(&link)?;
        let next_offset = poll.download.add_page(page);
        if next_offset.is_some_and(|offset| offset != poll.offset) {
            poll.next_request_at = Duration::ZERO;
        }
        poll.offset = next_offset.unwrap_or(0);
        poll.has_replied |= next_offset.is_none();
        (self.reports).insert(poll.download.get_signer()?, poll.download.report.clone()?);
        poll.download.build_choice()
    }

    pub fn has_unanswered_request(&self) -> bool {
        self.polls
            .values()
            .any(|poll| poll.is_route && !poll.has_replied)
    }

    pub fn get_report(&self, confirmer: &PublicKey) -> Option<&Report> {
        self.reports.get(confirmer)
    }
}

/// Combines the exports among `reports`, in any order. An export without any row is ignored: a device that ran 0.1.0
/// under rules version 1 has none, whichever ones the confirmers had.
pub(super) fn merge_exports<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<Report> {
    let mut exports = reports.into_iter().filter(|report| {
        matches!(report.provenance, Provenance::Exported | Provenance::Merged)
            && report.rows.values().any(Option::is_some)
    });
    let mut merged = exports.next()?.clone();
    for export in exports {
        if *export != merged {
            merged.provenance = Provenance::Merged;
            let rows = Arc::make_mut(&mut merged.rows);
            for (key, value) in export.rows.iter() {
                let row = rows.entry(key.clone()).or_default();
                *row = row.take().max(value.clone());
            }
        }
    }
    Some(merged)
}

/// Whether no confirmer has shown the rows of any of `reports`.
pub(super) fn is_choice_assumed(reports: &[&Report]) -> bool {
    reports.iter().all(|report| match report.provenance {
        Provenance::Replayed | Provenance::Exported | Provenance::Merged => true,
        Provenance::Inherited | Provenance::Chosen | Provenance::Assumed => false,
    })
}

/// Why rows that no confirmer inherited may differ from those that the confirmers showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExportError {
    Missing,
    Incomplete,
    Conflicting,
}

/// Checks that the exports among `reports` are equal, and have a row for every key.
pub(super) fn check_exports(reports: &[&Report]) -> Result<(), ExportError> {
    let export = merge_exports(reports.iter().copied()).ok_or(ExportError::Missing)?;
    if export.provenance == Provenance::Merged {
        Err(ExportError::Conflicting)
    } else if export.rows.values().any(Option::is_none) {
        Err(ExportError::Incomplete)
    } else {
        Ok(())
    }
}

/// Returns the rows that most of `confirmer_count` confirmers inherited, or else all exported ones, once no missing
/// report can change that.
pub(super) fn choose_rows(reports: &[&Report], confirmer_count: usize) -> Option<Arc<LegacyRows>> {
    let rank_report = |report: &&Report| {
        let equal = reports.iter().filter(|other| other.rows == report.rows);
        let inherited = (equal.clone()).filter(|other| other.provenance == Provenance::Inherited);
        let exported = (equal.clone()).filter(|other| other.provenance == Provenance::Exported);
        (
            inherited.count(),
            exported.count(),
            equal.count(),
            report.rows.clone(),
        )
    };
    let (inherited_count, .., rows) = reports.iter().map(rank_report).max()?;
    (2 * inherited_count > confirmer_count || reports.len() == confirmer_count).then(|| {
        let export = merge_exports(reports.iter().copied()).filter(|_| inherited_count == 0);
        export.map_or(rows, |export| export.rows)
    })
}

/// Downloads `input` as one page, and as an encoded report. A valid report must survive its division into pages.
#[cfg(feature = "fuzzing")]
pub fn check_legacy_report(input: &[u8]) {
    let download_report = |encode_page: &dyn Fn(usize) -> Vec<u8>| {
        let mut download = Download::default();
        for offset in (0..input.len()).step_by(PAGE_BYTES) {
            download.add_page(SignedPage {
                signer: PublicKey::default(),
                bytes: encode_page(offset),
                signature: Signature::default(),
            });
        }
        download.report
    };
    download_report(&|_| input.to_vec());
    if let Some(report) = download_report(&|offset| encode_page(input, compute_hash(input), offset))
    {
        assert_eq!(
            download_report(&|offset| report.encode_page(offset)),
            Some(report)
        );
    }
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
    fn exported_rows_rank_between_replayed_and_inherited_ones() {
        let replayed = build_report(Replayed, None);
        let exported = build_report(Exported, Some(vec![2]));
        let inherited = build_report(Inherited, Some(vec![1]));
        assert_eq!(choose_rows(&[&exported, &exported], 3), None);
        assert_eq!(
            choose_rows(&[&exported, &exported, &inherited], 3),
            Some(inherited.rows)
        );
        assert_eq!(
            choose_rows(&[&replayed, &replayed, &exported], 3),
            Some(exported.rows)
        );
    }

    #[test]
    fn exports_without_any_row_never_outvote_one_with_a_row() {
        let [replayed, empty] = [Replayed, Exported].map(|kind| build_report(kind, None));
        let exported = build_report(Exported, Some(vec![1]));
        for reports in [[&empty, &exported, &replayed], [&empty, &empty, &exported]] {
            assert_eq!(choose_rows(&reports, 3), Some(exported.rows.clone()));
            assert_eq!(check_exports(&reports), Ok(()));
        }
        assert_eq!(
            check_exports(&[&empty, &replayed]),
            Err(ExportError::Missing)
        );
    }

    #[test]
    fn incomplete_or_differing_exports_need_an_acknowledgment_and_lose_no_row() {
        let [first, second, complete] =
            [[true, false], [false, true], [true, true]].map(|has_rows| {
                let rows = (0..)
                    .zip(has_rows)
                    .map(|(key, has_row)| (vec![key], has_row.then(|| vec![1])));
                Report {
                    provenance: Exported,
                    rows: Arc::new(rows.collect()),
                }
            });
        assert_eq!(check_exports(&[&complete, &complete]), Ok(()));
        assert_eq!(
            check_exports(&[&first, &first]),
            Err(ExportError::Incomplete)
        );
        for reports in [
            [&complete, &first, &first],
            [&first, &first, &complete],
            [&first, &second, &first],
        ] {
            // The bundles are imported on three confirmers, or on one.
            let merged = merge_exports(reports).unwrap();
            for reports in [reports, [&complete, &merged, &complete]] {
                assert!(is_choice_assumed(&reports));
                assert_eq!(check_exports(&reports), Err(ExportError::Conflicting));
                assert_eq!(choose_rows(&reports, 3), Some(complete.rows.clone()));
            }
        }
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
        let build_page = |bytes| SignedPage {
            signer: PublicKey::default(),
            bytes,
            signature: Signature::default(),
        };
        assert_eq!(download.add_page(build_page(Vec::new())), None);
        for (report, offset, expected) in [
            (&old, 0, Some(PAGE_BYTES)),
            (&new, PAGE_BYTES, Some(0)),
            (&new, 0, Some(PAGE_BYTES)),
            (&new, 0, Some(PAGE_BYTES)),
            (&new, PAGE_BYTES, Some(2 * PAGE_BYTES)),
            (&new, 2 * PAGE_BYTES, None),
        ] {
            assert_eq!(download.report, None);
            assert_eq!(
                download.add_page(build_page(report.encode_page(offset))),
                expected
            );
        }
        for offset in (0..4).map(|index| index * PAGE_BYTES) {
            let page = find_page(&download.pages, offset).unwrap();
            assert_eq!(page.bytes, new.encode_page(offset));
        }
        assert_eq!(download.report, Some(new));
    }
}
