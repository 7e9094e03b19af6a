//! A UDP socket that counts its bytes.

use std::{
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    num::NonZeroUsize,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use noq::{
    AsyncUdpSocket, Runtime, Side, TokioRuntime, UdpSender,
    udp::{RecvMeta, Transmit},
};
use parking_lot::Mutex;

use crate::socket::ByteCounters;

/// The requested receive buffer, for packets that arrive while the process is not scheduled.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// Sent bytes that have no answer do not count once packets have been sent for this long without a pause of that length.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Counted<T> {
    inner: T,
    side: Side,
    counters: Arc<ByteCounters>,
    is_muted: Arc<AtomicBool>,
    unanswered_bytes: Arc<Mutex<UnansweredBytes>>,
}

/// The wire bytes that a client has sent since the hub's last packet. During an outage they reach no metered link.
#[derive(Debug, Default)]
struct UnansweredBytes {
    byte_count: u64,
    /// When the first and the last packet of the current sequence were sent.
    send_times: Option<(Instant, Instant)>,
}

impl UnansweredBytes {
    fn record_sent(&mut self, now: Instant, byte_count: u64) {
        // An acknowledgment has no answer, and on a link with a budget a long pause follows it.
        let times = self
            .send_times
            .filter(|(_, last)| now < *last + ANSWER_TIMEOUT);
        let mut first = times.map_or(now, |(first, _)| first);
        if now >= first + ANSWER_TIMEOUT {
            (self.byte_count, first) = (0, now);
        }
        self.send_times = Some((first, now));
        self.byte_count += byte_count;
    }
}

fn count_wire_bytes(remote: SocketAddr, byte_count: usize, packet_count: usize) -> u64 {
    let header_bytes = match remote.ip().to_canonical().is_ipv4() {
        true => 28,
        false => 48,
    };
    (byte_count + packet_count * header_bytes) as u64
}

/// Discards all later packets of a socket when it is dropped, unless it is released first.
pub(super) struct MuteGuard(Arc<AtomicBool>);

impl MuteGuard {
    pub fn release(mut self) {
        self.0 = Arc::default();
    }
}

impl Drop for MuteGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(super) fn bind_socket(
    address: SocketAddr,
    side: Side,
    counters: Arc<ByteCounters>,
) -> io::Result<(Box<dyn AsyncUdpSocket>, MuteGuard)> {
    let socket = UdpSocket::bind(address)?;
    // A smaller buffer only loses more packets.
    (socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)).ok();
    let is_muted = Arc::<AtomicBool>::default();
    let socket = Counted {
        inner: TokioRuntime.wrap_udp_socket(socket)?,
        side,
        counters,
        is_muted: is_muted.clone(),
        unanswered_bytes: Arc::default(),
    };
    Ok((Box::new(socket), MuteGuard(is_muted)))
}

impl AsyncUdpSocket for Counted<Box<dyn AsyncUdpSocket>> {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(Counted {
            inner: self.inner.create_sender(),
            side: self.side,
            counters: self.counters.clone(),
            is_muted: self.is_muted.clone(),
            unanswered_bytes: self.unanswered_bytes.clone(),
        })
    }

    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let buffer_count = ready!(self.inner.poll_recv(context, buffers, metadata))?;
        let lengths = metadata[..buffer_count].iter().map(|item| item.len as u64);
        (self.counters.received).fetch_add(lengths.sum(), Ordering::Relaxed);
        // Only an uplink dials over QUIC.
        if self.side.is_client() {
            let received_bytes = metadata[..buffer_count].iter().map(|item| {
                count_wire_bytes(item.addr, item.len, item.len.div_ceil(item.stride.max(1)))
            });
            let sent_bytes = std::mem::take(&mut *self.unanswered_bytes.lock()).byte_count;
            let byte_count = sent_bytes + received_bytes.sum::<u64>();
            (self.counters.uplink).fetch_add(byte_count, Ordering::Relaxed);
        }
        Poll::Ready(Ok(buffer_count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }

    fn may_fragment(&self) -> bool {
        self.inner.may_fragment()
    }

    fn max_receive_segments(&self) -> NonZeroUsize {
        self.inner.max_receive_segments()
    }
}

impl UdpSender for Counted<Pin<Box<dyn UdpSender>>> {
    fn poll_send(
        mut self: Pin<&mut Self>,
        transmit: &Transmit<'_>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_muted.load(Ordering::Relaxed) {
            return Poll::Ready(Ok(()));
        }
        let transmit = Transmit {
            // The kernel selects a client's source IP for each packet, so that it follows a change of address.
            src_ip: transmit.src_ip.filter(|_| self.side.is_server()),
            // The controller does not react to congestion marks, so it must not request them.
            ecn: None,
            ..*transmit
        };
        ready!(self.inner.as_mut().poll_send(&transmit, context))?;
        (self.counters.sent).fetch_add(transmit.contents.len() as u64, Ordering::Relaxed);
        if self.side.is_client() {
            let byte_count = count_wire_bytes(transmit.destination, transmit.contents.len(), 1);
            (self.unanswered_bytes.lock()).record_sent(Instant::now(), byte_count);
        }
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.inner.max_transmit_segments()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepalives_during_an_outage_do_not_count_and_rare_packets_do() {
        for (interval_ms, expected_count) in [(250, 40), (50_000, 400)] {
            let (mut bytes, start) = (UnansweredBytes::default(), Instant::now());
            for index in 0..400 {
                bytes.record_sent(start + index * Duration::from_millis(interval_ms), 1);
            }
            assert_eq!(bytes.byte_count, expected_count);
        }
    }
}
