//! A peer with a real TLS link to a test node, which sends the messages that a test gives it.

use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use kumo_node::Identity;
use kumo_replica::{Destination, RpcRequest, SignedRequest};
use kumo_sync::replication::Message;
use kumo_transport::{Event, Lane, LinkId, MemberSet, Transport, TransportConfig};
use tokio::runtime::Runtime;

use crate::support::{TIMEOUT, TestNode};

pub struct MockPeer {
    identity: Identity,
    transport: Transport,
    events: Receiver<Event>,
    messages: Receiver<Bytes>,
    link: LinkId,
    _runtime: Runtime,
}

impl MockPeer {
    /// Opens a link to `node` with the key of `identity`.
    pub fn connect(identity: &Identity, node: &TestNode) -> Self {
        let listen = "127.0.0.1:0".parse().unwrap();
        let config = TransportConfig {
            peers: vec![node.listen_address.parse().unwrap()],
            configured_peers_only: true,
            ..TransportConfig::new(identity.database, identity.keypair.clone(), listen)
        };
        let (runtime, (sender, events)) = (Runtime::new().unwrap(), mpsc::channel());
        let (message_sender, messages) = mpsc::channel();
        let forward_event = move |event| match event {
            Event::Message { bytes, .. } => drop(message_sender.send(bytes)),
            Event::LinkKindChanged { .. }
            | Event::LinkMeasured { .. }
            | Event::KeysObserved(_)
            | Event::BulkProgress { .. }
            | Event::LinkSilenceChanged { .. } => {}
            event => drop(sender.send(event)),
        };
        let node_key = serde_json::from_value(node.identity["public_key"].clone()).unwrap();
        let members = MemberSet {
            members: [node_key, identity.public_key()].into(),
            confirmers: [node_key].into(),
            is_bootstrapping: false,
            is_disk_full: false,
            is_recovering_alone: false,
            needs_history: false,
        };
        let start = async { Transport::start(config, members, forward_event) };
        let transport = runtime.block_on(start).unwrap();
        let Ok(Event::LinkUp { link, .. }) = events.recv_timeout(TIMEOUT) else {
            panic!("no link to {} opened", node.listen_address);
        };
        Self {
            identity: identity.clone(),
            transport,
            events,
            messages,
            link,
            _runtime: runtime,
        }
    }

    /// Sends `message` on the bulk lane, and waits until it has left the queue.
    pub fn send_message(&self, message: Bytes) {
        self.transport.send(self.link, Lane::Bulk, message);
        let event = self.events.recv_timeout(TIMEOUT);
        assert!(matches!(event, Ok(Event::BulkDrained { .. })), "{event:?}");
    }

    /// Signs `request`, and sends it to the nearest hub.
    pub fn send_request(&self, request: &impl RpcRequest) {
        let (identity, call) = (
            &self.identity,
            request.to_call(Destination::NearestConfirmer),
        );
        let request = SignedRequest::sign(&identity.keypair, &identity.database, [0; 16], &call);
        self.send_message(request.into_message().encode());
    }

    /// Skips the node's messages up to the first that `predicate` accepts, and returns that.
    pub fn receive_message(&self, predicate: impl Fn(&Message) -> bool) -> Message {
        let receive = || Message::decode(&self.messages.recv_timeout(TIMEOUT).unwrap()).unwrap();
        std::iter::repeat_with(receive).find(predicate).unwrap()
    }

    /// Sends `message`, and waits until the node closes the link. It has then handled every earlier message.
    pub fn send_invalid_message(self, message: Bytes) {
        self.send_message(message);
        let event = self.events.recv_timeout(TIMEOUT);
        assert!(matches!(event, Ok(Event::LinkDown { .. })), "{event:?}");
    }
}
