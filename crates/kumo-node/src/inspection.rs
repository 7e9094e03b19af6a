//! Read-only access to a node's events, checkpoints and counters.

use kumo_chain::Checkpoint;
use kumo_store::StoreError;
use kumo_view::{EventPage, ViewError, ViewKind, ViewReader, ViewStatus};

use crate::Node;

/// The totals of a node's links since its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct LinkCounters {
    /// The bytes written to all sockets, TLS included.
    pub bytes_sent: u64,
    /// The bytes read from all sockets, TLS included.
    pub bytes_received: u64,
    /// The completed handshakes, probes included.
    pub connection_count: u64,
    /// The connections that ended because the peer was silent.
    pub timeout_count: u64,
}

impl Node {
    /// Returns the newest durable view, if there is one. Unlike [`read_view`](Self::read_view), it also
    /// answers while the node catches up, when that view may be older than one that the node showed before.
    pub fn read_stored_view(&self, kind: ViewKind) -> Option<ViewReader> {
        self.shared().view.read(kind)
    }

    /// Increases about once per second while a large message arrives, which no other counter shows.
    pub fn bulk_progress_count(&self) -> u64 {
        self.transport().bulk_progress_count()
    }

    /// Returns the counters and conditions of the view.
    pub fn get_view_status(&self) -> ViewStatus {
        self.shared().view.get_status()
    }

    /// Returns the sequence number that the next event will have. The numbers restart with the node.
    pub fn get_next_event_sequence(&self) -> u64 {
        self.shared().view.next_event_sequence()
    }

    /// Returns up to `limit` events from `sequence` on. [`wait_until`](Self::wait_until) can wait for more.
    pub fn read_events(&self, sequence: u64, limit: usize) -> EventPage {
        self.shared().view.read_events(sequence, limit)
    }

    /// Returns the first index from which the node stores every checkpoint.
    pub fn get_first_checkpoint_index(&self) -> u64 {
        self.shared().history.get_first_index()
    }

    /// Returns a position from which this node has pruned no history. It may block on the disk.
    pub fn find_history_start(&self) -> Option<u64> {
        let confirmed_length = self
            .read_stored_view(ViewKind::Confirmed)?
            .confirmed_length();
        let stored_start = match self.get_first_checkpoint_index() {
            0 => 0,
            index => self.read_checkpoint(index).ok()?.confirmed_length,
        };
        // Checkpoints are pruned in whole files, and outcomes up to the retained entries.
        let retained_count = kumo_replica::SnapshotConfig::default().retained_entry_count;
        Some(stored_start.max(confirmed_length.saturating_sub(retained_count)))
    }

    /// Reads the checkpoint with `index`, without its entries. It may block on the disk.
    pub fn read_checkpoint(&self, index: u64) -> Result<Checkpoint, ViewError> {
        match self.shared().history.read_header(index) {
            Ok((checkpoint, _)) => Ok(checkpoint),
            Err(StoreError::MissingCheckpoint { .. }) => {
                Err(ViewError::Pruned(format!("checkpoint {index}")))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the totals of the node's links.
    pub fn get_link_counters(&self) -> LinkCounters {
        let transport = self.transport();
        LinkCounters {
            bytes_sent: transport.bytes_sent(),
            bytes_received: transport.bytes_received(),
            connection_count: transport.connection_count(),
            timeout_count: transport.timeout_count(),
        }
    }
}
