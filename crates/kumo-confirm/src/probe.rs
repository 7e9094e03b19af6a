//! A fresh round trip through a majority, which must precede a membership change.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Body, Confirmer, DiskState, Output, confirmer::Sender};

/// A probe that has not completed after this time is dropped without notice.
pub const PROBE_LIFETIME: Duration = Duration::from_secs(8);

/// Identifies one probe of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProbeId {
    nonce: u64,
    sequence: u64,
}

/// The probes in progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Probes {
    next_sequence: u64,
    probes: BTreeMap<ProbeId, Probe>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Probe {
    expires_at: Duration,
    send_at: Duration,
    /// The disk state of each confirmer that answered, by its index.
    replies: BTreeMap<u8, DiskState>,
}

impl Probes {
    /// Discards the replies of the ended epoch's confirmers.
    pub(crate) fn start_epoch(&mut self) {
        self.probes
            .values_mut()
            .for_each(|probe| probe.replies.clear());
    }
}

impl Confirmer {
    /// Begins a round trip through enough confirmers to confirm. [`Output::ProbeCompleted`] reports
    /// its success. Returns `None` on a node that is no confirmer, which asks one to probe for it.
    pub fn start_probe(&mut self, now: Duration) -> Option<ProbeId> {
        self.own_index?;
        let id = ProbeId {
            nonce: self.nonce,
            sequence: self.probes.next_sequence,
        };
        self.probes.next_sequence += 1;
        let probe = Probe {
            expires_at: now + PROBE_LIFETIME,
            send_at: now,
            replies: BTreeMap::new(),
        };
        self.probes.probes.insert(id, probe);
        Some(id)
    }

    pub(crate) fn handle_probe_reply(&mut self, sender: Sender, id: ProbeId) {
        let rule = self.get_quorum_rule();
        let Some(probe) = self.probes.probes.get_mut(&id) else {
            return;
        };
        probe.replies.insert(sender.index, sender.disk_state);
        if self.now < probe.expires_at && rule.check_quorum(probe.replies.values().copied()).is_ok()
        {
            self.probes.probes.remove(&id);
            self.outputs.push_back(Output::ProbeCompleted(id));
        }
    }

    pub(crate) fn advance_probes(&mut self) {
        let mut probes = std::mem::take(&mut self.probes.probes);
        probes.retain(|_, probe| self.now < probe.expires_at);
        for (id, probe) in &mut probes {
            if self.is_due(probe.send_at) {
                probe.send_at = self.now + self.timing.config.heartbeat_interval;
                self.wake_at(probe.send_at);
                self.send_to(self.get_all_indexes(), Body::Probe(*id));
            }
        }
        self.probes.probes = probes;
    }
}
