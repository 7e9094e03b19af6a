//! The search for forks that the entry exchange cannot see.
//!
//! Peers compare the lengths of logs, so a node that stores one branch never asks for another that is
//! no longer. If its branch is staged forever, so is every honest entry that depends on the other one.
//! A node therefore requests a stored entry again once something has waited too long for it to be held.
//! A peer with another branch answers with a run that proves the fork.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::Head;
use kumo_order::Graph;
use kumo_sync::{
    fetch::Backoff,
    replication::{Access, EntryExchange},
};

use crate::{context::Context, replication::forks::Forks};

/// The time between two searches, and the wait before an entry is first requested.
const SEARCH_INTERVAL: Duration = Duration::from_secs(10);
/// The wait before each request.
const REQUEST_DELAY: Backoff = Backoff::new(SEARCH_INTERVAL, Duration::from_secs(320));
/// Each request makes every peer send a run, and a stolen key can stage many entries.
const MAX_REQUESTS_PER_SEARCH: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct ForkSearch {
    search_at: Duration,
    /// For each blocking head: when to request it next, and how often it was requested.
    schedules: BTreeMap<Head, (Duration, u32)>,
}

impl ForkSearch {
    /// Returns the blocking heads that are due, at most one per log, the longest overdue first.
    fn select_heads(&mut self, graph: &Graph, now: Duration) -> Vec<Head> {
        let first_schedule = (now + SEARCH_INTERVAL, 0);
        let get_schedule = |head| (head, *self.schedules.get(&head).unwrap_or(&first_schedule));
        self.schedules = iter_blocking_heads(graph).map(get_schedule).collect();
        let mut due: Vec<_> = self.schedules.iter_mut().collect();
        due.retain(|(_, (request_at, _))| *request_at <= now);
        due.sort_by_key(|(_, (request_at, _))| *request_at);
        let mut heads: Vec<Head> = Vec::new();
        for (head, (request_at, request_count)) in due {
            if heads.len() < MAX_REQUESTS_PER_SEARCH
                && heads.iter().all(|other| other.log != head.log)
            {
                *request_count += 1;
                *request_at = now + REQUEST_DELAY.compute_delay(*request_count);
                heads.push(*head);
            }
        }
        heads
    }

    pub fn advance(&mut self, context: &mut Context, exchange: &mut EntryExchange, forks: &Forks) {
        if context.storage.graph().counts().staged == 0 {
            return self.schedules.clear();
        }
        if !context.env.is_due(self.search_at) {
            return;
        }
        let now = context.env.now();
        self.search_at = now + SEARCH_INTERVAL;
        context.env.wake_at(self.search_at);
        let graph = context.storage.graph();
        let mut heads = self.select_heads(graph, now);
        heads.retain(|head| !forks.is_forked(&head.log));
        // A peer that is ahead may have the checkpoints that the entries are waiting for.
        let checkpoint_count = context.storage.checkpoint_count();
        let sources = context.peers.iter().filter(|(_, peer)| {
            !heads.is_empty()
                && peer.access == Access::Member
                && peer.checkpoint_count() <= checkpoint_count
        });
        for link in sources.map(|(link, _)| link).collect::<Vec<_>>() {
            exchange.request_stored_entries(&mut context.peers, link, &heads);
        }
    }
}

/// The heads that staged entries wait for, and that are themselves stored but staged.
fn iter_blocking_heads(graph: &Graph) -> impl Iterator<Item = Head> {
    let staged_logs = graph
        .iter_logs()
        .filter(|(.., lengths)| lengths.held < lengths.stored);
    staged_logs.flat_map(|(log, _, lengths)| {
        let heads = graph
            .iter_waiting_writers(&log)
            .map(|(_, length)| Head { log, length });
        heads
            .filter(|head| head.length <= lengths.stored)
            .collect::<Vec<_>>()
    })
}
