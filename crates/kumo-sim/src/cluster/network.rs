//! Links with the guarantees of the transport: each lane is ordered and reliable until it closes.
//!
//! A partition stalls packets, and a stalled link times out, which loses what was in flight.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kumo_replica::Input;
use kumo_sync::bulletin::{BulletinMessage, SignedBulletin};
use kumo_sync::replication::TopicMessage;
use kumo_sync::replication::{Envelope, Message};
use kumo_sync::topology::{Lane, LinkId, LinkKind, Responsiveness, Status};
use rand::RngExt;

use super::bandwidth::{Sender, SiteQueues};
use super::dialing::RouterEvent;
use super::events::{Event, ProcessEvent};
use super::{Cluster, NodeId};
use crate::{Defect, Violation};

/// The longest extra delay of a confirmer's message, which another confirmer may have relayed.
const MAX_REORDER_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct Network {
    pub links: BTreeMap<LinkId, Link>,
    pub next_link_id: u64,
    /// Each sender and receiver between which no packet passes.
    pub blocked_pairs: BTreeSet<(NodeId, NodeId)>,
    /// The senders whose bulk messages stay queued.
    stalled_senders: BTreeSet<NodeId>,
    /// The nodes that get no bulk message from a hub.
    stalled_receivers: BTreeSet<NodeId>,
    lane_bytes_per_second: Option<u32>,
    /// The bytes per second that a sender's bulk lanes share, and when its last message has been transmitted.
    shared_uplinks: BTreeMap<NodeId, (u32, Duration)>,
    /// The extra delay of the messages to and from each congested node.
    queue_delays: BTreeMap<NodeId, Duration>,
    pub site_queues: SiteQueues,
}

#[derive(Debug)]
pub(crate) struct Link {
    pub nodes: [NodeId; 2],
    /// What the other end is to each node.
    pub kinds: [LinkKind; 2],
    /// When the link fails, unless it becomes usable and useful again before.
    pub closes_at: Option<Duration>,
    /// The messages for each end and lane, with their arrival times.
    pub queues: [[VecDeque<(Duration, Bytes)>; 2]; 2],
    /// On a limited path, what has yet to be written or acknowledged towards each end.
    pub senders: [Sender; 2],
    /// The topology's statuses for each end. They arrive before any message.
    pub statuses: [VecDeque<Status>; 2],
    /// When packets last passed in both directions.
    pub usable_at: Duration,
    pub responsiveness: Responsiveness,
}

/// A delivery to one end of a link.
#[derive(Debug)]
pub(crate) enum Packet {
    /// The due messages of a lane.
    Queued { end: usize, lane: Lane },
    /// A message that left its lane's order.
    Delayed { end: usize, bytes: Bytes },
}

impl Cluster {
    /// Lets no packet pass between `side` and the other nodes. Earlier partitions stay.
    pub fn isolate_nodes(&mut self, side: &[NodeId]) {
        tracing::info!(now = ?self.now, "isolate {side:?}");
        for other in (0..self.nodes.len()).filter(|node| !side.contains(node)) {
            let pairs = side
                .iter()
                .flat_map(|node| [(*node, other), (other, *node)]);
            self.network.blocked_pairs.extend(pairs);
        }
    }

    /// Lets no packet pass from `sender` to `receiver`.
    pub fn block_direction(&mut self, sender: NodeId, receiver: NodeId) {
        tracing::info!(now = ?self.now, "block {sender} -> {receiver}");
        self.network.blocked_pairs.insert((sender, receiver));
    }

    /// Delivers no bulk message from `sender` until the network heals. Its control messages pass.
    pub fn stall_bulk_lane(&mut self, sender: NodeId) {
        self.network.stalled_senders.insert(sender);
    }

    /// Delivers no bulk message from a hub to `receivers`, until [`Self::resume_downloads`] or the network heals.
    pub fn stall_downloads(&mut self, receivers: &[NodeId]) {
        tracing::info!(now = ?self.now, "stall the downloads of {receivers:?}");
        self.network.stalled_receivers.extend(receivers);
    }

    /// Ends the stalls of [`Self::stall_downloads`].
    pub fn resume_downloads(&mut self) {
        self.network.stalled_receivers.clear();
        self.deliver_queued_messages();
    }

    /// Limits the rate of each lane of every link, or with `None` removes the limit.
    pub fn set_lane_rate(&mut self, bytes_per_second: Option<u32>) {
        self.network.lane_bytes_per_second = bytes_per_second;
    }

    /// Limits the total rate of the bulk messages of `sender` on all its links. Control messages are not limited.
    pub fn set_uplink_rate(&mut self, sender: NodeId, bytes_per_second: u32) {
        (self.network.shared_uplinks).insert(sender, (bytes_per_second, self.now));
    }

    /// How long the uplink of `sender` needs for its queued bulk messages, at the rate of [`Self::set_uplink_rate`].
    pub fn get_uplink_delay(&self, sender: NodeId) -> Duration {
        (self.network.shared_uplinks.get(&sender)).map_or(Duration::ZERO, |(_, idle_at)| {
            idle_at.saturating_sub(self.now)
        })
    }

    /// Adds `delay` to every later message to or from `node`, as the queue of a congested uplink does.
    pub fn set_queue_delay(&mut self, node: NodeId, delay: Duration) {
        self.network.queue_delays.insert(node, delay);
    }

    /// Tells `receiver` that a part has arrived of each link's bulk message in flight, as its transport would.
    pub fn report_bulk_progress(&mut self, receiver: NodeId) {
        let links = self.network.links.iter().filter(|(_, link)| {
            let end = link.nodes.iter().position(|node| *node == receiver);
            end.is_some_and(|end| !link.queues[end][Lane::Bulk as usize].is_empty())
        });
        for link in Vec::from_iter(links.map(|(id, _)| *id)) {
            let event = ProcessEvent::Input(Input::BulkProgress { link });
            self.schedule_for(receiver, Duration::ZERO, event);
        }
    }

    /// Sends `message` on every link of `sender`, as the holder of its key could.
    pub fn inject_message(&mut self, sender: NodeId, message: &Message) {
        let links = (self.network.links.iter()).filter(|(_, link)| link.nodes.contains(&sender));
        for link in Vec::from_iter(links.map(|(id, _)| *id)) {
            self.send_message(sender, link, message.lane(), message.encode());
        }
    }

    /// Ends all partitions. Links that have not timed out continue.
    pub fn heal_network(&mut self) {
        tracing::info!(now = ?self.now, "heal");
        self.network.blocked_pairs.clear();
        self.network.stalled_senders.clear();
        self.resume_downloads();
    }

    fn deliver_queued_messages(&mut self) {
        for link in self.network.links.keys().copied().collect::<Vec<_>>() {
            for (end, lane) in [0, 1]
                .into_iter()
                .flat_map(|end| [(end, Lane::Control), (end, Lane::Bulk)])
            {
                let time = self.now + self.draw_network_delay();
                self.schedule_at(time, Event::Deliver(link, Packet::Queued { end, lane }));
            }
        }
    }

    /// Resets every link of `node`, which loses the messages in flight.
    pub fn reset_links(&mut self, node: NodeId) {
        let links = self
            .network
            .links
            .iter()
            .filter(|(_, link)| link.nodes.contains(&node));
        for link in links.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_link(link);
        }
    }

    pub(super) fn can_send(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.config.defect == Some(Defect::HiddenPartition)
            || !self.network.blocked_pairs.contains(&(sender, receiver))
    }

    pub(super) fn insert_link(&mut self, nodes: [NodeId; 2], kinds: [LinkKind; 2]) -> LinkId {
        self.network.next_link_id += 1;
        let link = LinkId(self.network.next_link_id);
        let state = Link {
            nodes,
            kinds,
            closes_at: None,
            queues: Default::default(),
            senders: Default::default(),
            statuses: Default::default(),
            usable_at: self.now,
            responsiveness: Responsiveness::Responsive,
        };
        self.network.links.insert(link, state);
        link
    }

    /// Ends a link. Each end learns of that after its own delay.
    pub(super) fn close_link(&mut self, link: LinkId) {
        for node in self
            .network
            .links
            .remove(&link)
            .into_iter()
            .flat_map(|link| link.nodes)
        {
            tracing::debug!(now = ?self.now, "{link:?} closes at node {node}");
            let delay = self.draw_network_delay();
            let event = match self.config.camp_count {
                Some(_) => ProcessEvent::Router(RouterEvent::Closed(link)),
                None => ProcessEvent::Input(Input::LinkDown { link }),
            };
            self.schedule_for(node, delay, event);
        }
    }

    /// Returns the message `bytes`. If it is a bulletin of `sender`, that then reports each entry as applied.
    fn falsify_decisions(&self, sender: NodeId, bytes: Bytes) -> Bytes {
        if let Ok(Message::Topic { topic, body, .. }) = Message::decode(&bytes)
            && topic == BulletinMessage::TOPIC
            && let Ok(BulletinMessage::Bulletin(mut signed)) =
                kumo_log::codec::decode("bulletin", &body)
            && signed.signer == self.nodes[sender].key
        {
            let runs = (signed.content.decisions.iter_mut()).flat_map(|range| &mut range.runs);
            runs.for_each(|run| run.outcome = 0);
            let (keypair, database) = (self.get_keypair(sender), self.chain().database());
            *signed = SignedBulletin::sign(keypair, database, signed.content, signed.proofs);
            return BulletinMessage::Bulletin(signed).to_message().encode();
        }
        bytes
    }

    pub(super) fn send_message(&mut self, sender: NodeId, link: LinkId, lane: Lane, bytes: Bytes) {
        let Some(nodes) = self.network.links.get(&link).map(|link| link.nodes) else {
            return;
        };
        self.statistics.record_message(self.now, &bytes);
        self.record_uplink_bytes(nodes, bytes.len());
        let end = usize::from(nodes[0] == sender);
        tracing::trace!(
            "{link:?} to {}: {:.600}",
            nodes[end],
            describe_message(&bytes)
        );
        let bytes = match self.config.defect {
            Some(Defect::WrongDecision) => self.falsify_decisions(sender, bytes),
            _ => bytes,
        };
        let last_device = self.config.hub_count + self.config.device_count - 1;
        if self.config.defect == Some(Defect::StalledBulkLane)
            && (lane, nodes[end]) == (Lane::Bulk, last_device)
        {
            return;
        }
        if self.has_limited_path(nodes) {
            for _ in 0..self.count_defective_copies(nodes, lane, &bytes) {
                self.transmit_message(link, end, lane, bytes.clone());
            }
            return;
        }
        let mut copy_count = 1;
        if self
            .random
            .random_bool(self.config.network.fault_probability)
        {
            copy_count = 2;
            if matches!(Message::decode(&bytes), Ok(Message::Confirmer(_))) {
                copy_count = self.random.random_range(0..2);
                if self.random.random() {
                    let time = self.now + self.draw_delay(MAX_REORDER_DELAY);
                    let bytes = bytes.clone();
                    self.schedule_at(time, Event::Deliver(link, Packet::Delayed { end, bytes }));
                }
            }
        }
        let mut time = self.now + self.draw_network_delay();
        let queue_delays = nodes
            .iter()
            .filter_map(|node| self.network.queue_delays.get(node));
        time += queue_delays.sum();
        if lane == Lane::Bulk
            && let Some((rate, idle_at)) = self.network.shared_uplinks.get_mut(&sender)
        {
            *idle_at = self.now.max(*idle_at) + Duration::from_secs(bytes.len() as u64) / *rate;
            time += *idle_at - self.now;
        }
        if let Some(state) = self.network.links.get_mut(&link) {
            let queue = &mut state.queues[end][lane as usize];
            if let Some(rate) = self.network.lane_bytes_per_second {
                time = queue
                    .back()
                    .map_or(time, |(previous, _)| time.max(*previous))
                    + Duration::from_secs(bytes.len() as u64) / rate;
            }
            queue.extend(std::iter::repeat_n((time, bytes.clone()), copy_count));
        }
        self.schedule_at(time, Event::Deliver(link, Packet::Queued { end, lane }));
        if copy_count == 0 && lane == Lane::Bulk {
            let byte_count = bytes.len();
            self.schedule_for(
                sender,
                Duration::ZERO,
                ProcessEvent::Input(Input::BulkDrained { link, byte_count }),
            );
        }
    }

    /// How often a message on a limited path is sent. Only a defect makes that other than once.
    fn count_defective_copies(&self, nodes: [NodeId; 2], lane: Lane, bytes: &[u8]) -> usize {
        let is_mesh = nodes.iter().all(|node| *node < self.config.hub_count);
        match self.config.defect {
            Some(Defect::RepeatedMeshMessages) if is_mesh && lane == Lane::Bulk => 4,
            Some(Defect::DroppedVotes) if (12..22).contains(&self.now.as_secs()) => {
                usize::from(!matches!(Message::decode(bytes), Ok(Message::Confirmer(_))))
            }
            _ => 1,
        }
    }

    pub(super) fn deliver_packet(
        &mut self,
        link: LinkId,
        mut packet: Packet,
    ) -> Result<(), Violation> {
        let (end, lane) = match packet {
            Packet::Queued { end, lane } => (end, lane),
            Packet::Delayed { end, .. } => (end, Lane::Control),
        };
        while let Some((receiver, status)) = self.take_status(link, end) {
            self.handle_event(
                receiver,
                ProcessEvent::Router(RouterEvent::Status(link, status)),
            )?;
        }
        while let Some((sender, receiver, bytes)) = self.take_message(link, &mut packet) {
            if lane == Lane::Bulk && !self.has_limited_path([sender, receiver]) {
                let input = Input::BulkDrained {
                    link,
                    byte_count: bytes.len(),
                };
                self.schedule_for(sender, Duration::ZERO, ProcessEvent::Input(input));
            }
            self.record_contact(sender, receiver);
            let event = match self.config.camp_count {
                Some(_) => ProcessEvent::Router(RouterEvent::Message(link, lane, bytes)),
                None => ProcessEvent::Input(Input::Message { link, bytes }),
            };
            self.handle_event(receiver, event)?;
        }
        Ok(())
    }

    /// Returns the next status that can arrive at `end` of `link`, with its receiver.
    fn take_status(&mut self, link: LinkId, end: usize) -> Option<(NodeId, Status)> {
        let nodes = self.network.links.get(&link)?.nodes;
        let can_arrive = self.can_send(nodes[1 - end], nodes[end]);
        let statuses = &mut self.network.links.get_mut(&link)?.statuses[end];
        Some((nodes[end], statuses.pop_front_if(|_| can_arrive)?))
    }

    pub(super) fn draw_network_delay(&mut self) -> Duration {
        let network = self.config.network;
        network.min_delay + self.draw_delay(network.max_delay - network.min_delay)
    }

    /// Returns the next message of `packet` that can arrive now, with its sender and receiver.
    fn take_message(
        &mut self,
        link: LinkId,
        packet: &mut Packet,
    ) -> Option<(NodeId, NodeId, Bytes)> {
        let (Packet::Queued { end, .. } | Packet::Delayed { end, .. }) = *packet;
        let nodes = self.network.links.get(&link)?.nodes;
        let (sender, receiver) = (nodes[1 - end], nodes[end]);
        if !self.can_send(sender, receiver) {
            return None;
        }
        let bytes = match packet {
            Packet::Queued {
                lane: Lane::Bulk, ..
            } if self.network.stalled_senders.contains(&sender)
                || (sender < self.config.hub_count
                    && self.network.stalled_receivers.contains(&receiver)) =>
            {
                return None;
            }
            Packet::Queued { lane, .. } => {
                let queue = &mut self.network.links.get_mut(&link)?.queues[end][*lane as usize];
                queue.pop_front_if(|(time, _)| *time <= self.now)?.1
            }
            Packet::Delayed { bytes, .. } => {
                Some(std::mem::take(bytes)).filter(|b| !b.is_empty())?
            }
        };
        Some((sender, receiver, bytes))
    }
}

fn describe_message(bytes: &[u8]) -> String {
    match Message::decode(bytes) {
        Ok(Message::Confirmer(Envelope::Direct(body))) => {
            let message = kumo_log::codec::decode::<kumo_confirm::Message>("message", &body);
            format!("{message:?}")
        }
        message => format!("{message:?}"),
    }
}
