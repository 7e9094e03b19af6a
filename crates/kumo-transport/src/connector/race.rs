//! Dials a hub over TCP and QUIC at once, and keeps one of the two connections.
//!
//! QUIC's handshake takes one round trip and TCP's two, so QUIC finishes first wherever it works and the path
//! is long. TCP finishes first on a LAN, and alone where UDP is blocked or the hub has no QUIC.
//!
//! The end of an outage is found by TCP's SYNs or, if a nearby proxy answers those, by small UDP probes. QUIC's first
//! packet saves their round trip, but has 1,200 bytes. It is repeated only if the uplink itself appears to be down.

use std::{future::pending, io, net::SocketAddr, pin::pin, time::Duration};

use kumo_sync::topology::Address;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot, watch},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout},
};

use super::{Connector, DialOptions, deferral::Reservation};
use crate::{
    carrier::{Established, MIN_LONG_ROUND_TRIP},
    quic::{HandshakeMode, probe_hub},
    resolver::resolve_address,
    tls::HANDSHAKE_TIMEOUT,
};

/// How long after TCP the first QUIC handshake starts. A path with a shorter round trip runs on TCP.
const QUIC_DELAY: Duration = Duration::from_millis(40);
/// The timeout of a UDP probe, and of a QUIC handshake that starts before the hub has answered.
pub(super) const EARLY_TIMEOUT: Duration = Duration::from_secs(4);
/// The time between the UDP probes of an urgent dial, and of another.
const PROBE_INTERVALS: (Duration, Duration) = (Duration::from_millis(450), Duration::from_secs(10));
/// How long a finished TCP connection waits for a QUIC handshake, besides two round trips.
const QUIC_GRACE_PERIOD: Duration = Duration::from_millis(150);
/// The most outbound QUIC handshakes in progress. Their packets have 1,200 bytes, so one to every hub
/// would overload a slow uplink.
const MAX_QUIC_HANDSHAKES: usize = 2;

/// The time between the repeated handshakes of all dials together.
const REPEAT_INTERVAL: Duration = Duration::from_millis(450);
/// The time from the start of a dial to its first one. The early handshake has then repeated nothing yet.
const REPEAT_DELAY: Duration = Duration::from_millis(1_400);
/// The timeout of one of them, which ends it before its first retransmission. On a thin link the first one that passes
/// must finish, because the later ones fill the queue.
const REPEAT_TIMEOUT: Duration = Duration::from_millis(3_800);

/// A SYN with this round trip has waited behind a handshake's packet on a thin link.
const MIN_LATE_ROUND_TRIP: Duration = Duration::from_millis(1_450);

/// What the dials of one node share.
pub(crate) struct RaceState {
    handshakes: Semaphore,
    udp: Mutex<UdpState>,
    next_repeat_at: Mutex<Instant>,
    /// Other handshakes would delay the first bytes of a new link, so they wait until its hub can have reported a route.
    paused_until: watch::Sender<Instant>,
    pub reservation: Reservation,
}

/// What is known about UDP on this node's uplink.
#[derive(Clone, Copy)]
enum UdpState {
    Unknown,
    /// A finished TCP connection waited for QUIC in vain.
    Blocked,
    /// A hub answered a probe, so a QUIC handshake is expected to finish by this time.
    Answered(Instant),
}

impl Default for RaceState {
    fn default() -> Self {
        Self {
            handshakes: Semaphore::new(MAX_QUIC_HANDSHAKES),
            udp: Mutex::new(UdpState::Unknown),
            next_repeat_at: Mutex::new(Instant::now()),
            paused_until: watch::Sender::new(Instant::now()),
            reservation: Reservation::default(),
        }
    }
}

impl Connector {
    /// The caller sets the timeout. A failure of TCP, such as a refusal, fails the dial.
    pub async fn race_handshakes(
        &self,
        address: &Address,
        DialOptions {
            is_urgent,
            starts_quic_early,
            is_uplink_down,
            ..
        }: DialOptions,
    ) -> io::Result<Established> {
        let (answered, answer) = oneshot::channel();
        let tcp = async {
            let socket = self.connect_socket(address, is_urgent).await?;
            if socket.query_round_trip() >= Some(MIN_LATE_ROUND_TRIP) {
                (self.report_late_answer)(());
            }
            answered
                .send((socket.remote_address, socket.query_round_trip()))
                .ok();
            Box::pin(self.tls.connect(socket)).await
        };
        let mut quic = pin!(async {
            let established = tokio::select! {
                Some(early) = self.try_quic_early(address), if is_urgent && starts_quic_early => early,
                Some(late) = self.try_quic_after(answer, is_urgent) => late,
                Some(repeated) = self.repeat_quic(address), if is_urgent && is_uplink_down => repeated,
                else => pending().await,
            };
            *self.race.udp.lock() = UdpState::Unknown;
            established
        });
        let session = tokio::select! {
            biased;
            established = &mut quic => return Ok(established),
            session = tcp => session?,
        };
        // On a very slow link, QUIC's larger packets take longer than TCP's second round trip.
        let grace_period =
            QUIC_GRACE_PERIOD + 2 * session.socket().query_round_trip().unwrap_or_default();
        let fallback = Established::from(session);
        let grace_period = match *self.race.udp.lock() {
            _ if fallback.handshake_time < MIN_LONG_ROUND_TRIP => return Ok(fallback),
            UdpState::Blocked => return Ok(fallback),
            UdpState::Unknown => grace_period,
            UdpState::Answered(time) => time - Instant::now() + grace_period,
        };
        // Behind a proxy, the handshake time includes any outage, so the path may still be short.
        let probe = timeout(
            QUIC_DELAY,
            probe_hub(fallback.remote_address, self.source_ip),
        );
        tokio::select! {
            established = quic => return Ok(established),
            Ok(Ok(_)) = probe => {}
            () = sleep(grace_period) => *self.race.udp.lock() = UdpState::Blocked,
        }
        Ok(fallback)
    }

    /// Dials with one handshake at a time, since two would overflow the queue of a thin link. Small packets find the
    /// start of a contact. TCP is used if it answers and UDP does not.
    pub async fn dial_over_thin_link(&self, address: &Address) -> io::Result<Established> {
        let quic = async {
            let remote = *resolve_address(address).await.ok()?.first()?;
            self.wait_for_udp(remote, true).await;
            Some(remote)
        };
        let tcp = async {
            let socket = self.connect_socket(address, false).await;
            sleep(EARLY_TIMEOUT * u32::from(socket.is_ok())).await;
            socket
        };
        let remote = tokio::select! {
            Some(remote) = quic => remote,
            socket = tcp => return Ok(Box::pin(self.tls.connect(socket?)).await?.into()),
        };
        let mut quic = self.quic.clone();
        quic.handshake = HandshakeMode::Thin;
        self.race.reservation.extend_from(Instant::now());
        match timeout(
            3 * EARLY_TIMEOUT,
            Box::pin(quic.connect(remote, self.source_ip)),
        )
        .await
        {
            Ok(Ok(session)) => Ok(session.into()),
            _ => Ok(
                Box::pin(self.tls.connect(self.connect_socket(address, true).await?))
                    .await?
                    .into(),
            ),
        }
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
        let remote = resolve_address(address).await.ok()?.first().copied();
        let remote = remote.filter(|_| self.race.handshakes.available_permits() > 1)?;
        (timeout(EARLY_TIMEOUT, self.try_quic(remote)).await).ok()?
    }

    /// Replaces an early handshake whose packets were lost, or sent during an outage. `answer` gives the
    /// address and the round trip of the TCP connection.
    async fn try_quic_after(
        &self,
        answer: oneshot::Receiver<(SocketAddr, Option<Duration>)>,
        is_urgent: bool,
    ) -> Option<Established> {
        let started_at = Instant::now();
        let (remote, round_trip) = answer.await.ok()?;
        let round_trip = round_trip.unwrap_or(started_at.elapsed());
        if round_trip < MIN_LONG_ROUND_TRIP || started_at.elapsed() < round_trip + QUIC_DELAY {
            // TLS, or the early handshake, may be about to finish.
            sleep(2 * QUIC_DELAY).await;
        }
        let answer = self.wait_for_udp(remote, is_urgent);
        if round_trip < QUIC_DELAY {
            sleep((2 * QUIC_DELAY).saturating_sub(answer.await)).await;
            return self.try_quic(remote).await;
        }
        // The probe tells a lost handshake packet from blocked UDP.
        let mut handshake = pin!(self.try_quic(remote));
        tokio::select! {
            established = &mut handshake => established,
            _ = answer => handshake.await,
        }
    }

    /// Starts one handshake after another, unless the early one finishes, until a hub has answered a probe.
    async fn repeat_quic(&self, address: &Address) -> Option<Established> {
        sleep(REPEAT_DELAY).await;
        let remote = *resolve_address(address).await.ok()?.first()?;
        let mut connector = self.clone();
        connector.quic.handshake = HandshakeMode::Unrepeated;
        let (mut handshakes, mut start_time) = (JoinSet::new(), Some(self.reserve_repeat_time()));
        loop {
            tokio::select! {
                biased;
                Some(result) = handshakes.join_next() => {
                    if let Ok(Ok(result)) = result {
                        return result;
                    }
                }
                () = sleep_until(start_time.unwrap_or_else(Instant::now)), if start_time.is_some() => {
                    let is_answered = matches!(*self.race.udp.lock(), UdpState::Answered(time) if time > Instant::now());
                    start_time = (!is_answered).then(|| self.reserve_repeat_time());
                    if !is_answered {
                        let connector = connector.clone();
                        handshakes.spawn(timeout(REPEAT_TIMEOUT, async move { connector.connect_quic(remote).await }));
                    }
                }
                else => return None,
            }
        }
    }

    fn reserve_repeat_time(&self) -> Instant {
        let mut next_time = self.race.next_repeat_at.lock();
        *next_time = Instant::now().max(*next_time) + REPEAT_INTERVAL;
        *next_time - REPEAT_INTERVAL
    }

    async fn try_quic(&self, remote: SocketAddr) -> Option<Established> {
        let _permit = self.race.handshakes.acquire().await.ok()?;
        self.connect_quic(remote).await
    }

    async fn connect_quic(&self, remote: SocketAddr) -> Option<Established> {
        let mut pauses = self.race.paused_until.subscribe();
        let result = loop {
            let start_time = *pauses.borrow_and_update();
            sleep_until(start_time).await;
            tokio::select! {
                biased;
                _ = pauses.changed() => {}
                result = Box::pin(self.quic.connect(remote, self.source_ip)) => break result,
            }
        };
        let session = (result
            .inspect_err(|error| tracing::debug!(%remote, %error, "QUIC dial failed")))
        .ok()?;
        let pause = (2 * session.handshake_time).min(EARLY_TIMEOUT);
        self.race.paused_until.send_replace(Instant::now() + pause);
        Some(session.into())
    }

    /// Returns the round trip of the first probe that the hub at `remote` answers.
    pub(super) async fn wait_for_udp(&self, remote: SocketAddr, is_urgent: bool) -> Duration {
        let mut timer = interval(if is_urgent {
            PROBE_INTERVALS.0
        } else {
            PROBE_INTERVALS.1
        });
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut probes = JoinSet::new();
        loop {
            tokio::select! {
                _ = timer.tick() => drop(probes.spawn(timeout(EARLY_TIMEOUT, probe_hub(remote, self.source_ip)))),
                Some(result) = probes.join_next() => {
                    if let Ok(Ok(Ok(round_trip))) = result {
                        *self.race.udp.lock() = UdpState::Answered(Instant::now() + 3 * round_trip);
                        return round_trip;
                    }
                }
            }
        }
    }
}
