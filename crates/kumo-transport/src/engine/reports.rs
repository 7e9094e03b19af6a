//! Handles what the connections report.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use kumo_log::{DecodeError, PublicKey, codec};
use kumo_sync::topology::{Lane, LinkId, LinkKind, Responsiveness};

use super::{Engine, Link, subflows::Owner};
use crate::{
    Event, Permit,
    connection::{Channel, Command, LinkError, Report},
    quic::rate::MAX_THIN_RATE,
    resume::PartialMessage,
};

impl Engine {
    pub(super) fn handle_report(&mut self, link: LinkId, report: Report) {
        if self.subflows.contains_key(&link) {
            return self.handle_subflow_report(link, report);
        }
        match report {
            Report::Loads(duration, loads) => {
                let now = self.get_time();
                let byte_count = loads
                    .iter()
                    .flat_map(|load| load.byte_counts.values())
                    .max();
                if byte_count.is_some_and(|count| {
                    *count as f64 > 2.0 * MAX_THIN_RATE * duration.as_secs_f64()
                }) && let Some(state) = self.links.get_mut(&link).filter(|state| !state.is_fast)
                {
                    (state.is_fast, self.uplinks.is_outdated) = (true, true);
                }
                if self.uplinks.link == Some(link) {
                    (self.uplinks.planner).record_loads(now, duration, &loads);
                } else if self.is_confirmer() && self.is_remote_link(link) {
                    self.hub_rate.meter.record_loads(now, &loads);
                } else if self.uplink_history.get_constraints().is_constrained() {
                    // The contact may have become long enough for the planner.
                    self.uplinks.is_outdated = true;
                }
            }
            Report::Thinness(is_thin) => {
                if let Some(state) = self.links.get_mut(&link) {
                    (state.is_thin, self.uplinks.is_outdated) = (is_thin, true);
                }
            }
            Report::OneWayDelays(delays) => {
                if self.is_remote_link(link) {
                    (self.hub_rate.meter).record_delays(self.get_time(), link, delays);
                }
            }
            Report::SubflowPacket {
                id,
                is_acknowledgment,
                bytes,
            } => self.route_packet(link, id, is_acknowledgment, bytes),
            Report::SubflowFailed(id) => {
                self.close_subflows(|owner| owner == Owner::Link(link, id));
                self.report_subflow_end(Owner::Link(link, id));
            }
            Report::Message {
                channel,
                bytes,
                permit,
            } => {
                if let Err(error) = self.handle_message(link, channel, bytes, permit) {
                    tracing::debug!(link = link.0, %error, "closing a link");
                    self.remove_link(link);
                }
            }
            Report::Measured => self.report_round_trip(link),
            Report::BulkDrained { byte_count } => {
                if self.is_up(link) {
                    (self.on_event)(Event::BulkDrained { link, byte_count });
                }
            }
            Report::RateMeasured(rate) => {
                if self.is_up(link) {
                    (self.on_event)(Event::RateMeasured { link, rate });
                }
            }
            Report::BulkProgress => {
                self.topology.record_bulk_progress(self.get_time(), link);
                if self.is_up(link) {
                    (self.statistics.bulk_progress_count).fetch_add(1, Ordering::Relaxed);
                    (self.on_event)(Event::BulkProgress { link });
                }
            }
            Report::PathLengthened => self.start_upgrade(link),
            Report::Responsiveness(value) => self.handle_responsiveness(link, value),
            Report::Closed {
                peer,
                error,
                partial_message,
            } => {
                if let Some(error) = error {
                    self.log_link_error(link, peer, &error);
                    if let Some(state) = self.links.get_mut(&link) {
                        state.is_overdue |= matches!(error, LinkError::Timeout);
                    }
                }
                self.remove_link(link);
                if let Some(message) = partial_message {
                    self.keep_partial_message(peer, message);
                }
            }
        }
    }

    fn handle_message(
        &mut self,
        link: LinkId,
        channel: Channel,
        bytes: Bytes,
        permit: Permit,
    ) -> Result<(), DecodeError> {
        let lane = match channel {
            Channel::Status => {
                let (status, rest) = codec::decode_prefix("link status", &bytes)?;
                if !rest.is_empty() {
                    self.handle_process_report(link, codec::decode("process report", rest)?);
                }
                self.topology.handle_status(self.get_time(), link, status);
                self.record_refusal(link);
                self.refresh_link(link);
                return Ok(());
            }
            Channel::Gossip => {
                let now = self.get_time();
                return self
                    .gossip
                    .handle_message(now, link, &bytes, &mut self.topology);
            }
            Channel::Uplinks => return self.handle_uplink_message(link, &bytes),
            _ if !self.is_up(link) => return Err(DecodeError::Invalid("message before link up")),
            Channel::Control => Lane::Control,
            Channel::Bulk => Lane::Bulk,
        };
        if let (Lane::Bulk, Some(state)) = (lane, self.links.get(&link)) {
            self.non_member_messages
                .remove_completed(state.peer, &bytes);
        }
        (self.on_event)(Event::Message {
            link,
            lane,
            bytes,
            permit,
        });
        Ok(())
    }

    pub(super) fn report_round_trip(&mut self, link: LinkId) {
        let Some(state) = self.links.get(&link) else {
            return;
        };
        let round_trip = state.get_round_trip();
        if self.uplinks.link == Some(link) {
            self.uplinks.planner.set_round_trip(round_trip);
        }
        let now = self.get_time();
        self.topology.set_round_trip(now, link, round_trip);
        if self.is_up(link) {
            (self.on_event)(Event::LinkMeasured { link, round_trip });
        }
    }

    fn handle_responsiveness(&mut self, link: LinkId, responsiveness: Responsiveness) {
        tracing::debug!(link = link.0, ?responsiveness, "responsiveness changed");
        self.topology.set_responsiveness(link, responsiveness);
        if let Some(state) = self.links.get_mut(&link) {
            state.is_overdue = responsiveness != Responsiveness::Responsive;
            self.uplinks.is_outdated = true;
        }
        let is_silent = responsiveness == Responsiveness::Silent;
        if let Some(state) = self.links.get_mut(&link)
            && state.kind.is_some()
            && std::mem::replace(&mut state.is_silent, is_silent) != is_silent
        {
            (self.on_event)(Event::LinkSilenceChanged { link, is_silent });
        }
    }

    fn log_link_error(&self, link: LinkId, peer: PublicKey, error: &LinkError) {
        if matches!(error, LinkError::Timeout) {
            self.statistics
                .timeout_count
                .fetch_add(1, Ordering::Relaxed);
        }
        if self.is_up(link) && self.topology.is_mutual(link) && !matches!(error, LinkError::Closed)
        {
            tracing::info!(link = link.0, ?peer, %error, "link failed");
        } else {
            tracing::debug!(link = link.0, ?peer, %error, "connection ended");
        }
    }

    fn keep_partial_message(&mut self, peer: PublicKey, message: PartialMessage) {
        if self.topology.members().members.contains(&peer) {
            self.resources
                .partial_messages
                .lock()
                .insert(self.get_time(), message);
        } else {
            self.non_member_messages.insert_message(peer, message);
        }
        // The link that replaces the ended one may be up already.
        for (link, state) in &self.links {
            if state
                .kind
                .is_some_and(|kind| state.peer == peer || kind == LinkKind::Upstream)
            {
                self.offer_partial_messages(*link);
            }
        }
    }

    pub(super) fn offer_partial_messages(&self, link: LinkId) {
        if let Some(state) = self.links.get(&link)
            && let Some(message) = self.non_member_messages.find_message(state.peer)
        {
            self.send_command(link, Command::Offer(message));
        }
        let is_member = |link: &Link| self.topology.members().members.contains(&link.peer);
        if self.links.get(&link).is_some_and(is_member) {
            let messages = self
                .resources
                .partial_messages
                .lock()
                .list_messages(self.get_time());
            for message in messages {
                let length = message.bytes.len();
                tracing::debug!(link = link.0, length, "offering a partial message");
                self.send_command(link, Command::Offer(message));
            }
        }
    }
}
