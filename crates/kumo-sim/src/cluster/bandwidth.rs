//! Sends the messages between sites through the links of [`Resources`](crate::Resources).
//!
//! All connections of a site share one first-in, first-out queue in each direction. The transport's own [`Window`]
//! and a hub's [`SendBudget`] decide how many bulk bytes a connection puts there, and a control message waits behind all of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kumo_replica::Input;
use kumo_sync::topology::{Lane, LinkId};
use kumo_transport::{SendBudget, Window};

use super::events::{Event, ProcessEvent};
use super::network::Packet;
use super::{Cluster, NodeId};

/// The headers of IP, TCP, TLS and a frame, for each write.
const HEADER_BYTES: usize = 80;
/// A write is followed by a ping if the last one is this old.
const PING_INTERVAL: Duration = Duration::from_millis(750);
/// How often a ping or a pong is retransmitted while its link is unusable.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);
/// How often the receiver of an incomplete message reports its progress.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// When the upload queue and the download queue of each site become empty, and the budget of each hub.
#[derive(Debug, Default)]
pub(crate) struct SiteQueues(BTreeMap<usize, [Duration; 2]>, BTreeMap<NodeId, SendBudget>);

/// The sending state of one direction of a link.
#[derive(Debug, Default)]
pub(crate) struct Sender {
    window: Window,
    bulk_messages: VecDeque<Bytes>,
    /// The written bytes of the first of those.
    offset: usize,
    /// When the receiver got the start of that message, or last reported its progress.
    progress_at: Duration,
    pinged_at: Option<Duration>,
    /// The time of the last [`Signal::Reservation`].
    reserved_at: Option<Duration>,
}

/// The acknowledgment of the bytes that were sent to `end` of a link, or the time for more.
#[derive(Debug)]
pub(crate) enum Signal {
    Reservation { end: usize },
    Ping { end: usize },
    Pong { end: usize, arrived_at: Duration },
}

impl Cluster {
    /// Whether the messages between `nodes` pass through the links of their sites.
    pub(super) fn has_limited_path(&self, nodes: [NodeId; 2]) -> bool {
        self.config.resources.is_some() && self.get_site(nodes[0]) != self.get_site(nodes[1])
    }

    /// The one-way delay between `nodes` with empty queues, if they have a limited path.
    pub(super) fn find_path_delay(&self, nodes: [NodeId; 2]) -> Option<Duration> {
        let links = &self.config.resources.as_ref()?.site_links;
        let delays = nodes.map(|node| links[self.get_site(node).0 as usize].delay);
        (self.has_limited_path(nodes)).then(|| delays[0] + delays[1])
    }

    /// Sends `bytes` to `end` of the open `link`, which has a limited path.
    pub(super) fn transmit_message(&mut self, link: LinkId, end: usize, lane: Lane, bytes: Bytes) {
        let nodes = self.network.links[&link].nodes;
        self.record_sent_message(nodes[1 - end], nodes[end], lane, &bytes);
        match lane {
            Lane::Bulk => {
                self.get_sender(link, end).bulk_messages.push_back(bytes);
                self.write_bulk_messages(link, end);
            }
            Lane::Control => {
                if nodes.iter().all(|node| *node < self.config.hub_count) {
                    let site = self.get_site(nodes[1 - end]).0 as usize;
                    let [idle_at, _] = *self.network.site_queues.0.entry(site).or_default();
                    let delay = &mut self.usage.nodes[nodes[1 - end]].max_control_delay;
                    *delay = idle_at.saturating_sub(self.now).max(*delay);
                }
                let time = self.write_bytes(link, end, bytes.len());
                self.queue_arrival(link, end, lane, (time, bytes));
            }
        }
    }

    pub(super) fn handle_signal(&mut self, link: LinkId, signal: Signal) {
        let Some(nodes) = self.network.links.get(&link).map(|link| link.nodes) else {
            return;
        };
        let now = self.now;
        match signal {
            _ if !self.can_connect(nodes[0], nodes[1]) => {
                self.schedule_at(now + RETRANSMISSION_INTERVAL, Event::Signal(link, signal));
            }
            Signal::Reservation { end } => self.write_bulk_messages(link, end),
            Signal::Ping { end } => {
                (self.get_sender(link, 1 - end).window).charge_budget(now, 0);
                let (time, arrived_at) = (self.occupy_path(nodes[end], nodes[1 - end], 0), now);
                self.schedule_at(time, Event::Signal(link, Signal::Pong { end, arrived_at }));
            }
            Signal::Pong { end, arrived_at } => {
                (self.get_sender(link, end).window).record_pong(now, 1, arrived_at);
                self.write_bulk_messages(link, end);
            }
        }
    }

    fn get_sender(&mut self, link: LinkId, end: usize) -> &mut Sender {
        let state = self.network.links.get_mut(&link).expect("the link is open");
        let (node, sender) = (state.nodes[1 - end], &mut state.senders[end]);
        if node < self.config.hub_count {
            let budget = self.network.site_queues.1.entry(node).or_default();
            sender.window.join_budget(budget, Duration::ZERO);
        }
        sender.window.is_mesh = state.nodes.iter().all(|node| *node < self.config.hub_count);
        sender
    }

    /// Writes parts of the queued bulk messages while the window is open.
    fn write_bulk_messages(&mut self, link: LinkId, end: usize) {
        let (nodes, now) = (self.network.links[&link].nodes, self.now);
        while let sender = self.get_sender(link, end)
            && let Some(bytes) = sender.bulk_messages.front().cloned()
            && let Some(length) = sender.window.take_batch(now, bytes.len() - sender.offset)
        {
            let (offset, byte_count) = (sender.offset, bytes.len());
            let length = length.min(byte_count - offset);
            let time = self.write_bytes(link, end, length);
            let sender = self.get_sender(link, end);
            sender.offset += length;
            if sender.offset == byte_count {
                sender.offset = 0;
                sender.bulk_messages.pop_front();
                self.queue_arrival(link, end, Lane::Bulk, (time, bytes));
                let event = ProcessEvent::Input(Input::BulkDrained { link, byte_count });
                self.schedule_for(nodes[1 - end], Duration::ZERO, event);
            } else if offset == 0 || time >= sender.progress_at + PROGRESS_INTERVAL {
                sender.progress_at = time;
                if offset > 0 {
                    let event = ProcessEvent::Input(Input::BulkProgress { link });
                    self.schedule_for(nodes[end], time - self.now, event);
                }
            }
        }
        let sender = self.get_sender(link, end);
        if let Some(time) = sender.window.get_send_time()
            && sender.reserved_at.replace(time) != Some(time)
        {
            self.schedule_at(time, Event::Signal(link, Signal::Reservation { end }));
        }
    }

    /// Writes `byte_count` bytes and any due ping towards `end` of `link`, and returns when they arrive.
    fn write_bytes(&mut self, link: LinkId, end: usize, byte_count: usize) -> Duration {
        let (nodes, now) = (self.network.links[&link].nodes, self.now);
        let time = self.occupy_path(nodes[1 - end], nodes[end], byte_count);
        let sender = self.get_sender(link, end);
        sender.window.charge_budget(now, byte_count);
        if sender.window.record_sent(byte_count)
            || (sender.pinged_at).is_none_or(|pinged_at| now >= pinged_at + PING_INTERVAL)
        {
            sender.window.record_ping(now);
            sender.pinged_at = Some(now);
            self.schedule_at(time, Event::Signal(link, Signal::Ping { end }));
        }
        time
    }

    /// Queues `byte_count` bytes in the links of both sites, and returns when they arrive.
    fn occupy_path(&mut self, sender: NodeId, receiver: NodeId, byte_count: usize) -> Duration {
        let sites = [sender, receiver].map(|node| self.get_site(node).0 as usize);
        let resources = self.config.resources.as_ref().expect("the path is limited");
        let [source, destination] = sites.map(|site| resources.site_links[site]);
        let mut pass_queue = |direction: usize, time: Duration, rate: u64| {
            let queues = self.network.site_queues.0.entry(sites[direction]);
            let idle_at = &mut queues.or_default()[direction];
            let nanoseconds = (byte_count + HEADER_BYTES) as u64 * 1_000_000_000 / rate;
            *idle_at = time.max(*idle_at) + Duration::from_nanos(nanoseconds);
            *idle_at
        };
        let time = pass_queue(0, self.now, source.upload_rate) + source.delay;
        let time = (destination.download_rate).map_or(time, |rate| pass_queue(1, time, rate));
        time + destination.delay
    }

    fn queue_arrival(&mut self, link: LinkId, end: usize, lane: Lane, arrival: (Duration, Bytes)) {
        self.schedule_at(
            arrival.0,
            Event::Deliver(link, Packet::Queued { end, lane }),
        );
        let state = self.network.links.get_mut(&link).expect("the link is open");
        state.queues[end][lane as usize].push_back(arrival);
    }
}
