//! Asks the peers of a node that lost data which of its member's unconfirmed entries they store.
//!
//! A site with a quorum does not share unconfirmed entries, so a relay's backlog is otherwise invisible to their writer.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{EntryId, Head, LogHeader, LogId, PublicKey, SignedHead, codec};
use kumo_store::{RecordChange, Storage};
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};

use crate::{
    context::{Context, records::RecordKind},
    rpc::{Call, Destination, Method, RpcRequest, router::is_reachable, send_request},
};

/// The time between two requests to a peer that has not answered.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that fails this many requests runs a release without the method.
const MAX_FAILURE_COUNT: u32 = 3;
/// The key suffix of the record with the reported lengths.
const LENGTHS_SUFFIX: &[u8] = b"e";

/// A linked member, or `None` for the nearest confirmer.
type Source = Option<PublicKey>;

/// Asks for the stored end of each log of the sender that has unconfirmed entries.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LogEndsRequest(Source);

impl RpcRequest for LogEndsRequest {
    const METHOD: Method = Method::LOG_ENDS;
    /// The ends are signed, so a stolen key cannot invent one.
    type Response = Vec<(LogHeader, SignedHead)>;
}

pub(crate) fn answer_log_ends_request(call: Call<LogEndsRequest>, context: &mut Context) {
    let graph = context.storage.graph();
    let last_runs = (graph.iter_logs())
        .filter(|(_, header, lengths)| {
            header.writer == call.sender && lengths.stored > lengths.confirmed
        })
        .filter_map(|(log, _, lengths)| {
            let index = lengths.stored - 1;
            graph.load_run(EntryId { log, index }).transpose()
        });
    let ends = last_runs.map(|run| run.map(|run| (run.header, run.signed_head())));
    let response = ends.collect::<Result<Vec<_>, _>>().ok();
    (call.responder).send_result(&mut context.env, response.as_ref());
}

#[derive(Debug)]
pub(crate) struct PeerLogEnds {
    /// The greatest length of each own log that a peer has reported, to this or an earlier process.
    lengths: BTreeMap<LogId, u64>,
    /// How many more requests each source may fail. It is 0 once the source has answered.
    remaining_attempts: BTreeMap<Source, u32>,
    request_at: Duration,
}

impl PeerLogEnds {
    pub fn read(storage: &Storage) -> Self {
        Self {
            lengths: (RecordKind::PendingLoss.read(storage, LENGTHS_SUFFIX)).unwrap_or_default(),
            remaining_attempts: BTreeMap::new(),
            request_at: Duration::ZERO,
        }
    }

    pub fn build_record_deletion() -> RecordChange {
        RecordChange::delete(&RecordKind::PendingLoss.build_key(LENGTHS_SUFFIX))
    }

    /// Returns whether every source has answered, and sends the requests that are due.
    pub fn poll_answers(&mut self, context: &mut Context) -> bool {
        let mut sources = list_sources(context);
        sources.retain(|source| self.remaining_attempts.get(source) != Some(&0));
        let env = &mut context.env;
        if !sources.is_empty() && env.is_due(self.request_at) {
            self.request_at = env.now() + REQUEST_INTERVAL;
            env.wake_at(self.request_at);
            for &source in &sources {
                let destination = source.map_or(Destination::NearestConfirmer, Destination::Member);
                send_request(env, destination, &LogEndsRequest(source));
            }
        }
        sources.is_empty()
    }

    pub fn handle_response(
        &mut self,
        (LogEndsRequest(source), ends): (LogEndsRequest, Vec<(LogHeader, SignedHead)>),
        context: &mut Context,
    ) {
        self.remaining_attempts.insert(source, 0);
        let (key, database) = (context.env.key(), context.env.database());
        let mut lengths = self.lengths.clone();
        for (header, end) in ends {
            if header.writer == key
                && header.log_id(&database) == end.head.log
                && end.verify(&header, &database)
            {
                let length = lengths.entry(end.head.log).or_default();
                *length = end.head.length.max(*length);
            }
        }
        self.store_lengths(context, lengths);
    }

    pub fn handle_failure(&mut self, LogEndsRequest(source): LogEndsRequest) {
        let count = (self.remaining_attempts.entry(source)).or_insert(MAX_FAILURE_COUNT);
        *count = count.saturating_sub(1);
    }

    /// Stops waiting for the present peers and the entries that they have reported, on the operator's word.
    pub fn waive_ends(&mut self, context: &mut Context) {
        let sources = list_sources(context).into_iter();
        (self.remaining_attempts).extend(sources.map(|source| (source, 0)));
        self.store_lengths(context, BTreeMap::new());
    }

    /// The first reported end that `view` lacks, unless its log takes no more entries.
    pub fn find_missing_end(&self, view: &ViewReader) -> Option<Head> {
        let mut ends = (self.lengths.iter()).map(|(&log, &length)| Head { log, length });
        ends.find(|end| {
            let state = view.chain().logs().get(&end.log);
            view.get_log_length(&end.log) < end.length && state.is_none_or(|log| !log.is_closed)
        })
    }

    fn store_lengths(&mut self, context: &mut Context, lengths: BTreeMap<LogId, u64>) {
        let key = RecordKind::PendingLoss.build_key(LENGTHS_SUFFIX);
        if lengths != self.lengths
            && let Err(error) = context.storage.put_record(&key, codec::encode(&lengths))
        {
            tracing::warn!("cannot store the log ends that peers report: {error}");
        }
        self.lengths = lengths;
    }
}

fn list_sources(context: &Context) -> Vec<Source> {
    let peers = context.peers.iter().filter(|(_, peer)| is_reachable(peer));
    let keys = peers.map(|(_, peer)| Some(peer.key));
    let has_quorum = context.peers.local_status().quorum_distance.is_some();
    keys.chain(has_quorum.then_some(None)).collect()
}
