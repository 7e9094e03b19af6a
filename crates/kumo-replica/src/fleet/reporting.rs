//! Decides which members each peer is told about, and when.

use std::{cell::OnceCell, time::Duration};

use kumo_log::{Head, LogId};
use kumo_sync::{
    fleet::{
        message::{ClockReading, FleetMessage},
        progress::MIN_MERGE_ENTRIES,
        report_sender::{MemberState, MemberStates, list_lost_members},
        table::merge_head,
    },
    replication::{EntryExchange, Peers},
    topology::{LinkId, LinkKind},
};

use super::{FleetMonitor, MergeProgress};
use crate::context::{Context, environment::Environment};

/// During a merge, the time before the first report on an uplink and between two, so that entries go first.
const MERGE_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPORTS_PER_MESSAGE: usize = 256;

impl FleetMonitor {
    pub(super) fn send_reports(&mut self, context: &mut Context, exchange: &EntryExchange) {
        let mesh_states = OnceCell::new();
        for link in Vec::from_iter(self.links.keys().copied()) {
            let Some(state) = self
                .links
                .get_mut(&link)
                .filter(|state| state.live_kind.is_some())
            else {
                continue;
            };
            if (state
                .resend_from_count
                .take_if(|count| *count <= context.storage.checkpoint_count()))
            .is_some()
            {
                FleetMessage::ResendRequest.send_to(&mut context.peers, link);
            }
            let has_changed = state.sender.change_count != Some(self.table.change_count());
            match state.live_kind {
                Some(LinkKind::Upstream) => self.report_upstream(context, exchange, link),
                _ if !has_changed => {}
                Some(LinkKind::Mesh) => {
                    let states = mesh_states.get_or_init(|| {
                        self.collect_states(&context.env, |log| {
                            context.storage.graph().get_stored_length(log)
                        })
                    });
                    self.send_changes(&mut context.peers, &context.env, link, states);
                }
                Some(LinkKind::Lateral) => {
                    let mut states = self.collect_own_state(&context.env);
                    // An uplink starts as a lateral link, and may fail before its first report as an uplink.
                    states.entry(context.env.key()).or_default().backlog =
                        list_own_backlog(context);
                    self.send_changes(&mut context.peers, &context.env, link, &states)
                }
                _ => {
                    self.send_changes(&mut context.peers, &context.env, link, &MemberStates::new())
                }
            }
        }
    }

    fn report_upstream(&mut self, context: &mut Context, exchange: &EntryExchange, link: LinkId) {
        let Some(peer) = context.peers.get(link) else {
            return;
        };
        let get_confirmed_length = |log: &LogId| context.storage.chain().get_log_length(log);
        let mut states = self.collect_states(&context.env, get_confirmed_length);
        let iter_stored = || {
            let logs = context.storage.graph().iter_logs();
            logs.map(|(log, header, lengths)| {
                (
                    header.writer,
                    Head {
                        log,
                        length: lengths.stored,
                    },
                )
            })
        };
        let count_unsent = |head: &Head| {
            let known_length = exchange.get_known_length(link, &head.log);
            head.length
                .saturating_sub(known_length.max(get_confirmed_length(&head.log)))
        };
        let reported = states
            .values()
            .flat_map(|state| &state.backlog)
            .map(count_unsent);
        let counts = reported.chain(iter_stored().map(|(_, head)| count_unsent(&head)));
        let has_backlog = counts.fold(0, u64::saturating_add) >= MIN_MERGE_ENTRIES;
        let is_uploading = has_backlog
            || (self.own_merge.upload.is_some() && context.storage.is_confirmer(&peer.key));
        for (writer, head) in iter_stored().take_while(|_| is_uploading) {
            merge_head(&mut states.entry(writer).or_default().backlog, head);
        }
        states.retain(|_, state| {
            // The entries of a connected member may still be in the link's queue.
            let is_connected = state.is_connected;
            state
                .backlog
                .retain(|head| is_uploading && (is_connected || count_unsent(head) > 0));
            is_connected || !state.backlog.is_empty()
        });
        if context.storage.is_confirmer(&peer.key) {
            states.entry(context.env.key()).or_default().merge.download = self.own_merge.download;
            if is_uploading || self.own_merge.is_active() || !peer.is_drained() {
                let report_at = &mut self.links.entry(link).or_default().sender.next_report_at;
                if !context
                    .env
                    .is_due((peer.opened_at + MERGE_REPORT_INTERVAL).max(*report_at))
                {
                    return;
                }
                *report_at = context.env.now() + MERGE_REPORT_INTERVAL;
            }
        }
        self.send_changes(&mut context.peers, &context.env, link, &states);
    }

    fn collect_own_state(&self, env: &Environment) -> MemberStates {
        let state = MemberState {
            is_connected: true,
            profile: self.profile.clone(),
            backlog: Vec::new(),
            merge: MergeProgress::default(),
        };
        MemberStates::from([(env.key(), state)])
    }

    /// This node and the members behind it, with their reported logs that are longer than `get_min_length`.
    fn collect_states(
        &self,
        env: &Environment,
        get_min_length: impl Fn(&LogId) -> u64,
    ) -> MemberStates {
        let mut states = self.collect_own_state(env);
        let links =
            (self.links.values()).filter(|state| state.live_kind == Some(LinkKind::Downstream));
        for (key, &is_connected) in links.flat_map(|state| &state.members) {
            let Some(record) = self.table.records().get(key) else {
                continue;
            };
            let heads = record.backlog.iter().copied();
            let backlog =
                Vec::from_iter(heads.filter(|head| head.length > get_min_length(&head.log)));
            if is_connected {
                let (profile, merge) = (
                    record.profile.clone(),
                    self.table.merges().get(key).copied().unwrap_or_default(),
                );
                states.insert(
                    *key,
                    MemberState {
                        is_connected,
                        profile,
                        backlog,
                        merge,
                    },
                );
            } else if !backlog.is_empty() {
                states.entry(*key).or_default().backlog = backlog;
            }
        }
        states
    }

    fn send_changes(
        &mut self,
        peers: &mut Peers,
        env: &Environment,
        link: LinkId,
        states: &MemberStates,
    ) {
        let (state, now_ms) = (
            self.links.entry(link).or_default(),
            self.table.get_time_ms(env.time()),
        );
        let is_first = (state.sender.change_count.replace(self.table.change_count())).is_none();
        let mut reports = state.sender.take_changes(states, &self.table, now_ms);
        if is_first && state.live_kind == Some(LinkKind::Mesh) {
            let reading = ClockReading {
                process_nonce: self.process_nonce,
                monotonic_ms: env.now().as_millis() as i64,
            };
            FleetMessage::Clock(reading).send_to(peers, link);
            reports.extend(list_lost_members(&self.table, now_ms));
        }
        for chunk in reports.chunks(MAX_REPORTS_PER_MESSAGE) {
            FleetMessage::Members(chunk.to_vec()).send_to(peers, link);
        }
    }
}

/// Returns the ends of this node's unconfirmed logs, if they have enough entries for a merge.
fn list_own_backlog(context: &Context) -> Vec<Head> {
    let (mut heads, mut entry_count) = (Vec::new(), 0);
    for (log, header, lengths) in context.storage.graph().iter_logs() {
        if header.writer == context.env.key() && lengths.stored > lengths.confirmed {
            entry_count += lengths.stored - lengths.confirmed;
            let length = lengths.stored;
            merge_head(&mut heads, Head { log, length });
        }
    }
    heads.retain(|_| entry_count >= MIN_MERGE_ENTRIES);
    heads
}
