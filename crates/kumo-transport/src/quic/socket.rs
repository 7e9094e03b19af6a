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
};

use noq::{
    AsyncUdpSocket, Runtime, Side, TokioRuntime, UdpSender,
    udp::{RecvMeta, Transmit},
};

use crate::socket::ByteCounters;

/// The requested receive buffer, for packets that arrive while the process is not scheduled.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

#[derive(Debug)]
struct Counted<T> {
    inner: T,
    side: Side,
    counters: Arc<ByteCounters>,
    is_muted: Arc<AtomicBool>,
}

impl<T> Counted<T> {
    /// Only an uplink dials over QUIC.
    fn count_wire_bytes(&self, remote: SocketAddr, byte_count: usize, packet_count: usize) {
        let header_bytes = if remote.ip().to_canonical().is_ipv4() {
            28
        } else {
            48
        };
        if self.side.is_client() {
            let wire_bytes = byte_count + packet_count * header_bytes;
            (self.counters.uplink).fetch_add(wire_bytes as u64, Ordering::Relaxed);
        }
    }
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
        for item in &metadata[..buffer_count] {
            self.count_wire_bytes(item.addr, item.len, item.len.div_ceil(item.stride.max(1)));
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
        self.count_wire_bytes(transmit.destination, transmit.contents.len(), 1);
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.inner.max_transmit_segments()
    }
}
