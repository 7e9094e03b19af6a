//! Nodes with a stopped clock, where a test or the model checker chooses every step.

use std::{sync::Arc, time::Duration};

use kumo_confirm::{Body, Config, Message, Output};

use crate::node::{CertifiedChain, Entry, Node, Restart, find_node, get_entry, get_key};

/// No timer fires, and proposals are not paced.
pub fn create_nodes(node_count: usize, confirmer_count: usize) -> Vec<Node> {
    let config = Config {
        min_proposal_interval: Duration::ZERO,
        max_proposal_interval: Duration::ZERO,
        ..Config::default()
    };
    Node::create_all(node_count, confirmer_count, config)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub sender: usize,
    pub recipient: usize,
    pub message: Arc<Message>,
}

impl Envelope {
    /// Delivers the message to `node`, along with the entries of the checkpoints that it carries.
    /// A leader gets no entries this way, so that it proposes only those that the test gives it.
    pub fn deliver(&self, node: &mut Node) {
        if let Body::Propose { checkpoints, .. } | Body::Promise { checkpoints, .. } =
            &self.message.body
            && !node.confirmer.is_leader()
        {
            checkpoints
                .iter()
                .for_each(|checkpoint| node.hold_entry(get_entry(checkpoint)));
        }
        let message = Message::clone(&self.message);
        node.confirmer.handle_message(
            Duration::ZERO,
            &get_key(self.sender),
            message,
            &mut node.host,
        );
    }
}

/// The messages in `outputs`, except those that only decide when elections start.
pub fn get_envelopes(sender: usize, outputs: &[Output]) -> Vec<Envelope> {
    let mut envelopes = Vec::new();
    for output in outputs {
        if let Output::Send {
            recipients,
            message,
        } = output
            && !matches!(message.body, Body::PreVote { .. } | Body::Reject { .. })
        {
            let message = Arc::new(message.clone());
            let recipients = recipients.iter().map(find_node);
            envelopes.extend(recipients.map(|recipient| Envelope {
                sender,
                recipient,
                message: message.clone(),
            }));
        }
    }
    envelopes
}

pub struct Script {
    pub nodes: Vec<Node>,
    pub certified: CertifiedChain,
    /// Every message ever sent, and whether it is still in flight.
    pub messages: Vec<(Envelope, bool)>,
    pub outputs: Vec<Output>,
    /// Whether syncs complete at once.
    pub is_sync_immediate: bool,
    /// Whether two conflicting chains were certified.
    pub has_conflict: bool,
}

impl Script {
    pub fn new(node_count: usize, confirmer_count: usize) -> Self {
        let mut nodes = create_nodes(node_count, confirmer_count);
        nodes
            .iter_mut()
            .for_each(|node| node.host.uses_signatures = true);
        Self {
            nodes,
            certified: CertifiedChain::default(),
            messages: Vec::new(),
            outputs: Vec::new(),
            is_sync_immediate: true,
            has_conflict: false,
        }
    }

    pub fn advance(&mut self, index: usize) {
        loop {
            let node = &mut self.nodes[index];
            let outputs = node.advance(Duration::ZERO);
            self.has_conflict |= !self.certified.merge(node);
            self.messages.extend(
                get_envelopes(index, &outputs)
                    .into_iter()
                    .map(|envelope| (envelope, true)),
            );
            self.outputs.extend(outputs);
            if node.syncing.is_none() || !self.is_sync_immediate {
                return;
            }
            node.finish_sync();
        }
    }

    pub fn start_election(&mut self, node: usize) {
        self.nodes[node].confirmer.start_election(Duration::ZERO);
        self.advance(node);
    }

    pub fn write(&mut self, node: usize, entry: Entry) {
        self.nodes[node].hold_entry(entry);
        self.advance(node);
    }

    pub fn restart(&mut self, node: usize, restart: Restart) {
        self.nodes[node].restart(Duration::ZERO, restart);
        self.advance(node);
    }

    pub fn wipe(&mut self, node: usize) {
        self.restart(node, Restart::Restore(Default::default()));
    }

    pub fn copy_history(&mut self, source: usize, node: usize) {
        let history = self.nodes[source].host.disk.history.clone();
        self.nodes[node].host.copy_history(&history);
        self.advance(node);
    }

    /// Delivers the messages in flight between `nodes` that match `filter`, and those that follow.
    pub fn deliver_where(&mut self, nodes: &[usize], filter: impl Fn(&Body) -> bool) {
        let is_selected = |(envelope, is_in_flight): &(Envelope, bool)| {
            *is_in_flight
                && nodes.contains(&envelope.sender)
                && nodes.contains(&envelope.recipient)
                && filter(&envelope.message.body)
        };
        while let Some(index) = self.messages.iter().position(is_selected) {
            self.messages[index].1 = false;
            let envelope = self.messages[index].0.clone();
            envelope.deliver(&mut self.nodes[envelope.recipient]);
            self.advance(envelope.recipient);
        }
    }

    pub fn deliver(&mut self, nodes: &[usize]) {
        self.deliver_where(nodes, |_| true);
    }

    /// Elects `nodes[0]` by `nodes`.
    pub fn elect(&mut self, nodes: &[usize]) {
        self.start_election(nodes[0]);
        self.deliver(nodes);
    }

    pub fn drop_messages(&mut self) {
        self.messages
            .iter_mut()
            .for_each(|(_, is_in_flight)| *is_in_flight = false);
    }

    /// Puts every message ever sent that matches `filter` in flight again.
    pub fn duplicate_messages(&mut self, filter: impl Fn(&Envelope) -> bool) {
        self.messages
            .iter_mut()
            .for_each(|(envelope, is_in_flight)| *is_in_flight |= filter(envelope));
    }

    /// Asserts that the certified chains agree, and that the longest has exactly `expected` entries.
    #[track_caller]
    pub fn assert_certified(&self, expected: &[Entry]) {
        assert!(!self.has_conflict, "two certified chains conflict");
        let entries: Vec<_> = self
            .certified
            .0
            .iter()
            .map(|checkpoint| get_entry(checkpoint))
            .collect();
        assert_eq!(entries, expected);
    }
}
