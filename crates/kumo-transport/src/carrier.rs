//! The byte streams under a link: one TLS stream on TCP, or a control and a bulk stream on QUIC.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use kumo_log::PublicKey;
use tokio::{
    io::{AsyncBufRead, AsyncWrite, AsyncWriteExt},
    time::Instant,
};
use tokio_rustls::TlsStream;

use crate::{
    multipath::message::{KEY_LABEL, SubflowKey},
    quic::{BULK_STREAM, CONTROL_STREAM, QuicSession, QuicStreams},
    tls::{Protocol, Session},
};

/// With a shorter round trip, QUIC gains too little to wait for it.
pub(crate) const MIN_LONG_ROUND_TRIP: Duration = Duration::from_millis(200);

/// An authenticated connection that is to become a link.
pub(crate) struct Established {
    pub carrier: Carrier,
    pub peer: PublicKey,
    pub protocol: Protocol,
    pub local_ip: Option<IpAddr>,
    pub remote_address: SocketAddr,
    pub handshake_time: Duration,
}

impl Established {
    /// The key of the link's subflows, if the peer's release has those.
    pub fn export_subflow_key(&self, is_dialer: bool) -> Option<SubflowKey> {
        let secret = match &self.carrier {
            _ if self.protocol != Protocol::Link => return None,
            Carrier::Tcp(session) => match &*session.stream {
                TlsStream::Client(stream) => (stream.get_ref().1)
                    .export_keying_material([0; 32], KEY_LABEL, None)
                    .ok()?,
                TlsStream::Server(stream) => (stream.get_ref().1)
                    .export_keying_material([0; 32], KEY_LABEL, None)
                    .ok()?,
            },
            Carrier::Quic(streams) => streams.export_secret(KEY_LABEL)?,
        };
        Some(SubflowKey::new(&secret, is_dialer))
    }
}

impl From<Session> for Established {
    fn from(session: Session) -> Self {
        Self {
            peer: session.peer,
            protocol: session.protocol,
            local_ip: Some(session.socket().local_address.ip()),
            remote_address: session.socket().remote_address,
            handshake_time: session.socket().opened_at.elapsed(),
            carrier: Carrier::Tcp(session),
        }
    }
}

impl From<QuicSession> for Established {
    fn from(session: QuicSession) -> Self {
        Self {
            peer: session.peer,
            protocol: session.protocol,
            local_ip: session.local_ip,
            remote_address: session.remote_address,
            handshake_time: session.handshake_time,
            carrier: Carrier::Quic(session.streams),
        }
    }
}

pub(crate) enum Carrier {
    Tcp(Session),
    Quic(Box<QuicStreams>),
}

impl Carrier {
    pub fn as_quic(&self) -> Option<&QuicStreams> {
        match self {
            Self::Tcp(_) => None,
            Self::Quic(streams) => Some(streams),
        }
    }

    /// The index of the stream that carries bulk messages. It is the last stream.
    pub fn get_bulk_index(&self) -> usize {
        self.as_quic().map_or(CONTROL_STREAM, |_| BULK_STREAM)
    }

    pub fn get_last_heard_time(&self) -> Instant {
        match self {
            Self::Tcp(session) => session.socket().last_read_at,
            Self::Quic(streams) => streams.get_last_heard_time(),
        }
    }

    /// Returns the next bytes of a stream, or none at its end.
    pub fn poll_fill_buffer(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<io::Result<&[u8]>> {
        match self {
            Self::Tcp(session) => Pin::new(&mut *session.stream).poll_fill_buf(context),
            Self::Quic(streams) => streams.poll_fill_buffer(context, stream_index),
        }
    }

    pub fn consume_bytes(&mut self, stream_index: usize, byte_count: usize) {
        match self {
            Self::Tcp(session) => Pin::new(&mut *session.stream).consume(byte_count),
            Self::Quic(streams) => streams.consume_bytes(stream_index, byte_count),
        }
    }

    /// `is_urgent` marks bytes with a control message.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
        bytes: &[u8],
        is_urgent: bool,
    ) -> Poll<io::Result<usize>> {
        match self {
            Self::Tcp(session) => Pin::new(&mut *session.stream).poll_write(context, bytes),
            Self::Quic(streams) => streams.poll_write(context, stream_index, bytes, is_urgent),
        }
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self {
            Self::Tcp(session) => Pin::new(&mut *session.stream).poll_flush(context),
            Self::Quic(_) => Poll::Ready(Ok(())),
        }
    }

    /// Ends the control stream, and waits for the peer to close the connection.
    pub async fn shut_down(&mut self) -> io::Result<()> {
        match self {
            Self::Tcp(Session { stream, .. }) => {
                stream.shutdown().await?;
                // Closing a socket with unread bytes would reset it and discard the ones just written.
                tokio::io::copy_buf(stream, &mut tokio::io::sink()).await?;
                Ok(())
            }
            Self::Quic(streams) => streams.shut_down().await,
        }
    }
}
