//! Dials a hub over TCP and QUIC at once, and keeps one of the two connections.
//!
//! QUIC's handshake takes one round trip and TCP's two, so QUIC finishes first wherever it works and the path
//! is long. TCP finishes first on a LAN, and alone where UDP is blocked or the hub has no QUIC.

use std::{
    future::pending,
    io,
    net::SocketAddr,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use kumo_sync::topology::Address;
use tokio::{
    net::lookup_host,
    sync::{Semaphore, oneshot},
    time::{sleep, timeout},
};

use super::Connector;
use crate::{
    carrier::{Established, MIN_LONG_ROUND_TRIP},
    tls::HANDSHAKE_TIMEOUT,
};

/// How long after TCP the first QUIC handshake starts.
const QUIC_DELAY: Duration = Duration::from_millis(40);
/// The timeout of the QUIC handshake that starts before the hub has answered over TCP.
const EARLY_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a finished TCP connection waits for a QUIC handshake that started in the same round trip.
const QUIC_GRACE_PERIOD: Duration = Duration::from_millis(150);
/// The most outbound QUIC handshakes in progress. Their packets have 1,200 bytes, so one to every hub
/// would overload a slow uplink.
const MAX_QUIC_HANDSHAKES: usize = 2;

/// What the dials of one node share.
pub(crate) struct RaceState {
    handshakes: Semaphore,
    /// Whether the last grace period ended with no answer over QUIC. TCP then does not wait.
    is_udp_blocked: AtomicBool,
}

impl Default for RaceState {
    fn default() -> Self {
        Self {
            handshakes: Semaphore::new(MAX_QUIC_HANDSHAKES),
            is_udp_blocked: AtomicBool::new(false),
        }
    }
}

impl Connector {
    /// The caller sets the timeout. A failure of TCP, such as a refusal, fails the dial.
    pub async fn race_handshakes(
        &self,
        address: &Address,
        is_urgent: bool,
    ) -> io::Result<Established> {
        let (answered, answer) = oneshot::channel();
        let tcp = async {
            let socket = self.connect_socket(address, is_urgent).await?;
            answered.send(socket.remote_address).ok();
            Box::pin(self.tls.connect(socket)).await
        };
        let mut quic = pin!(async {
            let established = tokio::select! {
                Some(early) = self.try_quic_early(address), if is_urgent => early,
                Some(late) = self.try_quic_after(answer) => late,
                else => pending().await,
            };
            self.race.is_udp_blocked.store(false, Ordering::Relaxed);
            established
        });
        let fallback = tokio::select! {
            biased;
            established = &mut quic => return Ok(established),
            session = tcp => Established::from(session?),
        };
        if fallback.handshake_time < MIN_LONG_ROUND_TRIP
            || self.race.is_udp_blocked.load(Ordering::Relaxed)
        {
            return Ok(fallback);
        }
        let result = timeout(QUIC_GRACE_PERIOD, quic).await;
        (self.race.is_udp_blocked).store(result.is_err(), Ordering::Relaxed);
        Ok(result.unwrap_or(fallback))
    }

    /// Reports a QUIC connection to the hub at `address`, which then replaces its TCP link. Without
    /// an answer, that link stays.
    pub async fn upgrade_link(self, address: Address, remote: SocketAddr) {
        if let Ok(Some(established)) = timeout(HANDSHAKE_TIMEOUT / 4, self.try_quic(remote)).await {
            (self.report_connection)((established, Some(address)));
        }
    }

    /// Leaves one handshake for a hub that has answered.
    async fn try_quic_early(&self, address: &Address) -> Option<Established> {
        sleep(QUIC_DELAY).await;
        let remote = lookup_host(address.as_str()).await.ok()?.next();
        let remote = remote.filter(|_| self.race.handshakes.available_permits() > 1)?;
        (timeout(EARLY_HANDSHAKE_TIMEOUT, self.try_quic(remote)).await).ok()?
    }

    /// Replaces an early handshake whose packets were lost, or sent during an outage, once TCP has an `answer`.
    async fn try_quic_after(&self, answer: oneshot::Receiver<SocketAddr>) -> Option<Established> {
        let remote = answer.await.ok()?;
        sleep(2 * QUIC_DELAY).await;
        self.try_quic(remote).await
    }

    async fn try_quic(&self, remote: SocketAddr) -> Option<Established> {
        let _permit = self.race.handshakes.acquire().await.ok()?;
        let result = Box::pin(self.quic.connect(remote, self.source_ip))
            .await
            .map(Established::from);
        (result.inspect_err(|error| tracing::debug!(%remote, %error, "QUIC dial failed"))).ok()
    }
}
