//! The control stream and the bulk stream of a QUIC connection, in both directions.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use noq::SendStream;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{
    datagram,
    parity::MAX_PARITY_ROWS,
    path::SharedPath,
    rate::{MAX_WINDOW_BYTES, PACKET_BYTES},
    receiver::StreamReceiver,
    repair::{StreamTail, send_parity},
};
use crate::task::TaskGuard;

/// The index of the stream of all frames, except those of bulk messages on QUIC.
pub(crate) const CONTROL_STREAM: usize = 0;
pub(crate) const BULK_STREAM: usize = 1;
/// The bytes that a peer may send ahead of this end's reads until its key is known as a member's.
pub(super) const UNKNOWN_KEY_WINDOW_BYTES: u32 = 256 << 10;
/// A longer control write, such as a part of a large message, may exceed the bulk window only by `CONTROL_WINDOW_BYTES`.
const MAX_UNWINDOWED_BYTES: usize = 8 << 10;
const CONTROL_WINDOW_BYTES: u64 = 64 << 10;

/// An established connection. Dropping it closes the connection.
pub(crate) struct QuicStreams {
    connection: noq::Connection,
    path: SharedPath,
    senders: [SendStream; 2],
    receivers: [StreamReceiver; 2],
    tails: Arc<[StreamTail; 2]>,
    _task: TaskGuard,
}

impl QuicStreams {
    pub(super) async fn open(connection: noq::Connection, path: SharedPath) -> io::Result<Self> {
        let senders = [connection.open_uni().await?, connection.open_uni().await?];
        senders[CONTROL_STREAM].set_priority(1)?;
        let [control, bulk] = [(); 2].map(|()| {
            let (stream_sender, opening) = oneshot::channel();
            let (part_sender, parts) = mpsc::channel(2 * usize::from(MAX_PARITY_ROWS));
            (
                StreamReceiver::new(opening, parts),
                stream_sender,
                part_sender,
            )
        });
        let tails = Arc::<[StreamTail; 2]>::default();
        let shared = (connection.clone(), path.clone(), tails.clone());
        let task = tokio::spawn(async move {
            let (connection, path, tails) = &shared;
            let accept_streams = async move {
                for sender in [control.1, bulk.1] {
                    if let Ok(stream) = connection.accept_uni().await {
                        sender.send(stream.into_unordered()).ok();
                    }
                }
            };
            tokio::join!(
                accept_streams,
                datagram::receive_datagrams(connection, path, [control.2, bulk.2]),
                datagram::send_probes(connection, path),
                send_parity(connection, path, tails, CONTROL_STREAM),
                send_parity(connection, path, tails, BULK_STREAM),
            );
        });
        Ok(Self {
            connection,
            path,
            senders,
            receivers: [control.0, bulk.0],
            tails,
            _task: TaskGuard(task.abort_handle()),
        })
    }

    pub fn get_last_heard_time(&self) -> Instant {
        let times = self.receivers.iter().map(|receiver| receiver.last_chunk_at);
        times.fold(self.path.state.lock().last_heard_at, Instant::max)
    }

    pub fn get_last_acknowledged_time(&self) -> Instant {
        self.path.state.lock().last_acknowledged_at
    }

    /// Whether the path passes only small packets.
    pub fn has_black_hole(&self) -> bool {
        self.path.state.lock().black_hole.is_detected()
    }

    /// When the first packet after the last acknowledged one was sent.
    pub fn get_unacknowledged_time(&self) -> Option<Instant> {
        self.path.state.lock().get_unacknowledged_time()
    }

    /// The smallest recent round trip.
    pub fn get_round_trip(&self) -> Option<Duration> {
        (self.path.state.lock().controller.get_measured_round_trip()).map(Duration::from_secs_f64)
    }

    /// The bytes per second that the path delivers, once a burst has measured that.
    pub fn get_measured_rate(&self) -> Option<u64> {
        (self.path.state.lock().controller.get_measured_rate()).map(|rate| rate as u64)
    }

    /// The smoothed round trip, with the present queues.
    pub fn get_packet_round_trip(&self) -> Option<Duration> {
        self.connection.rtt(noq::PathId::ZERO)
    }

    /// On a thin path, how long the bytes in flight and one more packet take to pass it.
    pub fn get_thin_path_delay(&self) -> Option<Duration> {
        let state = self.path.state.lock();
        let seconds =
            (state.in_flight_bytes as f64 + PACKET_BYTES) / state.controller.get_delivery_rate();
        (state.controller.is_thin()).then(|| Duration::from_secs_f64(seconds))
    }

    /// The bytes that the peer has acknowledged, and those in flight.
    pub fn count_sent_bytes(&self) -> (u64, u64) {
        let state = self.path.state.lock();
        (state.acknowledged_bytes, state.in_flight_bytes)
    }

    /// A secret that both ends derive from their TLS session and `label`.
    pub fn export_secret(&self, label: &[u8]) -> Option<[u8; 32]> {
        let mut secret = [0; 32];
        (self
            .connection
            .export_keying_material(&mut secret, label, &[]))
        .ok()?;
        Some(secret)
    }

    /// Sends a packet that the peer must answer.
    pub fn send_keepalive(&self) {
        datagram::send_probe(&self.connection, &self.path);
    }

    /// Sends no probes on a timer until the peer is heard again.
    pub fn suspend_probes(&self) {
        self.path.state.lock().suspended_at = Some(Instant::now());
    }

    /// Limits the bytes that the peer may send ahead of this end's reads.
    pub fn set_receive_window(&mut self, is_unknown_key: bool) {
        let window = match is_unknown_key {
            true => UNKNOWN_KEY_WINDOW_BYTES,
            false => MAX_WINDOW_BYTES / 4 * 5,
        };
        self.connection.set_receive_window(window.into());
        for receiver in &mut self.receivers {
            receiver.max_unread_bytes = u64::from(window) * 6;
        }
    }

    /// Returns the next bytes of a stream, or none at its end.
    pub fn poll_fill_buffer(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<io::Result<&[u8]>> {
        self.receivers[stream_index].poll_fill_buffer(context)
    }

    pub fn consume_bytes(&mut self, stream_index: usize, byte_count: usize) {
        self.tails[stream_index].record_awaited();
        self.receivers[stream_index]
            .reassembly
            .consume_bytes(byte_count);
    }

    /// Writes a prefix of `bytes`. On the control stream, it gets parity only if it `is_urgent`.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
        bytes: &[u8],
        is_urgent: bool,
    ) -> Poll<io::Result<usize>> {
        // noq has one send window for all streams, so it is raised for the duration of a control write.
        let bulk_window = self.path.state.lock().compute_bulk_window();
        self.connection.set_send_window(match bytes.len() {
            _ if stream_index == BULK_STREAM => bulk_window,
            ..=MAX_UNWINDOWED_BYTES => u64::from(MAX_WINDOW_BYTES) / 4 * 5,
            _ => bulk_window + CONTROL_WINDOW_BYTES,
        });
        let (sender, tail) = (&mut self.senders[stream_index], &self.tails[stream_index]);
        let Poll::Ready(byte_count) = Pin::new(sender).poll_write(context, bytes)? else {
            tail.record_blocked();
            return Poll::Pending;
        };
        self.connection.set_send_window(bulk_window);
        tail.record_write(
            &bytes[..byte_count],
            is_urgent || stream_index == BULK_STREAM,
        );
        Poll::Ready(Ok(byte_count))
    }

    /// Ends the control stream, and waits until the peer has read it and closed the connection.
    pub async fn shut_down(&mut self) -> io::Result<()> {
        self.senders[CONTROL_STREAM].finish()?;
        self.connection.closed().await;
        Ok(())
    }
}

impl Drop for QuicStreams {
    fn drop(&mut self) {
        self.connection.close(0_u8.into(), &[]);
    }
}
