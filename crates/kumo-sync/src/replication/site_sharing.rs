//! Lets devices exchange unconfirmed entries although they have a quorum, while a write on one of them waits for answers
//! from the others. Each answer would otherwise cross the uplink twice. See `journal/ledger/grants.md`.

use std::time::Duration;

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

use super::{Access, Peers, Topic, TopicMessage};
use crate::topology::LinkId;

/// Outlasts the wait of a write, so that the entries which end it are shared too.
const SHARING_DURATION: Duration = Duration::from_secs(6);
/// The shortest time between two messages on one link.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_HOP_COUNT: u8 = 4;

/// Both ends of its link send each other their unconfirmed entries for the next 6 s.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SharingRequest {
    /// The links that it has crossed before.
    pub hop_count: u8,
}

impl TopicMessage for SharingRequest {
    const TOPIC: Topic = Topic::SITE_SHARING;
}

impl Peers {
    /// Whether a write on this device, or on a linked one, waits for answers at `now`.
    pub fn is_site_sharing(&self, now: Duration) -> bool {
        self.iter().any(|(_, peer)| now < peer.sharing_until)
    }

    /// Starts the sharing with every linked device, and forwards `request` to those. `source` is the link that it came on.
    /// A confirmer must not call this.
    pub fn share_site_entries(
        &mut self,
        now: Duration,
        source: Option<LinkId>,
        request: SharingRequest,
        confirmers: &[PublicKey],
    ) {
        let end = now + SHARING_DURATION;
        let hop_count = request.hop_count.saturating_add(source.is_some().into());
        for link in Vec::from_iter(self.iter().map(|(link, _)| link)) {
            let Some(peer) = self.get_mut(link) else {
                continue;
            };
            if peer.access != Access::Member || confirmers.contains(&peer.key) {
                continue;
            } else if source == Some(link) {
                peer.sharing_until = end;
            } else if hop_count < MAX_HOP_COUNT && peer.sharing_until + MIN_INTERVAL <= end {
                peer.sharing_until = end;
                self.send(link, &SharingRequest { hop_count }.to_message());
            }
        }
    }
}
