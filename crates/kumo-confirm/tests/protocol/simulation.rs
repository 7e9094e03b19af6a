//! Nodes on a simulated network with virtual time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_confirm::{Body, Config, Message, Output, ProbeId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::node::{CertifiedChain, Entry, Node, Restart, find_node, get_entry, get_key};

const REPLICATION_INTERVAL: Duration = Duration::from_secs(1);
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay: Duration,
    pub jitter: Duration,
    pub sync_duration: Duration,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// The probability that a message arrives up to 20 s late.
    pub straggler_probability: f64,
}

impl Conditions {
    pub fn with_round_trip(milliseconds: u64) -> Self {
        Self {
            delay: Duration::from_millis(milliseconds) / 2,
            sync_duration: Duration::from_millis(2),
            ..Self::default()
        }
    }
}

#[derive(Clone)]
enum Event {
    Message { sender: usize, message: Message },
    Entry(Entry),
    History { source: usize },
    Synced { fresh_entry: Entry },
    Wake,
}

pub struct Simulation {
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub random: ChaCha8Rng,
    pub conditions: Conditions,
    /// Directed links that drop everything.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// The time until which each node is not scheduled.
    pub paused_until: Vec<Duration>,
    /// How much longer than `Conditions::sync_duration` each node's sync takes.
    pub sync_delays: Vec<Duration>,
    /// The delay that is added to each message from or to each node.
    pub link_delays: Vec<Duration>,
    /// The probability that a message from or to each node is retransmitted, which delays later ones as in TCP.
    pub link_loss_probabilities: Vec<f64>,
    pub certified: CertifiedChain,
    pub sent_signature_count: usize,
    pub sent_certificate_count: usize,
    pub sent_pre_vote_count: usize,
    /// A node that receives no certified checkpoints through replication.
    pub node_without_history: Option<usize>,
    /// Nodes whose entries are not delivered, while their messages are.
    pub stalled_senders: BTreeSet<usize>,
    /// Whether a `PromisePending` precedes each promise, as it does for a large one.
    pub announces_promises: bool,
    pub persist_count: usize,
    pub highest_round: u64,
    pub completed_probes: Vec<ProbeId>,
    pub entries: Vec<Entry>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    event_count: u64,
    last_send_times: BTreeMap<(usize, usize), Duration>,
    wake_times: Vec<Option<Duration>>,
    replicate_at: Duration,
}

impl Simulation {
    pub fn new(
        node_count: usize,
        confirmer_count: usize,
        conditions: Conditions,
        seed: u64,
    ) -> Self {
        let mut simulation = Self {
            nodes: Node::create_all(node_count, confirmer_count, Config::default()),
            now: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(seed),
            conditions,
            cut_links: BTreeSet::new(),
            paused_until: vec![Duration::ZERO; node_count],
            sync_delays: vec![Duration::ZERO; node_count],
            link_delays: vec![Duration::ZERO; node_count],
            link_loss_probabilities: vec![0.0; node_count],
            certified: CertifiedChain::default(),
            sent_signature_count: 0,
            sent_certificate_count: 0,
            sent_pre_vote_count: 0,
            node_without_history: None,
            stalled_senders: BTreeSet::new(),
            announces_promises: false,
            persist_count: 0,
            highest_round: 0,
            completed_probes: Vec::new(),
            entries: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            last_send_times: BTreeMap::new(),
            wake_times: vec![None; node_count],
            replicate_at: REPLICATION_INTERVAL,
        };
        (0..node_count).for_each(|node| simulation.schedule(Duration::ZERO, node, Event::Wake));
        simulation
    }

    pub fn find_leader(&self) -> Option<usize> {
        (0..self.nodes.len()).find(|node| self.nodes[*node].confirmer.is_leader())
    }

    pub fn isolate(&mut self, node: usize) {
        self.cut_links
            .extend((0..self.nodes.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    pub fn restart(&mut self, node: usize, restart: Restart) {
        self.nodes[node].restart(self.now, restart);
        self.advance_node(node);
    }

    /// Writes a new entry at `node`.
    pub fn write(&mut self, node: usize) -> Entry {
        let entry = Entry::Write(self.entries.len() as u64);
        self.write_entry(node, entry);
        entry
    }

    pub fn write_entry(&mut self, node: usize, entry: Entry) {
        self.entries.push(entry);
        self.schedule(self.now, node, Event::Entry(entry));
        (0..self.nodes.len()).for_each(|other| self.transmit(node, other, Event::Entry(entry)));
    }

    pub fn is_confirmed(&self, entry: Entry) -> bool {
        self.certified
            .0
            .iter()
            .any(|checkpoint| get_entry(checkpoint) == entry)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_event(end) {}
    }

    /// Runs until `condition` holds, and returns the virtual time that took.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Option<Duration> {
        let start = self.now;
        while !condition(self) {
            self.run_event(start + timeout).then_some(())?;
        }
        Some(self.now - start)
    }

    /// Writes at `node`, and returns the time until any node has the entry confirmed.
    pub fn measure_confirmation(&mut self, node: usize) -> Option<Duration> {
        let entry = self.write(node);
        self.run_until(Duration::from_secs(120), |simulation| {
            simulation.is_confirmed(entry)
        })
    }

    /// Handles the next event before `end`, or moves the clock to `end` and returns false.
    fn run_event(&mut self, end: Duration) -> bool {
        let next_time = self
            .events
            .keys()
            .next()
            .map_or(Duration::MAX, |(time, _)| *time);
        if next_time.min(self.replicate_at) > end {
            self.now = end;
            return false;
        }
        if self.replicate_at < next_time {
            self.now = self.replicate_at;
            self.replicate();
            return true;
        }
        let ((time, _), (index, event)) = self.events.pop_first().expect("an event is due");
        self.now = time;
        if time < self.paused_until[index] {
            self.schedule(self.paused_until[index], index, event);
        } else {
            self.handle_event(index, event);
        }
        true
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let node = &mut self.nodes[index];
        match event {
            Event::Message { sender, message } => {
                node.confirmer
                    .handle_message(self.now, &get_key(sender), message, &mut node.host);
            }
            Event::Entry(entry) => node.hold_entry(entry),
            Event::History { .. } if self.node_without_history == Some(index) => {}
            Event::History { source } => {
                let history = self.nodes[source].host.disk.history.clone();
                self.nodes[index].host.copy_history(&history);
            }
            Event::Synced { fresh_entry } if fresh_entry != node.get_fresh_entry() => return,
            Event::Synced { .. } if node.host.is_disk_full => {
                return self.schedule(self.now + REPLICATION_INTERVAL, index, event);
            }
            Event::Synced { .. } => node.finish_sync(),
            Event::Wake if self.wake_times[index].is_some_and(|time| time > self.now) => return,
            Event::Wake => self.wake_times[index] = None,
        }
        self.advance_node(index);
    }

    pub fn advance_node(&mut self, index: usize) {
        for output in self.nodes[index].advance(self.now) {
            self.execute_output(index, output);
        }
        assert!(
            self.certified.merge(&self.nodes[index]),
            "node {index} certified a conflicting chain"
        );
        if let Some(deadline) = self.nodes[index].confirmer.next_deadline()
            && self.wake_times[index].is_none_or(|time| deadline < time)
        {
            self.wake_times[index] = Some(deadline);
            self.schedule(deadline, index, Event::Wake);
        }
    }

    fn execute_output(&mut self, index: usize, output: Output) {
        let fresh_entry = self.nodes[index].get_fresh_entry();
        match output {
            Output::Send {
                recipients,
                message,
            } => {
                match &message.body {
                    Body::Acknowledge { signatures, .. } => {
                        self.sent_signature_count += signatures.len()
                    }
                    Body::Certified(_) => self.sent_certificate_count += recipients.len(),
                    Body::PreVote { .. } => self.sent_pre_vote_count += recipients.len(),
                    Body::Elect { ballot } => {
                        self.highest_round = self.highest_round.max(ballot.round)
                    }
                    &Body::Promise { ballot, .. } if self.announces_promises => {
                        let message = Message {
                            body: Body::PromisePending { ballot },
                            ..message.clone()
                        };
                        let recipients = recipients.clone();
                        self.execute_output(
                            index,
                            Output::Send {
                                recipients,
                                message,
                            },
                        );
                    }
                    _ => {}
                }
                for recipient in recipients {
                    let event = Event::Message {
                        sender: index,
                        message: message.clone(),
                    };
                    self.transmit(index, find_node(&recipient), event);
                }
            }
            Output::Persist(_) => {
                self.persist_count += 1;
                self.schedule(
                    self.now + self.conditions.sync_duration + self.sync_delays[index],
                    index,
                    Event::Synced { fresh_entry },
                );
            }
            Output::AppendFreshEntry => self.write_entry(index, fresh_entry),
            Output::FetchBody { source, checkpoint } => {
                self.transmit(
                    find_node(&source),
                    index,
                    Event::Entry(get_entry(&checkpoint)),
                );
            }
            Output::FetchCertified { source, .. } => {
                let source = find_node(&source);
                self.transmit(source, index, Event::History { source });
            }
            Output::ProbeCompleted(probe) => self.completed_probes.push(probe),
            Output::Conflict(certificate) => panic!("node {index} saw a conflict: {certificate:?}"),
        }
    }

    /// Stands in for replication: each node gets entries and certified checkpoints from a random peer.
    fn replicate(&mut self) {
        self.replicate_at = self.now + REPLICATION_INTERVAL;
        for index in 0..self.nodes.len() {
            let source = self.random.random_range(0..self.nodes.len());
            self.transmit(source, index, Event::History { source });
            for entry in self.nodes[source].host.entries.clone() {
                self.transmit(source, index, Event::Entry(entry));
            }
        }
    }

    fn transmit(&mut self, sender: usize, recipient: usize, event: Event) {
        let conditions = self.conditions;
        if sender == recipient
            || self.cut_links.contains(&(sender, recipient))
            || (matches!(event, Event::Entry(_)) && self.stalled_senders.contains(&sender))
            || self.random.random_bool(conditions.loss_probability)
        {
            return;
        }
        let mut retransmission_delay = Duration::ZERO;
        for probability in [sender, recipient].map(|node| self.link_loss_probabilities[node]) {
            while probability > 0.0 && self.random.random_bool(probability) {
                retransmission_delay = 2 * retransmission_delay + RETRANSMISSION_TIMEOUT;
            }
        }
        let sent_at = self.last_send_times.entry((sender, recipient)).or_default();
        *sent_at = (self.now + retransmission_delay).max(*sent_at);
        let link_delay =
            *sent_at - self.now + self.link_delays[sender] + self.link_delays[recipient];
        for _ in 0..=u8::from(self.random.random_bool(conditions.duplication_probability)) {
            let is_straggler = self.random.random_bool(conditions.straggler_probability);
            let jitter = if is_straggler {
                Duration::from_secs(20)
            } else {
                conditions.jitter
            };
            let delay = conditions.delay + link_delay + jitter.mul_f64(self.random.random());
            self.schedule(self.now + delay, recipient, event.clone());
        }
    }

    fn schedule(&mut self, time: Duration, node: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node, event));
    }
}
