//! Measures the uplink that a confirmer's links to the other confirmers share.
//!
//! The rate of one link says little: it is a fraction of the uplink's while all send, and may be that of the receiver.

use std::{collections::BTreeMap, time::Duration};

use super::{EntryExchange, mesh_upload::MeshAccess};
use crate::{
    replication::{Peer, Peers},
    topology::{LinkId, LinkKind},
};

/// Below this many bytes per second, an uplink is slow for any number of confirmers.
pub(super) const MAX_SLOW_RATE: u64 = 256 << 10;
/// An uplink is also slow if each copy gets less than this, which is what one camp uploads.
const MAX_SLOW_RATE_PER_COPY: u64 = 64_000;
/// Until its rate is measured, a mesh link with this round trip is taken for a slow satellite link.
pub(super) const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(500);
/// The links must be busy for this long and two round trips to prove the uplink slow.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// One link must send this much to prove it fast. The transport's first window leaves the queue at once at any rate.
const MIN_FAST_BYTES: u64 = 64 << 10;

/// Whether the uplink can carry a copy of a backlog for each confirmer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum UplinkSpeed {
    #[default]
    Unknown,
    Slow,
    Fast,
}

#[derive(Debug, Default)]
pub(super) struct MeshUplink {
    measured_speed: UplinkSpeed,
    /// Whether every link had the round trip of a satellite at that measurement.
    is_satellite: bool,
    sample: Option<Sample>,
}

/// The bulk bytes that have left the queues of the served links since `started_at`.
#[derive(Debug)]
struct Sample {
    started_at: Duration,
    start_offsets: BTreeMap<LinkId, u64>,
    byte_count: u64,
}

pub(super) fn is_usable(peer: &Peer) -> bool {
    peer.kind == LinkKind::Mesh && !peer.is_silent
}

fn find_min_round_trip(peers: &Peers) -> Option<Duration> {
    let mesh = peers.iter().filter(|(_, peer)| is_usable(peer));
    mesh.map(|(_, peer)| peer.estimate.round_trip()).min()?
}

impl MeshUplink {
    pub fn get_speed(&self, peers: &Peers) -> UplinkSpeed {
        match self.measured_speed {
            UplinkSpeed::Unknown if find_min_round_trip(peers) >= Some(MIN_SLOW_ROUND_TRIP) => {
                UplinkSpeed::Slow
            }
            speed => speed,
        }
    }

    /// `served` has each link that may get batches, with its peer and whether entries wait for it.
    fn update_sample(&mut self, now: Duration, peers: &Peers, served: &[(LinkId, &Peer, bool)]) {
        let round_trip = find_min_round_trip(peers);
        let is_satellite = round_trip >= Some(MIN_SLOW_ROUND_TRIP);
        if served.is_empty() || is_satellite != self.is_satellite {
            // The uplink may have been replaced.
            *self = Self {
                is_satellite,
                ..Self::default()
            };
        }
        let links = served.iter().map(|(link, ..)| link);
        if let Some(mut sample) = self.sample.take()
            && sample.start_offsets.keys().eq(links)
        {
            let byte_counts = (served.iter()).map(|(link, peer, _)| {
                peer.get_queued_offsets().start - sample.start_offsets[link]
            });
            let (byte_count, round_trip) =
                (byte_counts.clone().sum(), round_trip.unwrap_or_default());
            let has_progressed = byte_count > std::mem::replace(&mut sample.byte_count, byte_count);
            let copy_count = peers.iter().filter(|(_, peer)| is_usable(peer)).count() as u64;
            let min_rate = MAX_SLOW_RATE.max(MAX_SLOW_RATE_PER_COPY * copy_count);
            let duration = now - sample.started_at;
            let is_fast = u128::from(byte_count) * 1_000_000
                >= u128::from(min_rate) * (duration + round_trip).as_micros();
            if is_fast && byte_counts.max() >= Some(MIN_FAST_BYTES) {
                self.measured_speed = UplinkSpeed::Fast;
            } else if served.iter().any(|(.., is_sending)| !is_sending) {
                // One idle link shows that the uplink has room, however slow the receivers on the others are.
            } else if has_progressed && duration >= MIN_SLOW_DURATION + 2 * round_trip {
                self.measured_speed = match is_fast {
                    true => UplinkSpeed::Fast,
                    false => UplinkSpeed::Slow,
                };
            } else {
                self.sample = Some(sample);
                return;
            }
        }
        if served.iter().any(|(.., is_sending)| *is_sending) {
            let offsets =
                (served.iter()).map(|(link, peer, _)| (*link, peer.get_queued_offsets().start));
            self.sample = Some(Sample {
                started_at: now,
                start_offsets: offsets.collect(),
                byte_count: 0,
            });
        }
    }
}

impl EntryExchange {
    /// Call it before and after batches are queued.
    pub(super) fn measure_mesh_uplink(&mut self, now: Duration, peers: &Peers) {
        let served = peers.iter().filter_map(|(link, peer)| {
            let is_served =
                is_usable(peer) && self.get_mesh_access(peers, link) == MeshAccess::Served;
            let session = self.sessions.get(&link).filter(|_| is_served)?;
            Some((link, peer, session.is_sending(peer)))
        });
        let served = Vec::from_iter(served);
        self.mesh_uplink.update_sample(now, peers, &served);
    }
}
