//! Detects two processes that use one key, such as two copies of a data directory.
//!
//! Each process presents a random nonce on its connections. After a restart the old nonce never appears
//! again, so a nonce that returns after another one belongs to a second process.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{DefaultHasher, Hasher},
    time::Duration,
};

use kumo_log::PublicKey;

use super::LinkId;

/// The nonces that are remembered per key.
const MAX_NONCE_COUNT: usize = 64;
/// A delayed connection of a process that has ended causes two returns: its own, and its successor's.
const MIN_RETURN_COUNT: u8 = 3;
/// How long a key is reported after the last evidence.
const REPORT_DURATION: Duration = Duration::from_secs(30);
/// Processes with one key displace each other's uplink. This delay gives each several round trips.
const MIN_REDIAL_DELAY_MS: u64 = 3000;
/// An uplink that is displaced sooner suggests more than two copies, since each waits for the delay above.
pub(super) const MIN_UPLINK_LIFETIME: Duration = Duration::from_millis(MIN_REDIAL_DELAY_MS);
/// Keeps the longest delay below [`REPORT_DURATION`].
const MAX_JITTER_DOUBLINGS: u32 = 3;

/// The delay after a clone's uplink `link` has closed. Without jitter, copies that once dial at the same time would
/// always do so, and the same one would be displaced at once. The jitter doubles with `displaced_count`, which
/// leaves time for more copies.
pub(super) fn compute_redial_delay(
    process_nonce: [u8; 8],
    link: LinkId,
    displaced_count: u32,
) -> Duration {
    let mut hasher = DefaultHasher::new();
    hasher.write(&process_nonce);
    hasher.write(&link.0.to_le_bytes());
    let jitter_ms =
        MIN_REDIAL_DELAY_MS << displaced_count.saturating_sub(1).min(MAX_JITTER_DOUBLINGS);
    Duration::from_millis(MIN_REDIAL_DELAY_MS + hasher.finish() % jitter_ms)
}

/// The keys that two processes use at once.
#[derive(Debug, Default)]
pub struct CloneDetector {
    /// Each key's recent nonces, newest first, and how often one has returned since the last new one.
    histories: BTreeMap<PublicKey, (VecDeque<[u8; 8]>, u8)>,
    expiry_times: BTreeMap<PublicKey, Duration>,
}

impl CloneDetector {
    /// Records a connection from the process with `nonce`. `key` must be a member's, which bounds memory.
    pub fn record_process(&mut self, now: Duration, key: PublicKey, nonce: [u8; 8]) {
        let (nonces, return_count) = self.histories.entry(key).or_default();
        *return_count = match nonces.iter().position(|known| *known == nonce) {
            Some(0) => return,
            Some(_) => return_count.saturating_add(1),
            None => 0,
        };
        nonces.retain(|known| *known != nonce);
        nonces.truncate(MAX_NONCE_COUNT - 1);
        nonces.push_front(nonce);
        if *return_count >= MIN_RETURN_COUNT {
            self.record_clone(now, key);
        }
    }

    /// Records that two processes use `key`.
    pub fn record_clone(&mut self, now: Duration, key: PublicKey) {
        self.expiry_times.insert(key, now + REPORT_DURATION);
    }

    /// The keys with recent evidence, in ascending order.
    pub fn poll_cloned_keys(&mut self, now: Duration) -> impl Iterator<Item = &PublicKey> + Clone {
        self.expiry_times.retain(|_, time| now < *time);
        self.expiry_times.keys()
    }

    /// When the result of [`Self::poll_cloned_keys`] changes without further input.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.expiry_times.values().copied().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_alternating_processes_are_clones_until_the_evidence_expires() {
        for (nonces, expected_count) in [
            ([1; 5], 0),
            ([1, 2, 3, 4, 5], 0),
            ([1, 2, 1, 2, 2], 0),
            ([1, 2, 1, 2, 1], 1),
        ] {
            let mut detector = CloneDetector::default();
            for nonce in nonces {
                detector.record_process(Duration::ZERO, PublicKey([0; 32]), [nonce; 8]);
            }
            assert_eq!(
                detector.poll_cloned_keys(Duration::ZERO).count(),
                expected_count,
                "{nonces:?}"
            );
            assert_eq!(detector.poll_cloned_keys(REPORT_DURATION).count(), 0);
        }
    }
}
