//! The control stream and the bulk stream of a QUIC connection, in both directions.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use noq::{RecvStream, SendStream};
use tokio::{sync::mpsc, time::Instant};

use super::{
    UNKNOWN_KEY_WINDOW_BYTES,
    datagram::{self, MAX_COPY_BYTES, Segment},
    path::SharedPath,
    rate::MAX_WINDOW_BYTES,
};
use crate::task::TaskGuard;

/// The index of the stream of all frames, except those of bulk messages on QUIC.
pub(crate) const CONTROL_STREAM: usize = 0;
pub(crate) const BULK_STREAM: usize = 1;

/// The most copies that wait to be sent, or to be read. Further ones are dropped.
const MAX_QUEUED_COPIES: usize = 32;
/// A longer control write, such as a part of a large message, may exceed the bulk window only by `CONTROL_WINDOW_BYTES`.
const MAX_UNWINDOWED_BYTES: usize = 8 << 10;
const CONTROL_WINDOW_BYTES: u64 = 64 << 10;
/// Enough for two pings and two pongs.
const MAX_UNCOPIED_BYTES: usize = 24;

/// An established connection. Dropping it closes the connection.
pub(crate) struct QuicStreams {
    connection: noq::Connection,
    path: SharedPath,
    senders: [SendStream; 2],
    /// The peer's streams that have been opened, in order.
    receivers: Vec<RecvStream>,
    accepted_streams: mpsc::Receiver<RecvStream>,
    /// The bytes of each stream that were received and not consumed.
    buffers: [Bytes; 2],
    /// The bytes read from the control stream itself.
    stream_offset: u64,
    /// The control bytes that were put into the buffer, from the stream or from copies.
    buffered_offset: u64,
    written_offset: u64,
    /// The last control bytes that were written, if they are in no copy.
    uncopied_bytes: Vec<u8>,
    received_copies: mpsc::Receiver<Segment>,
    /// A copy that starts after `buffered_offset`.
    early_copy: Option<Segment>,
    outgoing_copies: mpsc::Sender<Segment>,
    _task: TaskGuard,
}

impl QuicStreams {
    pub(super) async fn open(connection: noq::Connection, path: SharedPath) -> io::Result<Self> {
        let senders = [connection.open_uni().await?, connection.open_uni().await?];
        senders[CONTROL_STREAM].set_priority(1)?;
        let (stream_sender, accepted_streams) = mpsc::channel(senders.len());
        let (copy_sender, received_copies) = mpsc::channel(MAX_QUEUED_COPIES);
        let (outgoing_copies, segments) = mpsc::channel(MAX_QUEUED_COPIES);
        let shared = (connection.clone(), path.clone());
        let task = tokio::spawn(async move {
            let (connection, path) = &shared;
            let accept_streams = async move {
                while let Ok(stream) = connection.accept_uni().await {
                    stream_sender.try_send(stream).ok();
                }
            };
            tokio::join!(
                accept_streams,
                datagram::receive_datagrams(connection, path, copy_sender),
                datagram::send_probes(connection, path),
                datagram::send_copies(connection, path, segments),
            );
        });
        Ok(Self {
            connection,
            path,
            senders,
            receivers: Vec::new(),
            accepted_streams,
            buffers: Default::default(),
            stream_offset: 0,
            buffered_offset: 0,
            written_offset: 0,
            uncopied_bytes: Vec::new(),
            received_copies,
            early_copy: None,
            outgoing_copies,
            _task: TaskGuard(task.abort_handle()),
        })
    }

    pub fn get_last_heard_time(&self) -> Instant {
        self.path.state.lock().last_heard_at
    }

    /// The smallest recent round trip.
    pub fn get_round_trip(&self) -> Option<Duration> {
        (self.path.state.lock().controller.get_measured_round_trip()).map(Duration::from_secs_f64)
    }

    /// Sends a packet that the peer must answer.
    pub fn send_keepalive(&self) {
        datagram::send_probe(&self.connection, &self.path);
    }

    /// Limits the bytes that the peer may send ahead of this end's reads.
    pub fn set_receive_window(&self, is_unknown_key: bool) {
        self.connection.set_receive_window(match is_unknown_key {
            true => UNKNOWN_KEY_WINDOW_BYTES.into(),
            false => (MAX_WINDOW_BYTES / 4 * 5).into(),
        });
    }

    /// Returns the next bytes of a stream, or none at its end.
    pub fn poll_fill_buffer(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<io::Result<&[u8]>> {
        while self.buffers[stream_index].is_empty() {
            match self.poll_chunk(context, stream_index)? {
                Poll::Ready(None) => break,
                Poll::Ready(Some(bytes)) if stream_index == BULK_STREAM => {
                    self.buffers[BULK_STREAM] = bytes;
                }
                Poll::Ready(Some(bytes)) => {
                    let offset = self.stream_offset;
                    self.stream_offset += bytes.len() as u64;
                    self.buffer_segment(Segment { offset, bytes });
                }
                Poll::Pending if stream_index == BULK_STREAM => return Poll::Pending,
                Poll::Pending => {
                    let segment = ready!(self.poll_copy(context));
                    self.buffer_segment(segment);
                }
            }
        }
        Poll::Ready(Ok(&self.buffers[stream_index]))
    }

    pub fn consume_bytes(&mut self, stream_index: usize, byte_count: usize) {
        self.buffers[stream_index].advance(byte_count);
    }

    fn poll_chunk(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<io::Result<Option<Bytes>>> {
        while self.receivers.len() <= stream_index {
            match ready!(self.accepted_streams.poll_recv(context)) {
                Some(stream) => self.receivers.push(stream),
                None => return Poll::Ready(Ok(None)),
            }
        }
        let result =
            ready!(pin!(self.receivers[stream_index].read_chunk(usize::MAX)).poll(context));
        if matches!(result, Ok(Some(_))) {
            self.path.state.lock().last_heard_at = Instant::now();
        }
        Poll::Ready(match result {
            Err(noq::ReadError::ConnectionLost(noq::ConnectionError::ApplicationClosed(close)))
                if close.reason.is_empty() =>
            {
                Ok(None)
            }
            Err(noq::ReadError::ConnectionLost(error)) => Err(error.into()),
            result => result.map_err(io::Error::from),
        })
    }

    /// Returns a copy that leaves no gap. The stream fills any gap, and wakes the task then.
    fn poll_copy(&mut self, context: &mut Context<'_>) -> Poll<Segment> {
        if self.early_copy.is_none() {
            self.early_copy = ready!(self.received_copies.poll_recv(context));
        }
        let copy = (self.early_copy).take_if(|copy| copy.offset <= self.buffered_offset);
        copy.map_or(Poll::Pending, Poll::Ready)
    }

    /// Buffers the part of `segment` that is new.
    fn buffer_segment(&mut self, Segment { offset, mut bytes }: Segment) {
        assert!(
            offset <= self.buffered_offset,
            "offset {offset} leaves a gap in the control stream"
        );
        bytes.advance((self.buffered_offset - offset).min(bytes.len() as u64) as usize);
        self.buffered_offset += bytes.len() as u64;
        self.buffers[CONTROL_STREAM] = bytes;
    }

    /// Writes a prefix of `bytes`. A short one on the control stream is sent twice if it `is_urgent`.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
        bytes: &[u8],
        is_urgent: bool,
    ) -> Poll<io::Result<usize>> {
        // noq has one send window for all streams, so it is raised for the duration of a control write.
        let bulk_window = self.path.state.lock().compute_bulk_window();
        let sender = Pin::new(&mut self.senders[stream_index]);
        if stream_index == BULK_STREAM {
            self.connection.set_send_window(bulk_window);
            return sender.poll_write(context, bytes).map_err(io::Error::from);
        }
        self.connection.set_send_window(match bytes.len() {
            ..=MAX_UNWINDOWED_BYTES => u64::from(MAX_WINDOW_BYTES) / 4 * 5,
            _ => bulk_window + CONTROL_WINDOW_BYTES,
        });
        let byte_count = ready!(sender.poll_write(context, bytes))?;
        self.connection.set_send_window(bulk_window);
        self.queue_copy(&bytes[..byte_count], is_urgent);
        Poll::Ready(Ok(byte_count))
    }

    /// A copy starts with the pings and pongs before it, since their loss would delay it too.
    fn queue_copy(&mut self, bytes: &[u8], is_urgent: bool) {
        self.written_offset += bytes.len() as u64;
        let mut copy = std::mem::take(&mut self.uncopied_bytes);
        if copy.len() + bytes.len() > MAX_COPY_BYTES {
            return;
        }
        copy.extend_from_slice(bytes);
        if is_urgent {
            let (offset, bytes) = (self.written_offset - copy.len() as u64, copy.into());
            self.outgoing_copies
                .try_send(Segment { offset, bytes })
                .ok();
        } else {
            self.uncopied_bytes = copy.split_off(copy.len().saturating_sub(MAX_UNCOPIED_BYTES));
        }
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
