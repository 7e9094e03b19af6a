//! Reloads the clients' keys that a wipe or a restore has taken, since a view remembers only the newest.
//!
//! Their fingerprints are in the member's entries. The node scans its own history, and asks a confirmer for the rest.

use std::time::Duration;

use kumo_log::{Head, PublicKey};
use kumo_view::{
    REQUEST_WINDOW_LENGTH, ViewHandle, ViewKind, ViewReader,
    tag_scan::{TagPage, TagRequest, scan_history, scan_tail},
};

use super::{
    records::{self, IdempotencyRecords},
    repeats::ReloadedTags,
    untagged,
};
use crate::{
    Idempotency, Request, RequestId,
    context::{
        Context,
        jobs::{ComponentOutput, JobOutput},
    },
    rpc::{Call, Destination, Method, Responder, RpcRequest, send_request},
};

/// How often the view is checked for unknown requests, besides before each write with a client's key.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The delay before a page is requested again.
const PAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// That delay once a write begins to wait, since the request may have been lost with its link.
const AWAITED_PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before a complete history is read again, while a write waits. The view may have lacked its logs.
const REREAD_INTERVAL: Duration = Duration::from_millis(250);
/// The longest wait of a write for the reload. It then counts as one that may be a duplicate.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(20);
/// Writes no longer wait after this many requests for one page, since no confirmer may have that history.
const MAX_AWAITED_ATTEMPTS: u64 = 3;
/// Keys are reloaded from this many confirmed entries: two weeks of 1,200 devices.
const RELOADED_ENTRY_COUNT: u64 = 1 << 25;
/// The newest requests that are reloaded. Their records are in memory.
const MAX_RELOADED_REQUESTS: u64 = 500_000;
/// The most requests of other members that wait for a job. Further ones fail, and are repeated.
const MAX_PENDING_ANSWERS: usize = 8;

impl RpcRequest for TagRequest {
    const METHOD: Method = Method::REQUEST_TAGS;
    type Response = TagPage;
}

pub(crate) struct KeyReload {
    view: ViewHandle,
    check_at: Duration,
    scan: Option<Scan>,
    /// Writes that may repeat a request which only the scan can find, each with the end of its wait.
    delayed_writes: Vec<(Duration, RequestId, Request)>,
    pending_answer_count: usize,
}

struct Scan {
    /// The requests of which the disk had no record at the start.
    unknown_count: u64,
    /// The logs that may have [`untagged`] entries of which it had no record.
    unknown_ends: Vec<Head>,
    /// The scan ends after this many more requests and untagged entries.
    remaining_count: u64,
    /// The next page. An `end_index` of `u64::MAX` stands for the unconfirmed entries.
    request: TagRequest,
    /// `None` while a job reads that page from this node's disk.
    request_at: Option<Duration>,
    /// How often that page has been requested from a confirmer.
    attempt_count: u64,
    /// The first gap in this node's history when it last failed to read a page.
    history_gap: Option<std::ops::Range<u64>>,
    /// When to read that page again if there is no gap. It is `None` while a job does.
    reread_at: Option<Duration>,
    tags: ReloadedTags,
}

/// A page that a job has read, unless that failed.
pub(crate) struct ScannedPage {
    request: TagRequest,
    page: Option<TagPage>,
    responder: Option<Responder<TagRequest>>,
}

impl From<ScannedPage> for JobOutput {
    fn from(page: ScannedPage) -> Self {
        Self::RequestTags(ComponentOutput::new(page))
    }
}

impl KeyReload {
    pub fn new(view: ViewHandle) -> Self {
        Self {
            view,
            check_at: Duration::ZERO,
            scan: None,
            delayed_writes: Vec::new(),
            pending_answer_count: 0,
        }
    }

    /// Returns `request`, unless it is a write that must wait for [`advance`](Self::advance).
    pub fn admit_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        request: Request,
    ) -> Option<Request> {
        if let Request::Write {
            idempotency: Some(idempotency),
            ..
        } = request
            && !Idempotency::is_issued_key(&idempotency.key)
            && context.storage.has_chain()
        {
            self.start_scan(context);
            if self.must_delay_writes(context) {
                if self.delayed_writes.is_empty()
                    && let Some(Scan {
                        request_at: Some(time),
                        ..
                    }) = &mut self.scan
                {
                    *time = time.saturating_sub(PAGE_TIMEOUT - AWAITED_PAGE_TIMEOUT);
                }
                (self.delayed_writes).push((context.env.now() + MAX_WRITE_DELAY, id, request));
                return None;
            }
        }
        Some(request)
    }

    /// Returns the writes that wait no longer.
    pub fn advance(&mut self, context: &mut Context) -> Vec<(RequestId, Request)> {
        let now = context.env.now();
        if self.check_at <= now || !self.delayed_writes.is_empty() {
            self.check_at = now + CHECK_INTERVAL;
            self.start_scan(context);
        }
        if let Some(scan) = &mut self.scan
            && has_confirmer_route(context)
            && scan.request_at.is_some_and(|time| context.env.is_due(time))
        {
            context
                .env
                .wake_at(*scan.request_at.insert(now + PAGE_TIMEOUT));
            scan.attempt_count += 1;
            let destination = select_confirmer(context);
            send_request(&mut context.env, destination, &scan.request);
        }
        let must_delay = !self.delayed_writes.is_empty() && self.must_delay_writes(context);
        let writes = (self.delayed_writes).extract_if(.., |(deadline, ..)| {
            !must_delay || context.env.is_due(*deadline)
        });
        writes.map(|(_, id, request)| (id, request)).collect()
    }

    fn must_delay_writes(&self, context: &Context) -> bool {
        // Entries that have arrived since the scan began need the one that follows it.
        let needs_next_scan = || {
            (self.view.read_published(ViewKind::Latest)).is_some_and(|view| {
                let (unknown_count, unknown_ends) = find_unknown_requests(context, &view);
                unknown_count > REQUEST_WINDOW_LENGTH || !unknown_ends.is_empty()
            })
        };
        self.scan.as_ref().is_some_and(|scan| {
            scan.attempt_count <= MAX_AWAITED_ATTEMPTS
                && (scan.request_at.is_none() || has_confirmer_route(context))
                && (scan.unknown_count > REQUEST_WINDOW_LENGTH
                    || !scan.unknown_ends.is_empty()
                    || needs_next_scan())
        })
    }

    /// Does nothing if the disk has a record of every request in the view. A scan that waits for a confirmer reads
    /// this node's history again once that has been repaired.
    fn start_scan(&mut self, context: &mut Context) {
        if let Some(scan) = self.scan.as_mut().filter(|scan| scan.request_at.is_some())
            && scan.history_gap != context.storage.history().find_missing_range(0)
        {
            scan.request_at = None;
            let request = scan.request;
            return self.start_page_job(context, context.env.key(), request, None);
        }
        if let Some(scan) = &mut self.scan
            && (scan.request_at.is_some() && scan.history_gap.is_none())
            && (scan.reread_at.take_if(|time| context.env.is_due(*time))).is_some()
        {
            let request = scan.request;
            return self.start_page_job(context, context.env.key(), request, None);
        }
        let Some(view) = self
            .view
            .read_published(ViewKind::Latest)
            .filter(|_| self.scan.is_none())
        else {
            return;
        };
        let member = context.env.key();
        let request_count = view.count_requests(&member).unwrap_or(0);
        let (unknown_count, unknown_ends) = find_unknown_requests(context, &view);
        let remaining_count = match (unknown_count, unknown_ends.is_empty()) {
            (0, true) => return,
            (_, true) => request_count.min(MAX_RELOADED_REQUESTS),
            (_, false) => MAX_RELOADED_REQUESTS,
        };
        let request = TagRequest {
            end_index: u64::MAX,
            min_position: view.confirmed_length().saturating_sub(RELOADED_ENTRY_COUNT),
        };
        self.scan = Some(Scan {
            unknown_count,
            unknown_ends,
            remaining_count,
            request,
            request_at: None,
            attempt_count: 0,
            history_gap: None,
            reread_at: None,
            tags: ReloadedTags::default(),
        });
        context.env.start_job(move || {
            let page = scan_tail(&view, member).ok();
            JobOutput::from(ScannedPage {
                request,
                page,
                responder: None,
            })
        });
    }

    pub fn answer_request(&mut self, call: Call<TagRequest>, context: &mut Context) {
        if self.pending_answer_count == MAX_PENDING_ANSWERS {
            return call.responder.send_failure(&mut context.env);
        }
        self.pending_answer_count += 1;
        self.start_page_job(context, call.sender, call.request, Some(call.responder));
    }

    fn start_page_job(
        &self,
        context: &mut Context,
        member: PublicKey,
        request: TagRequest,
        responder: Option<Responder<TagRequest>>,
    ) {
        let (view, history) = (
            self.view.read_published(ViewKind::Confirmed),
            context.storage.history().clone(),
        );
        context.env.start_job(move || {
            let page = view.and_then(|view| scan_history(&view, &history, member, request).ok());
            JobOutput::from(ScannedPage {
                request,
                page,
                responder,
            })
        });
    }

    pub fn finish_job(
        &mut self,
        context: &mut Context,
        records: &mut IdempotencyRecords,
        output: ScannedPage,
    ) {
        match (output.responder, output.page, &mut self.scan) {
            (Some(responder), page, _) => {
                self.pending_answer_count -= 1;
                responder.send_result(&mut context.env, page.as_ref());
            }
            (None, Some(page), _) => self.store_page((output.request, page), context, records),
            (None, None, Some(scan)) if output.request.end_index < u64::MAX => {
                scan.request_at.get_or_insert(context.env.now());
                scan.reread_at = Some(context.env.now() + REREAD_INTERVAL);
                scan.history_gap = context.storage.history().find_missing_range(0);
            }
            (None, None, _) => self.abandon_scan(),
        }
    }

    /// Stores the fingerprints of `page`, and continues the scan. After a failure, the next check starts it again.
    pub fn store_page(
        &mut self,
        (request, page): (TagRequest, TagPage),
        context: &mut Context,
        records: &mut IdempotencyRecords,
    ) {
        let Some(mut scan) = self.scan.take_if(|scan| scan.request == request) else {
            return;
        };
        scan.remaining_count = scan.remaining_count.saturating_sub(page.count_items());
        (scan.request.end_index, scan.request_at) = (page.next_end_index, None);
        scan.attempt_count = 0;
        let is_finished = scan.remaining_count == 0 || page.next_end_index == 0;
        scan.tags.add_page(&page);
        let mut result = records.store_reloaded_writes(context, page, Default::default());
        if is_finished {
            let reloaded = (scan.unknown_count, &scan.unknown_ends[..]);
            result = result
                .and_then(|()| {
                    (scan.tags).record_repeated_writes(&mut context.storage, context.env.key())
                })
                .and_then(|()| {
                    records.store_reloaded_writes(context, TagPage::default(), reloaded)
                });
        }
        match result {
            Ok(()) if is_finished => self.start_scan(context),
            Ok(()) => {
                self.start_page_job(context, context.env.key(), scan.request, None);
                self.scan = Some(scan);
            }
            Err(error) => {
                tracing::warn!("cannot store reloaded idempotency keys: {error}");
                self.abandon_scan();
            }
        }
    }

    /// Ends the wait of every write too, or each would start the failing scan again at once.
    fn abandon_scan(&mut self) {
        self.scan = None;
        for (deadline, ..) in &mut self.delayed_writes {
            *deadline = Duration::ZERO;
        }
    }
}

/// The number of this member's requests in `view`, and the ends of its [`untagged`] logs, of which the disk has no record.
fn find_unknown_requests(
    Context { storage, env, .. }: &Context,
    view: &ViewReader,
) -> (u64, Vec<Head>) {
    let request_count = view.count_requests(&env.key()).unwrap_or(0);
    (
        request_count.saturating_sub(records::count_known_requests(storage)),
        untagged::list_unknown_ends(storage, view.tail(), env.key()),
    )
}

fn iter_linked_confirmers(context: &Context) -> impl Iterator<Item = PublicKey> {
    let peers = context.peers.iter().filter(|(_, peer)| !peer.is_silent);
    peers
        .map(|(_, peer)| peer.key)
        .filter(|key| context.storage.is_confirmer(key))
}

fn has_confirmer_route(context: &Context) -> bool {
    context.peers.local_status().quorum_distance.is_some()
        || iter_linked_confirmers(context).next().is_some()
}

/// Takes the linked confirmers in turn, since one may lack history, as this node does.
fn select_confirmer(context: &Context) -> Destination {
    let keys = Vec::from_iter(iter_linked_confirmers(context));
    let turn = (context.env.now().as_secs() / PAGE_TIMEOUT.as_secs()) as usize;
    (turn.checked_rem(keys.len())).map_or(Destination::NearestConfirmer, |index| {
        Destination::Member(keys[index])
    })
}
