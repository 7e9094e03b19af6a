//! Decides when to ping, and when a silent peer has failed.
//!
//! Any byte from the peer proves that it is alive, so a pong that is late behind data is no failure. On QUIC, a
//! peer that keeps sending and acknowledges nothing has failed too: the path towards it is cut.

use std::time::Duration;

use kumo_sync::topology::Responsiveness;

/// The longest heartbeat interval of a link without a budget, and the one assumed until the peer announces its own.
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);
/// The intervals of the two ends of a link with a budget. Heartbeats then take 0.4 MB a day, and a failed hub is replaced in
/// time for a recall to arrive within two minutes.
const METERED_INTERVALS: (Duration, Duration) = (Duration::from_secs(50), Duration::from_secs(55));
/// After this long without a byte, a link is reported as silent, however long it stays open.
const MAX_UNREPORTED_SILENCE: Duration = Duration::from_secs(8);
/// The time allowed for an answer, besides multiples of the measured delay.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a device's relay during a transfer. The site's uplink is idle until its devices notice the failure.
const RELAY_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest measured delay that counts.
const MAX_DELAY: Duration = Duration::from_secs(20);
/// How long the peer may be silent after messages were exchanged before it is pinged.
const ACTIVE_PING_DELAY: Duration = Duration::from_millis(750);
/// Only links between sites have a heartbeat interval of this length.
pub(super) const MIN_UPLINK_INTERVAL: Duration = Duration::from_secs(3);
/// A timer that fires later than this shows that the machine is overloaded or was paused.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(100);
/// How long a QUIC connection may be silent in the middle of a transfer, if its usual timeout is shorter. A new connection
/// would lose the bytes in flight and several round trips. The link is reported as silent meanwhile.
const OUTAGE_ALLOWANCE: Duration = Duration::from_secs(30);
/// How long a QUIC uplink that is thin or has short contacts may be silent, with or without a transfer. A new connection would
/// take much of the next contact. See `journal/merge/short-contacts.md`.
const PERSISTENT_OUTAGE_ALLOWANCE: Duration = Duration::from_secs(600);
/// A transfer is in progress if this many bulk bytes have passed within this time.
const TRANSFER_THRESHOLD: (usize, Duration) = (24 << 10, Duration::from_secs(5));
/// With a shorter round trip, a new connection costs too little for that allowance.
const MIN_OUTAGE_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The shortest time between keepalives to a QUIC peer that is late. They find the end of an outage.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);

/// The longest queue of a thin link that delays the time when it is overdue.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(4);

/// Whether one end of a link may use [`METERED_INTERVALS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MeteredRole {
    None,
    /// It announces the long interval, and uses it once the peer does too. Release 0.4.0 never does.
    Requester,
    /// It follows the peer's announcement.
    Acceptor,
}

/// The failure detector of one connection.
#[derive(Debug)]
pub(super) struct Liveness {
    pub interval: Duration,
    pub announced_interval: Duration,
    peer_interval: Duration,
    peer_announced_interval: Duration,
    last_sent_at: Duration,
    last_heard_at: Duration,
    /// When the first ping since the peer's last byte was sent.
    pinged_at: Option<Duration>,
    /// Whether messages were exchanged since the last ping.
    is_active: bool,
    /// A decaying maximum of round trips and of this process's own scheduling delays.
    peak_delay: Duration,
    base_round_trip: Duration,
    /// On a thin link, how long an answer may wait behind this end's own bytes.
    queue_delay: Duration,
    /// On QUIC the peer's process acknowledges every packet, so all data acts as a ping.
    pub is_quic: bool,
    /// Whether the peer is the upstream peer and no confirmer.
    pub is_to_relay: bool,
    /// Whether the connection has the [`PERSISTENT_OUTAGE_ALLOWANCE`].
    pub is_persistent: bool,
    /// Whether this end dialed a hub.
    pub is_to_hub: bool,
    /// On QUIC, when the first packet after the last acknowledged one was sent.
    pub unacknowledged_since: Option<Duration>,
    last_acknowledged_at: Duration,
    /// On QUIC, how long the peer has been heard while this end awaited an acknowledgment.
    one_way_duration: Option<Duration>,
    last_keepalive_at: Duration,
    last_ping_at: Duration,
    last_urgent_message_at: Duration,
    /// The bulk bytes on QUIC in the current period of `TRANSFER_THRESHOLD`, and the period's end.
    transfer_period: (usize, Duration),
    transferring_until: Duration,
}

impl Liveness {
    /// `handshake_time` bounds the round trip until that is measured.
    pub fn new(interval: Duration, handshake_time: Duration) -> Self {
        Self {
            interval,
            announced_interval: interval,
            peer_interval: MAX_HEARTBEAT_INTERVAL,
            peer_announced_interval: MAX_HEARTBEAT_INTERVAL,
            last_sent_at: Duration::ZERO,
            last_heard_at: Duration::ZERO,
            pinged_at: None,
            is_active: false,
            peak_delay: handshake_time.min(MAX_DELAY),
            base_round_trip: handshake_time,
            queue_delay: Duration::ZERO,
            is_quic: false,
            is_to_relay: false,
            is_persistent: false,
            is_to_hub: false,
            unacknowledged_since: None,
            last_acknowledged_at: Duration::ZERO,
            one_way_duration: None,
            last_keepalive_at: Duration::ZERO,
            last_ping_at: Duration::ZERO,
            last_urgent_message_at: Duration::ZERO,
            transfer_period: (0, Duration::ZERO),
            transferring_until: Duration::ZERO,
        }
    }

    /// Records the interval in the peer's ping. It takes effect at the next [`Self::set_interval`].
    pub fn record_peer_interval(&mut self, interval: Duration) {
        self.peer_announced_interval = interval;
    }

    /// Sets this end's `interval` for a link without a budget. Returns whether the peer must be told of a change.
    pub fn set_interval(&mut self, interval: Duration, role: MeteredRole) -> bool {
        let is_metered =
            role != MeteredRole::None && self.peer_announced_interval > MAX_HEARTBEAT_INTERVAL;
        let announced = match role {
            MeteredRole::Requester => METERED_INTERVALS.0,
            MeteredRole::Acceptor if is_metered => METERED_INTERVALS.1,
            _ => interval,
        };
        (self.interval, self.peer_interval) = match is_metered {
            true => (
                announced,
                self.peer_announced_interval.min(METERED_INTERVALS.1),
            ),
            false => (
                interval,
                self.peer_announced_interval.min(MAX_HEARTBEAT_INTERVAL),
            ),
        };
        std::mem::replace(&mut self.announced_interval, announced) != announced
    }

    pub fn record_sent(&mut self, now: Duration) {
        self.last_sent_at = now;
        if self.is_quic {
            self.pinged_at.get_or_insert(now);
        }
    }

    /// Counts a bulk message that arrived over TCP. Only on a LAN does it start a transfer.
    pub fn record_tcp_message(&mut self, now: Duration, byte_count: usize) {
        if self.interval < MIN_UPLINK_INTERVAL && self.base_round_trip < MIN_OUTAGE_ROUND_TRIP {
            self.record_transfer(now, byte_count);
        }
    }

    /// Counts bulk bytes that were sent or received.
    pub fn record_transfer(&mut self, now: Duration, byte_count: usize) {
        let (min_byte_count, period) = TRANSFER_THRESHOLD;
        if now >= self.transfer_period.1 {
            self.transfer_period = (0, now + period);
        }
        self.transfer_period.0 += byte_count;
        if byte_count > 0 && self.transfer_period.0 >= min_byte_count {
            self.transferring_until = now + period;
        }
    }

    pub fn set_queue_delay(&mut self, delay: Duration) {
        self.queue_delay = delay.min(MAX_QUEUE_DELAY);
    }

    pub fn forget_transfer(&mut self) {
        self.transferring_until = Duration::ZERO;
    }

    fn is_transferring(&self) -> bool {
        self.last_heard_at < self.transferring_until
    }

    /// Whether a persistent connection has been silent at its last keepalive. It then sends no heartbeats, which would
    /// all be retransmitted in the next contact.
    pub fn is_suspended(&self) -> bool {
        self.is_persistent && self.last_keepalive_at >= self.get_end_time(Responsiveness::Overdue)
    }

    pub fn record_keepalive(&mut self, now: Duration) {
        self.last_keepalive_at = now;
        self.pinged_at.get_or_insert(now);
    }

    /// When to send a QUIC keepalive: as soon as a transfer stalls, and otherwise once an answer is late.
    pub fn get_keepalive_time(&self) -> Duration {
        if self.is_suspended() {
            // Only the site's packets find the next contact, since its address may have changed by then.
            return match self.is_to_hub {
                true => self.last_keepalive_at + KEEPALIVE_INTERVAL,
                false => Duration::MAX,
            };
        }
        let silent_since = match (self.is_quic, self.is_transferring()) {
            (false, _) => return Duration::MAX,
            (true, true) => self.last_heard_at,
            (true, false) => self.get_expected_time() + self.peak_delay,
        };
        // After an outage, the peer resumes its transfer when the first keepalive arrives.
        let is_outage = self.is_transferring() && self.last_keepalive_at >= self.get_overdue_time();
        let interval = KEEPALIVE_INTERVAL.max((self.peak_delay + self.queue_delay) / 4)
            / (1 + u32::from(is_outage));
        silent_since.max(self.last_keepalive_at) + interval
    }

    pub fn record_message(&mut self) {
        self.is_active = true;
    }

    pub fn record_urgent_message(&mut self, now: Duration) {
        self.last_urgent_message_at = now;
    }

    pub fn record_heard(&mut self, time: Duration) {
        if time > self.last_heard_at {
            if let Some(duration) = &mut self.one_way_duration {
                // A longer gap is an outage of both directions, which the acknowledgments have yet to follow.
                *duration += (time - self.last_heard_at).min(MIN_TIMEOUT / 2);
            } else if self.is_quic && self.pinged_at.is_some_and(|pinged_at| pinged_at <= time) {
                self.one_way_duration = Some(Duration::ZERO);
            }
            self.last_heard_at = time;
            self.pinged_at = self.pinged_at.filter(|pinged_at| *pinged_at > time);
        }
    }

    /// Records when the last QUIC acknowledgment arrived. It follows [`Self::record_heard`].
    pub fn record_acknowledged(&mut self, time: Duration) {
        if std::mem::replace(&mut self.last_acknowledged_at, time) < time {
            self.one_way_duration = None;
        }
    }

    pub fn record_ping(&mut self, now: Duration) {
        self.pinged_at.get_or_insert(now);
        self.last_ping_at = now;
        self.is_active = false;
    }

    /// `is_first` discards the handshake time, which includes any partition that the dial waited out.
    /// A pong far above the `base` round trip was queued or stalled, and must not slow a failover.
    pub fn record_round_trip(&mut self, round_trip: Duration, base: Duration, is_first: bool) {
        let previous = if is_first {
            Duration::ZERO
        } else {
            self.peak_delay * 7 / 8
        };
        self.base_round_trip = base;
        let limit = (2 * base + MIN_TIMEOUT).min(MAX_DELAY);
        self.peak_delay = round_trip.min(limit).max(previous);
    }

    /// Records that a timer fired `delay` late. Peers on an overloaded machine are late too.
    pub fn record_timer_delay(&mut self, delay: Duration) {
        if delay > MAX_TIMER_DELAY {
            self.peak_delay = self.peak_delay.max((2 * delay).min(MIN_TIMEOUT));
        }
    }

    /// An end that is not reading cannot answer pings, so it sends its own more often than the
    /// peer's shortest timeout.
    pub fn get_ping_time(&self, is_reading: bool) -> Duration {
        if self.is_suspended() {
            return Duration::MAX;
        }
        if !is_reading {
            return self.last_sent_at + ACTIVE_PING_DELAY;
        }
        if !self.is_quic && self.is_transferring() && self.pinged_at.is_none() {
            // A relay that fails in a transfer leaves the uplink idle until its site notices.
            return self.last_heard_at + KEEPALIVE_INTERVAL;
        }
        // On QUIC, the acknowledgment of a pong also shows the peer that this end is alive.
        let acknowledged_at = self.last_heard_at.min(self.last_sent_at + self.peak_delay);
        let heartbeat_time = self
            .last_sent_at
            .max(acknowledged_at * u32::from(self.is_quic))
            + self.interval;
        // An end that keeps sending attaches the ping to its data, which wakes the peer only once.
        let active_time = self
            .get_active_ping_time()
            .map(|time| time.max(self.last_sent_at + ACTIVE_PING_DELAY));
        heartbeat_time.min(active_time.unwrap_or(Duration::MAX))
    }

    /// From when data that is sent takes a ping with it, because the peer has been silent.
    pub fn get_active_ping_time(&self) -> Option<Duration> {
        if self.is_quic {
            // The ping only measures the round trip.
            return self.is_active.then(|| self.last_ping_at + self.interval);
        }
        (self.is_active && self.pinged_at.is_none()).then(|| self.last_heard_at + ACTIVE_PING_DELAY)
    }

    /// Whether data that is sent at `now` takes a ping with it. On a busy uplink no other ping would show that
    /// the path has become longer.
    pub fn is_ping_due(&self, now: Duration) -> bool {
        let is_tcp_uplink = !self.is_quic && self.interval >= MIN_UPLINK_INTERVAL;
        (is_tcp_uplink && self.is_active && now >= self.last_ping_at + ACTIVE_PING_DELAY)
            || self.get_active_ping_time().is_some_and(|time| time <= now)
    }

    /// When the state after `responsiveness` begins if no byte arrives until then. A link in a site or between
    /// hubs is cheap to replace, and has no such states before [`MAX_UNREPORTED_SILENCE`].
    pub fn get_end_time(&self, responsiveness: Responsiveness) -> Duration {
        let time = match responsiveness {
            Responsiveness::Silent => return self.get_failure_time(),
            _ if self.interval < MIN_UPLINK_INTERVAL => self.get_failure_time(),
            Responsiveness::Responsive => self.get_overdue_time(),
            Responsiveness::Overdue => {
                self.get_expected_time() + MIN_TIMEOUT / 2 + 2 * self.peak_delay + self.queue_delay
            }
        };
        let idle_duration = self.peer_interval.saturating_sub(MAX_HEARTBEAT_INTERVAL);
        time.min(self.last_heard_at + idle_duration + MAX_UNREPORTED_SILENCE)
    }

    pub fn get_responsiveness(&self, now: Duration) -> Responsiveness {
        let mut states = [Responsiveness::Responsive, Responsiveness::Overdue].into_iter();
        (states.find(|state| now < self.get_end_time(*state))).unwrap_or(Responsiveness::Silent)
    }

    /// When the peer has failed if no byte arrives until then.
    pub fn get_failure_time(&self) -> Duration {
        let is_relay_transfer =
            self.is_to_relay && self.interval < MIN_UPLINK_INTERVAL && self.is_transferring();
        let timeout = if is_relay_transfer {
            RELAY_TRANSFER_TIMEOUT
        } else {
            MIN_TIMEOUT
        } + 3 * self.peak_delay
            + self.queue_delay;
        if self.one_way_duration > Some(timeout) {
            return self.last_heard_at;
        }
        let has_allowance =
            self.is_quic && self.is_transferring() && self.base_round_trip >= MIN_OUTAGE_ROUND_TRIP;
        let allowance = match self.is_persistent {
            true => PERSISTENT_OUTAGE_ALLOWANCE,
            false => OUTAGE_ALLOWANCE * u32::from(has_allowance),
        };
        self.get_expected_time() + timeout.max(allowance)
    }

    /// When the peer's silence is long enough to prepare for its failure.
    fn get_overdue_time(&self) -> Duration {
        // One lost packet does not explain silence during a transfer, or after a message that has parity.
        let awaits_acknowledgment =
            self.is_quic && self.last_urgent_message_at > self.last_heard_at;
        let margin = if self.is_transferring() || awaits_acknowledgment {
            KEEPALIVE_INTERVAL
        } else {
            MIN_TIMEOUT / 2
        };
        let sent_at = self.unacknowledged_since.filter(|_| self.is_transferring());
        let expected_time = self
            .get_expected_time()
            .min(sent_at.unwrap_or(Duration::MAX));
        (expected_time + self.peak_delay).max(self.last_heard_at + self.peak_delay / 2)
            + margin
            + self.queue_delay
    }

    fn get_expected_time(&self) -> Duration {
        let heartbeat_time = self.last_heard_at + self.peer_interval;
        heartbeat_time.min(self.pinged_at.unwrap_or(Duration::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_link_with_a_long_timeout_is_reported_as_silent_within_eight_seconds() {
        // A transfer between hubs over a satellite, and an uplink with a slow handshake.
        for (interval, handshake_time) in [(SECOND, SECOND), (3 * SECOND, 6 * SECOND)] {
            let mut liveness = Liveness::new(interval, handshake_time);
            liveness.is_quic = true;
            liveness.record_transfer(SECOND, TRANSFER_THRESHOLD.0);
            liveness.record_heard(SECOND);
            let states = [2, 9].map(|seconds| liveness.get_responsiveness(seconds * SECOND));
            assert_eq!(states, [Responsiveness::Responsive, Responsiveness::Silent]);
            assert!(liveness.get_end_time(Responsiveness::Silent) > OUTAGE_ALLOWANCE);
        }
    }

    #[test]
    fn timeout_grows_with_the_round_trip() {
        let mut liveness = Liveness::new(SECOND, 40 * SECOND);
        liveness.record_round_trip(Duration::ZERO, Duration::ZERO, true);
        liveness.record_ping(SECOND);
        assert_eq!(liveness.get_failure_time(), 3 * SECOND);
        liveness.record_round_trip(10 * SECOND, 10 * SECOND, false);
        assert_eq!(liveness.get_failure_time(), 33 * SECOND);
    }

    #[test]
    fn stalled_pong_extends_the_timeout_only_up_to_a_limit() {
        let mut liveness = Liveness::new(SECOND, Duration::ZERO);
        liveness.record_round_trip(30 * SECOND, SECOND / 2, false);
        liveness.record_ping(SECOND);
        assert_eq!(liveness.get_overdue_time(), 5 * SECOND);
        assert_eq!(liveness.get_failure_time(), 12 * SECOND);
    }

    #[test]
    fn sender_attaches_its_ping_to_data_or_sends_it_after_a_pause() {
        let mut liveness = Liveness::new(3 * SECOND, Duration::ZERO);
        liveness.record_message();
        liveness.record_sent(SECOND / 2);
        assert_eq!(liveness.get_active_ping_time(), Some(ACTIVE_PING_DELAY));
        assert_eq!(liveness.get_ping_time(true), SECOND / 2 + ACTIVE_PING_DELAY);
        liveness.record_ping(SECOND);
        assert_eq!(liveness.get_active_ping_time(), None);
    }

    #[test]
    fn transfer_raises_the_timeout_to_the_allowance_and_adds_nothing_to_it() {
        let mut liveness = Liveness::new(SECOND, Duration::ZERO);
        liveness.is_quic = true;
        liveness.record_round_trip(3 * SECOND, SECOND / 2, true);
        liveness.record_transfer(Duration::ZERO, TRANSFER_THRESHOLD.0);
        liveness.record_ping(SECOND);
        assert_eq!(liveness.get_failure_time(), SECOND + OUTAGE_ALLOWANCE);
    }

    #[test]
    fn lan_peer_is_pinged_sooner_in_a_transfer_and_only_a_relay_has_a_shorter_timeout() {
        let mut liveness = Liveness::new(SECOND, Duration::ZERO);
        liveness.record_tcp_message(Duration::ZERO, TRANSFER_THRESHOLD.0);
        assert_eq!(liveness.get_ping_time(true), KEEPALIVE_INTERVAL);
        liveness.record_ping(KEEPALIVE_INTERVAL);
        assert_eq!(
            liveness.get_failure_time(),
            KEEPALIVE_INTERVAL + MIN_TIMEOUT
        );
        liveness.is_to_relay = true;
        assert_eq!(liveness.get_failure_time(), KEEPALIVE_INTERVAL + SECOND);
    }

    #[test]
    fn any_byte_answers_a_ping() {
        let mut liveness = Liveness::new(SECOND, Duration::ZERO);
        liveness.record_ping(SECOND);
        liveness.record_heard(2 * SECOND);
        assert_eq!(liveness.get_failure_time(), 8 * SECOND);
    }

    #[test]
    fn late_timer_extends_the_timeout() {
        let mut liveness = Liveness::new(SECOND, Duration::ZERO);
        liveness.record_ping(SECOND);
        liveness.record_timer_delay(SECOND / 2);
        assert_eq!(liveness.get_failure_time(), 6 * SECOND);
    }
}
