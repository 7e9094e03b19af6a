//! What a transport reports.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kumo_log::PublicKey;
use kumo_sync::topology::{Lane, LinkId, LinkKind, ObservedKeys};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A report from the transport. A link's events lie between its `LinkUp` and its `LinkDown`.
#[derive(Debug)]
pub enum Event {
    /// A link is ready for messages. At most one link per peer is up at a time.
    LinkUp {
        /// The new link.
        link: LinkId,
        /// The peer's authenticated key. It need not be a member's.
        peer: PublicKey,
        /// What the peer is to this node.
        kind: LinkKind,
    },
    /// The kind of a link has changed.
    LinkKindChanged {
        /// The link.
        link: LinkId,
        /// Its new kind.
        kind: LinkKind,
    },
    /// The round trip of a link is first known, or has changed.
    LinkMeasured {
        /// The link.
        link: LinkId,
        /// Its round trip with empty queues.
        round_trip: Duration,
    },
    /// The rate at which the peer of an uplink receives is first known, or has changed.
    RateMeasured {
        /// The link.
        link: LinkId,
        /// Bytes per second.
        rate: u64,
    },
    /// Nothing has arrived on a link between sites for several round trips, or that has ended.
    LinkSilenceChanged {
        /// The link.
        link: LinkId,
        /// Whether it is silent. It stays open meanwhile, and queues the messages that are sent.
        is_silent: bool,
    },
    /// A link has ended, for any reason. Messages in flight may be lost.
    LinkDown {
        /// The link.
        link: LinkId,
    },
    /// A whole message has arrived.
    Message {
        /// The link that it arrived on.
        link: LinkId,
        /// The lane that it was sent on.
        lane: Lane,
        /// The message.
        bytes: Bytes,
        /// Drop this once the message is processed.
        permit: Permit,
    },
    /// The observed keys have changed.
    KeysObserved(ObservedKeys),
    /// A further part of a bulk message has arrived. It is reported at most once per second, and only for a
    /// message that takes longer than that.
    BulkProgress {
        /// The link.
        link: LinkId,
    },
    /// One bulk message has left the link's send queue.
    BulkDrained {
        /// The link.
        link: LinkId,
        /// The length of that message.
        byte_count: usize,
    },
}

impl Event {
    /// The link that the event is about.
    pub fn link(&self) -> Option<LinkId> {
        match self {
            Self::LinkUp { link, .. }
            | Self::LinkKindChanged { link, .. }
            | Self::LinkDown { link }
            | Self::Message { link, .. }
            | Self::LinkMeasured { link, .. }
            | Self::RateMeasured { link, .. }
            | Self::LinkSilenceChanged { link, .. }
            | Self::BulkProgress { link }
            | Self::BulkDrained { link, .. } => Some(*link),
            Self::KeysObserved(_) => None,
        }
    }
}

/// A share of a link's receive budget. The link stops reading while its budget is used up.
#[derive(Debug)]
pub struct Permit {
    pub(crate) _link_share: OwnedSemaphorePermit,
    pub(crate) _unknown_key_share: Option<OwnedSemaphorePermit>,
}

impl Permit {
    /// A share of no budget, for an event that did not come from a link.
    pub fn create_empty() -> Self {
        let share = Arc::new(Semaphore::new(1)).try_acquire_owned();
        Self {
            _link_share: share.expect("the new semaphore has a permit"),
            _unknown_key_share: None,
        }
    }
}
