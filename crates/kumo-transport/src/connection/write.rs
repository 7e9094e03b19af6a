//! Writes a connection's frames in batches, by priority.

use std::{
    future::poll_fn,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::timeout;

use super::{Channel, Connection, LinkError, Report, frame::Frame};
use crate::quic::{BULK_STREAM, CONTROL_STREAM};

/// How long a closing link may take to deliver its queued control messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most pings that a peer may leave unanswered.
const MAX_UNANSWERED_PINGS: usize = 1 << 17;
/// The length of a batch on a QUIC stream.
const QUIC_BATCH_BYTES: usize = 16 << 10;

/// The sending state of one stream.
#[derive(Default)]
pub(super) struct Writer {
    batch: Vec<u8>,
    written_count: usize,
    /// The bytes of all earlier batches.
    batch_offset: u64,
    /// Whether `batch` has a status or a control message.
    is_urgent: bool,
}

impl Connection {
    pub(super) fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<Result<(), LinkError>> {
        // A new batch is built only once the last has left TLS, so that it is as fresh as possible.
        ready!(self.carrier.poll_flush(context))?;
        let writer = &mut self.writers[stream_index];
        if writer.written_count == writer.batch.len() {
            let mut batch = std::mem::take(&mut writer.batch);
            writer.batch_offset += batch.len() as u64;
            (writer.written_count, writer.is_urgent) = (0, false);
            batch.clear();
            match stream_index {
                CONTROL_STREAM => self.build_control_batch(&mut batch)?,
                _ => self.build_bulk_batch(&mut batch),
            }
            self.writers[stream_index].batch = batch;
        }
        let writer = &mut self.writers[stream_index];
        if writer.batch.is_empty() {
            // An idle link keeps no large buffer.
            writer.batch.shrink_to(1 << 10);
            return Poll::Pending;
        }
        self.poll_write_batch(context, stream_index)
    }

    fn poll_write_batch(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<Result<(), LinkError>> {
        let writer = &mut self.writers[stream_index];
        let bytes = &writer.batch[writer.written_count..];
        let result = (self.carrier).poll_write(context, stream_index, bytes, writer.is_urgent);
        writer.written_count += ready!(result)?;
        Poll::Ready(Ok(()))
    }

    /// Appends one frame of `channel`, which ends at about `batch_end` at the latest.
    fn append_frame(&mut self, channel: Channel, batch_end: usize, batch: &mut Vec<u8>) {
        self.liveness.record_message();
        if channel == Channel::Bulk && std::mem::take(&mut self.subflows.is_unannounced) {
            Frame::Segmented.encode(batch);
        }
        let completed =
            (self.outbox).write_frame(channel, batch_end.saturating_sub(batch.len()), batch);
        if let (Channel::Bulk, Some(byte_count), false) =
            (channel, completed, self.outbox.has_packets)
        {
            self.report(Report::BulkDrained { byte_count });
        }
    }

    fn build_bulk_batch(&mut self, batch: &mut Vec<u8>) {
        while batch.len() < QUIC_BATCH_BYTES
            && self.outbox.find_next_channel() == Some(Channel::Bulk)
        {
            if let Some(control_offset) = self.unsent_barrier.take() {
                Frame::Barrier { control_offset }.encode(batch);
            }
            self.append_frame(Channel::Bulk, QUIC_BATCH_BYTES, batch);
        }
        (self.liveness).record_transfer(self.started_at.elapsed(), batch.len());
    }

    /// Appends the frames that are due, by priority. On TCP they include bulk messages.
    fn build_control_batch(&mut self, batch: &mut Vec<u8>) -> Result<(), LinkError> {
        if self.owed_pong_count > 0 {
            Frame::Pong {
                ping_count: std::mem::take(&mut self.owed_pong_count),
                arrival_ms: self.last_ping_arrival.as_millis() as u64,
            }
            .encode(batch);
        }
        for frame in self.signals.drain(..) {
            frame.encode(batch);
        }
        let (signal_length, is_quic) = (batch.len(), self.carrier.get_bulk_index() == BULK_STREAM);
        let bulk_length = match is_quic {
            true => None,
            false => {
                (self.window).take_batch(self.started_at.elapsed(), self.outbox.count_bulk_bytes())
            }
        };
        let batch_end = match is_quic {
            true => QUIC_BATCH_BYTES,
            false => signal_length + bulk_length.unwrap_or(self.window.compute_batch_length()),
        };
        while batch.len() < batch_end
            && let Some(channel) = self.outbox.find_next_channel()
            && (channel != Channel::Bulk || bulk_length.is_some())
        {
            self.append_frame(channel, batch_end, batch);
            if channel.precedes_bulk() {
                let writer = &mut self.writers[CONTROL_STREAM];
                writer.is_urgent = true;
                self.liveness
                    .record_urgent_message(self.started_at.elapsed());
                self.unsent_barrier = Some(writer.batch_offset + batch.len() as u64);
            }
        }
        self.is_ping_needed |= !is_quic && self.window.record_sent(batch.len() - signal_length);
        if !batch.is_empty() || self.is_ping_needed {
            (self.window).charge_budget(self.started_at.elapsed(), batch.len());
            self.append_due_ping(batch);
        }
        match self.window.unanswered_ping_count() > MAX_UNANSWERED_PINGS {
            true => Err(LinkError::Protocol("pings are not answered")),
            false => Ok(()),
        }
    }

    fn append_due_ping(&mut self, batch: &mut Vec<u8>) {
        let now = self.started_at.elapsed();
        self.update_last_heard(now);
        self.liveness.record_sent(now);
        let is_due = self.liveness.is_ping_due(now);
        if std::mem::take(&mut self.is_ping_needed) || is_due {
            let interval_ms = self.liveness.announced_interval.as_millis() as u16;
            Frame::Ping { interval_ms }.encode(batch);
            self.window.record_ping(now);
            self.liveness.record_ping(now);
        }
    }

    pub(super) async fn close_gracefully(&mut self) -> Result<(), LinkError> {
        while let Some(channel @ (Channel::Status | Channel::Control)) =
            self.outbox.find_next_channel()
        {
            let batch = &mut self.writers[CONTROL_STREAM].batch;
            (self.outbox).write_frame(channel, channel.max_message_bytes(), batch);
        }
        let close = async {
            while let writer = &self.writers[CONTROL_STREAM]
                && writer.written_count < writer.batch.len()
            {
                poll_fn(|context| self.poll_write_batch(context, CONTROL_STREAM)).await?;
            }
            self.carrier.shut_down().await.map_err(LinkError::from)
        };
        timeout(CLOSE_TIMEOUT, close).await.ok();
        Ok(())
    }
}
