//! One incoming stream, which is read in the order of arrival so that parity can fill its gaps.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use noq::{ConnectionError, ReadError, UnorderedRecvStream};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{parity::Parity, reassembly::Reassembly};

/// Bytes that were read are kept for one to two of these, for the parity that follows them.
const RETENTION_PERIOD: Duration = Duration::from_secs(3);

pub(super) struct StreamReceiver {
    pub reassembly: Reassembly,
    /// The most bytes that may wait behind a gap. QUIC's flow control does not count them.
    pub max_unread_bytes: u64,
    pub last_chunk_at: Instant,
    /// Gives `stream` once the peer has opened it.
    opening: oneshot::Receiver<UnorderedRecvStream>,
    stream: Option<UnorderedRecvStream>,
    has_ended: bool,
    parts: mpsc::Receiver<Parity>,
    released_at: Instant,
}

impl StreamReceiver {
    pub fn new(
        opening: oneshot::Receiver<UnorderedRecvStream>,
        parts: mpsc::Receiver<Parity>,
    ) -> Self {
        Self {
            reassembly: Reassembly::default(),
            max_unread_bytes: 0,
            last_chunk_at: Instant::now(),
            opening,
            stream: None,
            has_ended: false,
            parts,
            released_at: Instant::now(),
        }
    }

    /// Returns the next bytes, or none at the end of the stream.
    pub fn poll_fill_buffer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        while self.reassembly.get_readable().is_empty() && !self.has_ended {
            if self.poll_chunk(context)?.is_pending() {
                let Some(part) = ready!(self.parts.poll_recv(context)) else {
                    return Poll::Pending;
                };
                self.reassembly.insert_parity(part);
            }
        }
        Poll::Ready(Ok(self.reassembly.get_readable()))
    }

    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.stream.is_none() {
            self.stream = ready!(Pin::new(&mut self.opening).poll(context)).ok();
        }
        let result = match &mut self.stream {
            Some(stream) => ready!(pin!(stream.read_chunk(usize::MAX)).poll(context)),
            None => Ok(None),
        };
        let chunk = match result {
            Err(ReadError::ConnectionLost(ConnectionError::ApplicationClosed(close)))
                if close.reason.is_empty() =>
            {
                None
            }
            Err(ReadError::ConnectionLost(error)) => return Poll::Ready(Err(error.into())),
            result => result?,
        };
        let Some(chunk) = chunk else {
            self.has_ended = true;
            return Poll::Ready(Ok(()));
        };
        self.last_chunk_at = Instant::now();
        if self.last_chunk_at > self.released_at + RETENTION_PERIOD {
            self.released_at = self.last_chunk_at;
            self.reassembly.release_old_bytes();
        }
        let limit = self.max_unread_bytes;
        Poll::Ready(
            match self
                .reassembly
                .insert_chunk(chunk.offset, &chunk.bytes, limit)
            {
                true => Ok(()),
                false => Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("a stream has too many gaps, or more than {limit} bytes behind one"),
                )),
            },
        )
    }
}
