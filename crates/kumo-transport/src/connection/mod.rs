//! The task that runs one connection: framing, priorities, flow control and failure detection.

mod frame;
pub(crate) mod inbox;
mod liveness;
mod outbox;
mod path_hint;
#[cfg(test)]
mod tests;
mod window;

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::DecodeError;
use kumo_sync::topology::LinkId;
use tokio::{
    io::{AsyncBufRead, AsyncWrite, AsyncWriteExt},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, sleep_until, timeout},
};

pub(crate) use frame::Channel;
pub(crate) use path_hint::SharedPathHint;

use crate::{
    Permit,
    engine::Input,
    resume::{PartialMessage, SharedPartialMessages},
    tls::Session,
};
use frame::Frame;
use inbox::{Inbox, Item, Message};
use liveness::{Liveness, MAX_HEARTBEAT_INTERVAL};
use outbox::{MAX_QUEUED_BYTES, Outbox};
use path_hint::PathMeter;
use window::Window;

/// The bytes of one link that may be reported and not yet processed.
const RECEIVE_BUDGET_BYTES: usize = 4 << 20;
/// The same for an inbound unknown key, besides its share of the budget for large messages.
const UNKNOWN_KEY_RECEIVE_BUDGET_BYTES: usize = 512 << 10;
/// The share of that budget that a message takes besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 512;
/// How long a closing link may take to deliver its queued control messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The change of the round trip from which the engine is told.
const MIN_REPORTED_CHANGE_MICROS: u64 = 2_000;
/// The most pings that a peer may leave unanswered.
const MAX_UNANSWERED_PINGS: usize = 1 << 17;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("the peer was silent for too long")]
    Timeout,
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("protocol violation: {0}")]
    Protocol(&'static str),
    #[error("a message of {1} bytes is above the limit of channel {0:?}")]
    MessageTooLarge(Channel, usize),
    #[error("more than {MAX_QUEUED_BYTES} bytes are queued on channel {0:?}")]
    QueueFull(Channel),
    #[error("a message of {0} bytes exceeds the memory budget for unknown keys")]
    UnknownKeyBudget(usize),
}

impl LinkError {
    fn check_message_length(channel: Channel, length: usize) -> Result<(), Self> {
        match length > channel.max_message_bytes() {
            true => Err(Self::MessageTooLarge(channel, length)),
            false => Ok(()),
        }
    }
}

/// The settings of a connection that depend on who its peer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Settings {
    pub heartbeat_interval: Duration,
    pub is_mesh: bool,
    /// Whether this end dialed a confirmer and is none itself.
    pub is_to_hub: bool,
    /// Whether large messages count against the memory budget for unknown keys.
    pub is_unknown_key: bool,
}

/// A request to a connection. Dropping the sender ends the connection at once.
#[derive(Debug)]
pub(crate) enum Command {
    Send(Channel, Bytes),
    Offer(PartialMessage),
    Configure(Settings),
    /// Ends the connection after its queued control messages.
    Close,
}

/// What all connections of a transport share.
#[derive(Clone)]
pub(crate) struct Resources {
    pub inputs: mpsc::UnboundedSender<Input>,
    pub partial_messages: SharedPartialMessages,
    pub path_hint: SharedPathHint,
    pub unknown_key_budget: Arc<Semaphore>,
}

pub(crate) struct Connection {
    link: LinkId,
    session: Session,
    resources: Resources,
    started_at: Instant,
    round_trip_micros: Arc<AtomicU64>,
    outbox: Outbox,
    inbox: Inbox,
    window: Window,
    liveness: Liveness,
    receive_budget: Arc<Semaphore>,
    /// A message that waits for its share of `receive_budget`. Nothing is read meanwhile.
    blocked_message: Option<Message>,
    output: Vec<u8>,
    written_count: usize,
    is_ping_needed: bool,
    owed_pong_count: u32,
    last_ping_arrival: Duration,
    /// Frames without a message that wait to be sent.
    signals: Vec<Frame>,
    /// Present on a link to a hub.
    path_meter: Option<PathMeter>,
    /// Whether the engine was told that this link's hub is overdue.
    is_overdue: bool,
}

impl Connection {
    pub fn new(
        link: LinkId,
        session: Session,
        settings: Settings,
        resources: Resources,
        round_trip_micros: Arc<AtomicU64>,
    ) -> Self {
        let handshake_time = session.socket().opened_at.elapsed();
        round_trip_micros.store(handshake_time.as_micros() as u64, Ordering::Relaxed);
        let hint = resources.path_hint.load(Instant::now());
        let hint = hint.filter(|_| settings.is_to_hub);
        let mut connection = Self {
            link,
            session,
            started_at: Instant::now(),
            round_trip_micros,
            outbox: Outbox::default(),
            inbox: Inbox::new(resources.partial_messages.clone()),
            resources,
            window: Window::default(),
            liveness: Liveness::new(settings.heartbeat_interval, handshake_time),
            receive_budget: Arc::new(Semaphore::new(RECEIVE_BUDGET_BYTES)),
            blocked_message: None,
            output: Vec::new(),
            written_count: 0,
            is_ping_needed: true,
            owed_pong_count: 0,
            last_ping_arrival: Duration::ZERO,
            signals: Vec::from_iter(hint.map(Frame::PathHint)),
            path_meter: settings.is_to_hub.then(PathMeter::default),
            is_overdue: false,
        };
        connection.configure(settings);
        connection
    }

    /// Runs until the connection ends, and then reports [`Input::Closed`].
    pub async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let error = self.exchange_frames(&mut commands).await.err();
        let partial_message = self.inbox.take_partial_message();
        if let Some(meter) = &self.path_meter {
            self.resources.path_hint.store(Instant::now(), meter.hint);
        }
        self.report(Input::Closed {
            link: self.link,
            peer: self.session.peer,
            error,
            partial_message,
        });
    }

    async fn exchange_frames(
        &mut self,
        commands: &mut mpsc::UnboundedReceiver<Command>,
    ) -> Result<(), LinkError> {
        let mut timer = pin!(sleep_until(self.started_at + self.liveness.interval));
        loop {
            let deadline = self.get_deadline();
            if deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            let share = self
                .blocked_message
                .as_ref()
                .map(|message| self.compute_share(message));
            let budget = self.receive_budget.clone();
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    Some(Command::Send(channel, message)) => self.outbox.push(channel, message)?,
                    Some(Command::Offer(message)) => self.signals.extend(self.inbox.pin_offer(message).map(Frame::Offer)),
                    Some(Command::Configure(settings)) => self.configure(settings),
                    Some(Command::Close) => return self.close_gracefully().await,
                    None => return Ok(()),
                },
                Ok(share) = budget.acquire_many_owned(share.unwrap_or(0)), if share.is_some() => {
                    self.liveness.record_heard(self.started_at.elapsed());
                    self.deliver_blocked_message(share);
                }
                result = poll_fn(|context| self.poll_io(context)) => result?,
                () = &mut timer => {
                    self.handle_timer(timer.deadline())?;
                    timer.as_mut().reset(self.get_deadline());
                }
            }
        }
    }

    fn configure(&mut self, settings: Settings) {
        self.is_ping_needed |= settings.heartbeat_interval != self.liveness.interval;
        self.liveness.interval = settings.heartbeat_interval;
        self.window.is_mesh = settings.is_mesh;
        let budget = &self.resources.unknown_key_budget;
        self.inbox.unknown_key_budget = settings.is_unknown_key.then(|| budget.clone());
    }

    fn report(&self, input: Input) {
        // The engine is gone only during shutdown.
        self.resources.inputs.send(input).ok();
    }

    fn get_ping_time(&self) -> Duration {
        self.liveness.get_ping_time(self.blocked_message.is_none())
    }

    fn get_deadline(&self) -> Instant {
        let silence_time = match self.path_meter.is_some() && !self.is_overdue {
            true => self.liveness.get_overdue_time(),
            false => self.liveness.get_failure_time(),
        };
        let time = match self.is_ping_needed {
            true => silence_time,
            false => silence_time.min(self.get_ping_time()),
        };
        self.started_at + time
    }

    fn update_last_heard(&mut self, now: Duration) {
        let last_read_at = self.session.socket().last_read_at;
        // While this end does not read, silence says nothing about the peer.
        self.liveness.record_heard(match self.blocked_message {
            Some(_) => now,
            None => last_read_at.saturating_duration_since(self.started_at),
        });
    }

    fn handle_timer(&mut self, deadline: Instant) -> Result<(), LinkError> {
        let now = self.started_at.elapsed();
        self.update_last_heard(now);
        self.liveness.record_timer_delay(deadline.elapsed());
        if now >= self.liveness.get_failure_time() {
            return Err(LinkError::Timeout);
        }
        self.is_ping_needed |= now >= self.get_ping_time();
        self.update_overdue(now);
        Ok(())
    }

    fn update_overdue(&mut self, now: Duration) {
        let is_overdue = self.path_meter.is_some() && now >= self.liveness.get_overdue_time();
        if std::mem::replace(&mut self.is_overdue, is_overdue) != is_overdue {
            let link = self.link;
            self.report(Input::Overdue { link, is_overdue });
        }
    }

    /// Writes and reads what is possible. Ready if either made progress.
    fn poll_io(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        let read = self.poll_read(context)?;
        let written = self.poll_write(context)?;
        match read.is_ready() || written.is_ready() {
            true => Poll::Ready(Ok(())),
            false => Poll::Pending,
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        if self.blocked_message.is_some() {
            return Poll::Pending;
        }
        let stream = Pin::new(&mut *self.session.stream);
        let mut input = match ready!(stream.poll_fill_buf(context)) {
            Ok([]) => return Poll::Ready(Err(LinkError::Closed)),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                return Poll::Ready(Err(LinkError::Closed));
            }
            result => result?,
        };
        let available_count = input.len();
        let item = self.inbox.parse(&mut input)?;
        let consumed_count = available_count - input.len();
        Pin::new(&mut *self.session.stream).consume(consumed_count);
        match item {
            Some(Item::Signal(frame)) => self.handle_signal(frame)?,
            Some(Item::Message(message)) => {
                self.liveness.record_message();
                let budget = self.receive_budget.clone();
                let share = budget.try_acquire_many_owned(self.compute_share(&message));
                self.blocked_message = Some(message);
                if let Ok(share) = share {
                    self.deliver_blocked_message(share);
                }
            }
            None => {}
        }
        let now = self.started_at.elapsed();
        if let (Some(meter), Some(round_trip)) =
            (&mut self.path_meter, self.window.base_round_trip())
        {
            meter.record_received(now, round_trip, consumed_count);
        }
        self.update_last_heard(now);
        self.update_overdue(now);
        Poll::Ready(Ok(()))
    }

    fn compute_share(&self, message: &Message) -> u32 {
        let weight = match self.inbox.unknown_key_budget {
            Some(_) => RECEIVE_BUDGET_BYTES / UNKNOWN_KEY_RECEIVE_BUDGET_BYTES,
            None => 1,
        };
        (weight * (message.bytes.len() + MESSAGE_OVERHEAD_BYTES)).min(RECEIVE_BUDGET_BYTES) as u32
    }

    fn deliver_blocked_message(&mut self, share: OwnedSemaphorePermit) {
        if let Some(message) = self.blocked_message.take() {
            self.report(Input::Message {
                link: self.link,
                channel: message.channel,
                bytes: message.bytes,
                permit: Permit {
                    _link_share: share,
                    _unknown_key_share: message.unknown_key_share,
                },
            });
        }
    }

    fn handle_signal(&mut self, frame: Frame) -> Result<(), LinkError> {
        match frame {
            Frame::Ping { interval_ms } => {
                let interval = Duration::from_millis(interval_ms.into());
                self.liveness.peer_interval = interval.min(MAX_HEARTBEAT_INTERVAL);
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
                let base = self.window.base_round_trip().unwrap_or(round_trip);
                self.liveness.record_round_trip(round_trip, base, is_first);
                let micros = base.as_micros() as u64;
                let previous_micros = self.round_trip_micros.swap(micros, Ordering::Relaxed);
                if micros.abs_diff(previous_micros) > MIN_REPORTED_CHANGE_MICROS {
                    self.report(Input::Measured(self.link));
                }
            }
            Frame::Offer(prefix) => self.outbox.add_offer(prefix),
            Frame::PathHint(hint) => self.window.hint = hint,
            Frame::Start { .. } | Frame::Continue { .. } => {}
        }
        Ok(())
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        // A new batch is built only once the last has left TLS, so that it is as fresh as possible.
        ready!(Pin::new(&mut *self.session.stream).poll_flush(context))?;
        if self.written_count == self.output.len() {
            self.build_batch()?;
        }
        if self.output.is_empty() {
            // An idle link keeps no large buffer.
            self.output.shrink_to(1 << 10);
            return Poll::Pending;
        }
        let stream = Pin::new(&mut *self.session.stream);
        self.written_count +=
            ready!(stream.poll_write(context, &self.output[self.written_count..]))?;
        Poll::Ready(Ok(()))
    }

    /// Replaces `output` with the frames that are due, by priority.
    fn build_batch(&mut self) -> Result<(), LinkError> {
        self.output.clear();
        self.written_count = 0;
        if self.owed_pong_count > 0 {
            let ping_count = std::mem::take(&mut self.owed_pong_count);
            let arrival_ms = self.last_ping_arrival.as_millis() as u64;
            Frame::Pong {
                ping_count,
                arrival_ms,
            }
            .encode(&mut self.output);
        }
        for frame in self.signals.drain(..) {
            frame.encode(&mut self.output);
        }
        let signal_length = self.output.len();
        let batch_end = signal_length + self.window.compute_batch_length();
        while self.output.len() < batch_end
            && let Some(channel) = self.outbox.find_next_channel()
            && (channel != Channel::Bulk || self.window.is_open())
        {
            self.liveness.record_message();
            let max_length = batch_end - self.output.len();
            let completed = self
                .outbox
                .write_frame(channel, max_length, &mut self.output);
            if let (Channel::Bulk, Some(byte_count)) = (channel, completed) {
                let link = self.link;
                self.report(Input::BulkDrained { link, byte_count });
            }
        }
        self.is_ping_needed |= self.window.record_sent(self.output.len() - signal_length);
        if self.output.is_empty() && !self.is_ping_needed {
            return Ok(());
        }
        let now = self.started_at.elapsed();
        self.liveness.record_sent(now);
        self.is_ping_needed |= self
            .liveness
            .get_active_ping_time()
            .is_some_and(|time| time <= now);
        if std::mem::take(&mut self.is_ping_needed) {
            let interval_ms = self.liveness.interval.as_millis() as u16;
            Frame::Ping { interval_ms }.encode(&mut self.output);
            self.window.record_ping(now);
            self.liveness.record_ping(now);
        }
        match self.window.unanswered_ping_count() > MAX_UNANSWERED_PINGS {
            true => Err(LinkError::Protocol("pings are not answered")),
            false => Ok(()),
        }
    }

    async fn close_gracefully(&mut self) -> Result<(), LinkError> {
        while let Some(channel @ (Channel::Status | Channel::Control)) =
            self.outbox.find_next_channel()
        {
            self.outbox
                .write_frame(channel, channel.max_message_bytes(), &mut self.output);
        }
        let stream = &mut self.session.stream;
        let close = async {
            stream.write_all(&self.output[self.written_count..]).await?;
            stream.shutdown().await?;
            // Closing a socket with unread bytes would reset it and discard the ones just written.
            tokio::io::copy_buf(stream, &mut tokio::io::sink()).await
        };
        timeout(CLOSE_TIMEOUT, close).await.ok();
        Ok(())
    }
}
