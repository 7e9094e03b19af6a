//! The task that runs one connection: framing, priorities, flow control and failure detection.

mod error;
mod frame;
pub(crate) mod inbox;
mod liveness;
pub(crate) mod load;
mod outbox;
mod path_hint;
mod read;
mod send_budget;
mod subflows;
#[cfg(test)]
mod tests;
mod window;
mod write;

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::PublicKey;
use kumo_sync::{
    replication::MAX_SLOW_RATE,
    topology::{LinkId, Responsiveness},
};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep_until},
};

pub(crate) use error::LinkError;
pub(crate) use frame::Channel;
pub(crate) use path_hint::SharedPathHint;

use crate::{
    Permit,
    carrier::{Carrier, Established, MIN_LONG_ROUND_TRIP},
    multipath::{
        SubflowId,
        message::{Packet, SubflowKey},
        planner::Load,
    },
    quic::{BULK_STREAM, CONTROL_STREAM, QuicStreams},
    resume::{PartialMessage, SharedPartialMessages},
    socket::MAX_LOCAL_ROUND_TRIP,
    task::Reporter,
    tls::Protocol,
};
use frame::Frame;
use liveness::{Liveness, MIN_UPLINK_INTERVAL, MeteredRole};
use load::{LoadMeter, SENT};
use outbox::Outbox;
use path_hint::PathMeter;
use read::Reader;
pub use send_budget::SendBudget;
use subflows::{SEGMENT_READER, Subflows};
pub use window::Window;
use write::Writer;

/// One event that postpones the deadline by more than this replaces the timer, which saves a quiet link a
/// wake-up. A busy link keeps its early timers, which measure the scheduling delay.
const MIN_TIMER_POSTPONEMENT: Duration = Duration::from_millis(250);

/// The change of the round trip from which the engine is told.
const MIN_REPORTED_CHANGE_MICROS: u64 = 2_000;

/// The settings of a connection that depend on who its peer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Settings {
    pub heartbeat_interval: Duration,
    pub is_mesh: bool,
    pub is_to_other_site: bool,
    /// Whether this end asks for the long heartbeat interval of a link that has a budget.
    pub is_metered: bool,
    /// Whether this end is a confirmer.
    pub is_on_hub: bool,
    /// Whether this end dialed a confirmer and is none itself.
    pub is_to_hub: bool,
    /// Whether the peer is the upstream peer and no confirmer, whichever end dialed.
    pub is_to_relay: bool,
    /// Whether this is an uplink that is thin or has short contacts. Over QUIC, it then outlasts long outages.
    pub is_persistent: bool,
    /// Whether the connection reports its [`Report::Loads`].
    pub reports_load: bool,
    /// Whether large messages count against the memory budget for unknown keys.
    pub is_unknown_key: bool,
}

/// A request to a connection. Dropping the sender ends the connection at once.
#[derive(Debug)]
pub(crate) enum Command {
    Send(Channel, Bytes),
    Offer(PartialMessage),
    Configure(Settings),
    /// Another device of the peer's site has connected, so silence of the peer is no outage of their uplink.
    EndOutageAllowance,
    /// Measures [`Report::OneWayDelays`].
    Ping,
    AddSubflow(SubflowId),
    RemoveSubflow(SubflowId),
    /// A sealed packet that has arrived on a further subflow.
    SubflowPacket(SubflowId, Bytes),
    /// Ends the connection after its queued control messages.
    Close,
}

/// What a connection tells the engine.
pub(crate) enum Report {
    Message {
        channel: Channel,
        bytes: Bytes,
        permit: Permit,
    },
    /// The round trip has changed.
    Measured,
    /// See [`Event::RateMeasured`](crate::Event::RateMeasured).
    RateMeasured(u64),
    /// See [`Event::BulkProgress`](crate::Event::BulkProgress).
    BulkProgress,
    BulkDrained {
        byte_count: usize,
    },
    /// The round trip of a TCP link is long, or has become so.
    PathLengthened,
    Responsiveness(Responsiveness),
    /// The duration of a tick, and what was sent and received in it.
    Loads(Duration, Box<[Load; 2]>),
    /// A sealed packet to send on a further subflow.
    SubflowPacket {
        id: SubflowId,
        is_acknowledgment: bool,
        bytes: Bytes,
    },
    SubflowFailed(SubflowId),
    /// Whether one packet takes a noticeable time on this connection. It is reported when that changes.
    Thinness(bool),
    /// See [`HubMeter::record_delays`](crate::hub_meter::HubMeter::record_delays).
    OneWayDelays([Option<f64>; 2]),
    /// The last report.
    Closed {
        peer: PublicKey,
        error: Option<LinkError>,
        partial_message: Option<PartialMessage>,
    },
}

/// What all connections of a transport share.
#[derive(Clone)]
pub(crate) struct Resources {
    pub report: Reporter<(LinkId, Report)>,
    pub partial_messages: SharedPartialMessages,
    pub path_hint: SharedPathHint,
    /// The budget of a hub, and the start of its clock.
    pub send_budget: (SendBudget, Instant),
    pub unknown_key_budget: Arc<Semaphore>,
}

pub(crate) struct Connection {
    link: LinkId,
    peer: PublicKey,
    carrier: Carrier,
    resources: Resources,
    started_at: Instant,
    round_trip_micros: Arc<AtomicU64>,
    outbox: Outbox,
    window: Window,
    liveness: Liveness,
    subflows: Subflows,
    load: LoadMeter,
    /// By stream index. TCP uses only the first of each. The last reader is that of segments.
    readers: [Reader; 3],
    writers: [Writer; 2],
    /// The end of the last status or control message on the control stream, until a barrier announces it.
    unsent_barrier: Option<u64>,
    is_ping_needed: bool,
    owed_pong_count: u32,
    last_ping_arrival: Duration,
    last_timer_at: Duration,
    /// Frames without a message that wait to be sent.
    signals: Vec<Frame>,
    /// Present on a link to a hub.
    path_meter: Option<PathMeter>,
    /// What the engine was last told.
    responsiveness: Responsiveness,
    reported_rate: u64,
    is_thin: bool,
    /// On a hub, whether a member's bulk message has taken over a second to arrive.
    has_slow_upload: bool,
    /// Whether the engine has yet to be told that this TCP path is long.
    may_upgrade: bool,
    settings: Settings,
}

impl Connection {
    pub fn new(
        link: LinkId,
        session: Established,
        settings: Settings,
        resources: Resources,
        round_trip_micros: Arc<AtomicU64>,
    ) -> Self {
        let handshake_time = session.handshake_time;
        round_trip_micros.store(handshake_time.as_micros() as u64, Ordering::Relaxed);
        let is_quic = session.carrier.as_quic().is_some();
        let hint = resources.path_hint.load(Instant::now());
        let hint = hint.filter(|_| settings.is_to_hub && !is_quic);
        let mut connection = Self {
            link,
            peer: session.peer,
            carrier: session.carrier,
            started_at: Instant::now(),
            round_trip_micros,
            outbox: Outbox::default(),
            subflows: Subflows::default(),
            load: LoadMeter::default(),
            readers: [(); 3].map(|()| Reader::new(resources.partial_messages.clone())),
            resources,
            window: Window::default(),
            liveness: Liveness::new(settings.heartbeat_interval, handshake_time),
            writers: Default::default(),
            unsent_barrier: None,
            is_ping_needed: true,
            owed_pong_count: 0,
            last_ping_arrival: Duration::ZERO,
            last_timer_at: Duration::ZERO,
            signals: Vec::from_iter(hint.map(Frame::PathHint)),
            path_meter: settings.is_to_hub.then(PathMeter::default),
            responsiveness: Responsiveness::Responsive,
            reported_rate: 0,
            is_thin: false,
            has_slow_upload: false,
            may_upgrade: true,
            settings,
        };
        connection.liveness.is_quic = is_quic;
        connection.outbox.has_packets = session.protocol == Protocol::Subflow;
        connection.configure(settings);
        connection
    }

    pub fn set_subflow_key(&mut self, key: Option<SubflowKey>) {
        self.subflows.key = key;
    }

    /// Runs until the connection ends, and then reports [`Report::Closed`].
    pub async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let error = self.exchange_frames(&mut commands).await.err();
        let inbox = &mut self.readers[self.get_bulk_reader_index()].inbox;
        if self.settings.is_to_hub {
            inbox.store_partial_message();
        }
        let partial_message = inbox.take_partial_message();
        if let Some(meter) = &self.path_meter {
            self.resources.path_hint.store(Instant::now(), meter.hint);
        }
        self.report(Report::Closed {
            peer: self.peer,
            error,
            partial_message,
        });
    }

    async fn exchange_frames(
        &mut self,
        commands: &mut mpsc::UnboundedReceiver<Command>,
    ) -> Result<(), LinkError> {
        let mut timer = pin!(sleep_until(self.started_at + self.liveness.interval));
        let mut deadline = timer.deadline();
        loop {
            let previous_deadline = std::mem::replace(&mut deadline, self.get_deadline());
            if deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            } else if deadline > previous_deadline + MIN_TIMER_POSTPONEMENT && !timer.is_elapsed() {
                // After `reset`, tokio would still wake this thread at the earlier time.
                timer.set(sleep_until(deadline));
            }
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    Some(Command::Send(channel, message)) => self.queue_message(channel, message)?,
                    Some(Command::Ping) => self.is_ping_needed = true,
                    Some(Command::AddSubflow(id)) => self.add_subflow(id)?,
                    Some(Command::RemoveSubflow(id)) => self.remove_subflow(id),
                    Some(Command::SubflowPacket(id, bytes)) => self.handle_sealed_packet(id, &bytes),
                    Some(Command::Offer(message)) => self.offer_message(message),
                    Some(Command::Configure(settings)) => self.configure(settings),
                    Some(Command::EndOutageAllowance) => {
                        self.has_slow_upload = false;
                        self.update_persistence();
                        self.liveness.forget_transfer();
                    }
                    Some(Command::Close) => return self.close_gracefully().await,
                    None => return Ok(()),
                },
                Some(share) = self.readers[CONTROL_STREAM].wait_for_share() => {
                    self.liveness.record_heard(self.started_at.elapsed());
                    self.deliver_blocked_message(CONTROL_STREAM, share);
                }
                Some(share) = self.readers[BULK_STREAM].wait_for_share() => {
                    self.deliver_blocked_message(BULK_STREAM, share);
                }
                Some(share) = self.readers[SEGMENT_READER].wait_for_share() => {
                    self.deliver_blocked_message(SEGMENT_READER, share);
                }
                result = poll_fn(|context| self.poll_io(context)) => result?,
                () = &mut timer => {
                    self.handle_timer(timer.deadline())?;
                    timer.as_mut().reset(self.get_deadline());
                }
            }
        }
    }

    fn queue_message(&mut self, channel: Channel, message: Bytes) -> Result<(), LinkError> {
        self.subflows.control_counts[SENT] += u64::from(channel.precedes_bulk());
        match channel {
            Channel::Bulk => self.get_bulk_outbox().push(channel, message),
            _ => self.outbox.push(channel, message),
        }
    }

    fn configure(&mut self, settings: Settings) {
        self.load.is_enabled = settings.reports_load;
        self.settings = settings;
        self.update_heartbeat();
        self.liveness.is_to_relay = settings.is_to_relay;
        self.liveness.is_to_hub = settings.is_to_hub;
        self.update_persistence();
        self.window.is_mesh = settings.is_mesh;
        self.window.is_uplink = settings.heartbeat_interval >= MIN_UPLINK_INTERVAL;
        if settings.is_on_hub && !self.liveness.is_quic {
            let (budget, clock_start) = &self.resources.send_budget;
            (self.window).join_budget(budget, self.started_at - *clock_start);
        }
        let budget = &self.resources.unknown_key_budget;
        for reader in &mut self.readers {
            reader.inbox.unknown_key_budget = settings.is_unknown_key.then(|| budget.clone());
        }
        if let Carrier::Quic(streams) = &mut self.carrier {
            streams.set_receive_window(settings.is_unknown_key);
        }
    }

    /// A hub also waits for the rest of a slow upload, since the relay's first contact may end before it has announced anything.
    fn update_persistence(&mut self) {
        let inbox = &self.readers[self.get_bulk_reader_index()].inbox;
        let awaits_upload = self.has_slow_upload && inbox.get_partial_length().is_some();
        self.liveness.is_persistent =
            self.liveness.is_quic && (self.settings.is_persistent || awaits_upload);
    }

    fn update_heartbeat(&mut self) {
        let Settings {
            heartbeat_interval,
            is_metered,
            is_to_hub,
            is_mesh,
            is_unknown_key,
            ..
        } = self.settings;
        let role = match is_metered {
            true => MeteredRole::Requester,
            false if is_to_hub || is_mesh || is_unknown_key => MeteredRole::None,
            false => MeteredRole::Acceptor,
        };
        self.is_ping_needed |= self.liveness.set_interval(heartbeat_interval, role);
    }

    fn offer_message(&mut self, message: PartialMessage) {
        let inbox = &mut self.readers[self.get_bulk_reader_index()].inbox;
        self.signals
            .extend(inbox.pin_offer(message).map(Frame::Offer));
    }

    fn report(&self, report: Report) {
        (self.resources.report)((self.link, report));
    }

    /// Whether the peer's packets are noticed. On QUIC they are, even while no stream is read.
    fn is_listening(&self) -> bool {
        self.liveness.is_quic || !self.readers[CONTROL_STREAM].is_blocked()
    }

    fn get_ping_time(&self) -> Duration {
        self.liveness.get_ping_time(self.is_listening())
    }

    fn get_deadline(&self) -> Instant {
        let silence_time = self.liveness.get_end_time(self.responsiveness);
        let time = match self.is_ping_needed {
            true => silence_time,
            false => silence_time.min(self.get_ping_time()),
        };
        // A reservation that is due waits for the socket, which wakes this task.
        let send_time = (self.window.get_send_time()).filter(|time| *time > self.last_timer_at);
        let time = time
            .min(self.load.get_deadline())
            .min(send_time.unwrap_or(Duration::MAX));
        self.started_at + time.min(self.liveness.get_keepalive_time())
    }

    fn update_queue_delay(&mut self) {
        let delay = match self.carrier.as_quic() {
            Some(streams) => streams.get_thin_path_delay(),
            None => self.window.get_thin_path_delay(),
        };
        self.liveness.set_queue_delay(delay.unwrap_or_default());
        if std::mem::replace(&mut self.is_thin, delay.is_some()) != self.is_thin {
            self.report(Report::Thinness(self.is_thin));
        }
    }

    fn update_last_heard(&mut self, now: Duration) {
        self.update_queue_delay();
        self.update_persistence();
        let last_read_at = self.carrier.get_last_heard_time();
        let sent_at = self
            .carrier
            .as_quic()
            .and_then(QuicStreams::get_unacknowledged_time);
        self.liveness.unacknowledged_since = sent_at.map(|time| time - self.started_at);
        // While this end does not read, silence says nothing about the peer.
        self.liveness.record_heard(match self.is_listening() {
            false => now,
            true => last_read_at.saturating_duration_since(self.started_at),
        });
        if let Some(streams) = self.carrier.as_quic() {
            self.liveness
                .record_acknowledged(streams.get_last_acknowledged_time() - self.started_at);
        }
    }

    fn handle_timer(&mut self, deadline: Instant) -> Result<(), LinkError> {
        let now = self.started_at.elapsed();
        self.last_timer_at = now;
        self.update_last_heard(now);
        self.liveness.record_timer_delay(deadline.elapsed());
        if now >= self.liveness.get_failure_time() {
            return Err(LinkError::Timeout);
        }
        if self
            .carrier
            .as_quic()
            .is_some_and(QuicStreams::has_black_hole)
        {
            return Err(LinkError::BlackHole);
        }
        self.is_ping_needed |= now >= self.get_ping_time();
        if let Some(streams) = self.carrier.as_quic()
            && now >= self.liveness.get_keepalive_time()
        {
            streams.send_keepalive();
            self.liveness.record_keepalive(now);
        }
        if let Some(streams) = self
            .carrier
            .as_quic()
            .filter(|_| self.liveness.is_suspended())
        {
            streams.suspend_probes();
        }
        self.update_responsiveness(now);
        self.finish_load_tick(now);
        Ok(())
    }

    fn update_responsiveness(&mut self, now: Duration) {
        let responsiveness = self.liveness.get_responsiveness(now);
        if std::mem::replace(&mut self.responsiveness, responsiveness) != responsiveness {
            self.report(Report::Responsiveness(responsiveness));
        }
    }

    /// Writes and reads what is possible. Ready if either made progress.
    fn poll_io(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        let (mut has_progress, send_time) = (false, self.window.get_send_time());
        if self.subflows.sender.is_some() || self.subflows.is_receiving {
            let now = self.started_at.elapsed();
            self.send_segments(now)?;
            self.parse_segments(now)?;
        }
        for stream_index in 0..=self.carrier.get_bulk_index() {
            has_progress |= self.poll_read(context, stream_index)?.is_ready();
            has_progress |= self.poll_write(context, stream_index)?.is_ready();
        }
        if let Some(rate) = self.get_measured_rate()
            && rate.abs_diff(self.reported_rate) > self.reported_rate / 8
        {
            self.reported_rate = rate;
            self.report(Report::RateMeasured(rate));
        }
        // A new deadline needs a new timer.
        match has_progress || self.window.get_send_time() != send_time || self.start_load_tick() {
            true => Poll::Ready(Ok(())),
            false => Poll::Pending,
        }
    }

    /// TCP's lower bound is of use only once it has shown a fast path.
    fn get_measured_rate(&self) -> Option<u64> {
        let further_rate =
            (self.subflows.sender.as_ref()).map_or(0, |(sender, _)| sender.sum_further_rates());
        let rate = match self.carrier.as_quic() {
            Some(streams) => streams.get_measured_rate(),
            None => (self.window.get_uplink_rate())
                .filter(|rate| *rate >= MAX_SLOW_RATE || self.reported_rate > 0),
        };
        Some(rate? + further_rate)
    }

    fn adapt_tcp_link(&mut self, round_trip: Duration, is_first_measurement: bool) {
        let Carrier::Tcp(session) = &self.carrier else {
            return;
        };
        let socket = session.socket();
        let Settings {
            is_to_hub,
            is_to_other_site,
            ..
        } = self.settings;
        socket.set_uplink(is_to_other_site && (is_to_hub || round_trip >= MAX_LOCAL_ROUND_TRIP));
        // Behind a nearby proxy, TCP is about as fast as QUIC, and a change would pause the link for two round trips.
        let is_long = |tcp_round_trip| tcp_round_trip >= MIN_LONG_ROUND_TRIP / 2;
        let has_lengthened = self.may_upgrade
            && round_trip >= MIN_LONG_ROUND_TRIP
            && socket.query_round_trip().is_none_or(is_long);
        if is_first_measurement || has_lengthened {
            socket.cap_retransmission_timeout(round_trip);
        }
        if has_lengthened {
            self.may_upgrade = false;
            self.report(Report::PathLengthened);
        }
    }

    fn handle_signal(&mut self, frame: Frame) -> Result<(), LinkError> {
        match frame {
            Frame::Ping { interval_ms } => {
                let interval = Duration::from_millis(interval_ms.into());
                self.liveness.record_peer_interval(interval);
                self.update_heartbeat();
                self.owed_pong_count = self.owed_pong_count.saturating_add(1);
                self.last_ping_arrival = self.started_at.elapsed();
            }
            Frame::Pong {
                ping_count,
                arrival_ms,
            } => {
                let is_first = self.window.base_round_trip().is_none();
                let now = self.started_at.elapsed();
                let round_trip = self.window.record_pong(
                    now,
                    ping_count as usize,
                    Duration::from_millis(arrival_ms),
                );
                let round_trip = round_trip.ok_or(LinkError::Protocol("a pong has no ping"))?;
                self.report_one_way_delays(now, round_trip, Duration::from_millis(arrival_ms));
                let base = self.window.base_round_trip().unwrap_or(round_trip);
                let quic_base = self.carrier.as_quic().and_then(QuicStreams::get_round_trip);
                let base = quic_base.map_or(base, |quic_base| quic_base.min(base));
                // A pong may have waited out an outage, which the round trips of packets exclude.
                let limit = self
                    .carrier
                    .as_quic()
                    .and_then(QuicStreams::get_packet_round_trip);
                let round_trip = limit.map_or(round_trip, |limit| round_trip.min(limit * 5 / 4));
                self.liveness.record_round_trip(round_trip, base, is_first);
                self.adapt_tcp_link(base, is_first);
                let micros = base.as_micros() as u64;
                let previous_micros = self.round_trip_micros.swap(micros, Ordering::Relaxed);
                if micros.abs_diff(previous_micros) > MIN_REPORTED_CHANGE_MICROS {
                    self.report(Report::Measured);
                }
            }
            Frame::Offer(prefix) => self.get_bulk_outbox().add_offer(prefix),
            Frame::Acknowledgment(acknowledgment) => {
                self.handle_packet(SubflowId::PRIMARY, Packet::Acknowledgment(acknowledgment))?;
            }
            Frame::PathHint(hint) => self.window.hint = hint,
            Frame::Barrier { .. } => {
                return Err(LinkError::Protocol("a barrier is not on the bulk stream"));
            }
            Frame::Start { .. } | Frame::Continue { .. } | Frame::Segmented => {}
        }
        Ok(())
    }
}
