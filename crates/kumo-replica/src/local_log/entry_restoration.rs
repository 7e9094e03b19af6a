//! Makes a node that lost data wait for its peers' unconfirmed entries, which it may have shown or written.
//!
//! With a quorum, those entries arrive as checkpoints. Without one, peers announce them on each new link.

use std::time::Duration;

use kumo_log::{EntryId, Head};
use kumo_sync::replication::{Access, EntryExchange};
use kumo_view::{ViewHandle, ViewKind};

use crate::context::Context;

/// How long a peer may take to announce its entries, besides two round trips.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait, since a stolen key can announce entries that it never sends.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) enum EntryRestoration {
    /// The node has yet to fetch its peers' checkpoints.
    Required,
    AwaitingOffers {
        deadline: Duration,
    },
    /// Later offers are not awaited, so that the wait ends while peers keep writing.
    AwaitingEntries {
        ends: Vec<Head>,
        deadline: Duration,
    },
    Complete,
}

impl EntryRestoration {
    /// Returns whether the wait has ended. Call it once the view has the peers' checkpoints.
    pub fn poll_completion(
        &mut self,
        context: &mut Context,
        exchange: &EntryExchange,
        view: &ViewHandle,
    ) -> bool {
        let iter_members =
            || (context.peers.iter()).filter(|(_, peer)| peer.access == Access::Member);
        if let Self::Required = self {
            let is_sharing = (iter_members().filter_map(|(_, peer)| peer.status))
                .chain([*context.peers.local_status()])
                .all(|status| status.quorum_distance.is_none());
            let round_trips =
                iter_members().map(|(_, peer)| peer.estimate.round_trip().unwrap_or_default());
            *self = match round_trips.max().filter(|_| is_sharing) {
                Some(round_trip) => Self::AwaitingOffers {
                    deadline: context.env.now()
                        + (ANNOUNCEMENT_TIMEOUT + 2 * round_trip).min(RESTORATION_TIMEOUT),
                },
                None => Self::Complete,
            };
        }
        if let Self::AwaitingOffers { deadline } = *self
            && context.env.is_due(deadline)
        {
            let ends = iter_members().flat_map(|(link, _)| exchange.iter_offers(link));
            *self = Self::AwaitingEntries {
                ends: ends.collect(),
                deadline: deadline + RESTORATION_TIMEOUT,
            };
        }
        if let Self::AwaitingEntries { ends, deadline } = self {
            let (graph, reader) = (context.storage.graph(), view.read(ViewKind::Latest));
            let is_regained = |&Head { log, length }: &Head| {
                let index = graph.get_stored_length(&log);
                let is_closed = (graph.chain().logs().get(&log)).is_some_and(|log| log.is_closed);
                let shown_length = reader.as_ref().map(|reader| reader.get_log_length(&log));
                (index >= length || is_closed || !exchange.is_offered(EntryId { log, index }))
                    && shown_length >= Some(graph.get_held_length(&log).min(length))
            };
            if ends.iter().all(is_regained) || context.env.is_due(*deadline) {
                *self = Self::Complete;
            }
        }
        matches!(self, Self::Complete)
    }
}
