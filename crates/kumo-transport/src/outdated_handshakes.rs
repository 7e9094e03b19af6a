//! Limits when a listener completes the handshakes of older link protocols.
//!
//! Releases up to 0.2.0 take each for an uplink, and search for other sites only after 2.5 s without one.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tls::Protocol;

/// Handshakes complete for this long after the first, and are then refused until [`CYCLE_DURATION`] has passed.
const ACCEPT_DURATION: Duration = Duration::from_secs(10);
/// The pause is shorter than the 45 s for which a device reports a refused member.
const CYCLE_DURATION: Duration = Duration::from_secs(40);

/// The start of the last cycle, shared by the TCP and the QUIC listener.
#[derive(Clone, Default)]
pub(crate) struct OutdatedHandshakes(Arc<Mutex<Option<Instant>>>);

impl OutdatedHandshakes {
    pub fn is_paused(&self, now: Instant) -> bool {
        (self.0.lock())
            .is_some_and(|start| (start + ACCEPT_DURATION..start + CYCLE_DURATION).contains(&now))
    }

    pub fn record_handshake(&self, now: Instant, protocol: Protocol) {
        let mut start = self.0.lock();
        if protocol == Protocol::OutdatedLink
            && start.is_none_or(|start| now >= start + CYCLE_DURATION)
        {
            *start = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_dials_every_second_is_refused_for_30_seconds_of_each_cycle() {
        let (handshakes, start) = (OutdatedHandshakes::default(), Instant::now());
        for second in 0..100 {
            let now = start + Duration::from_secs(second);
            assert_eq!(handshakes.is_paused(now), second % 40 >= 10, "{second}");
            handshakes.record_handshake(now, Protocol::OutdatedLink);
        }
    }
}
