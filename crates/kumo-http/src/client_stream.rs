//! A client's connection, which distinguishes a half-close from a disconnection.
//!
//! Both end the input. Only a write tells them apart, because a closed socket answers it with a reset. So once the
//! input has ended, the first bytes of the response, which are the same for every status, are sent early.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// A request that is answered within this time causes no probe. The interval between probes triples from here.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(50);

/// Clones share one stream, and must be polled by one task.
pub struct ClientStream<S>(Arc<Mutex<State<S>>>);

struct State<S> {
    stream: Pin<Box<S>>,
    /// The byte that the check for the end of the input has read.
    unread_byte: Option<u8>,
    /// The number of bytes of the next response that probes have sent.
    probe_count: usize,
    is_sending: bool,
}

impl<S> Clone for ClientStream<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncRead + AsyncWrite> ClientStream<S> {
    pub fn new(stream: S) -> Self {
        Self(Arc::new(Mutex::new(State {
            stream: Box::pin(stream),
            unread_byte: None,
            probe_count: 0,
            is_sending: false,
        })))
    }

    /// Whether a response is partly written.
    pub fn is_sending(&self) -> bool {
        self.lock_state().is_sending
    }

    /// Completes if the client has closed its socket. Poll it only between a request and the start of its response.
    pub async fn wait_for_disconnection(&self) {
        let mut delay = FIRST_PROBE_DELAY;
        tokio::time::sleep(delay).await;
        while std::future::poll_fn(|context| self.lock_state().poll_probe(context))
            .await
            .is_ok()
        {
            tokio::time::sleep(delay).await;
            delay *= 3;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<S>> {
        self.0.lock().expect("a panic ends the only task")
    }
}

impl<S: AsyncRead + AsyncWrite> State<S> {
    /// Sends the next byte of [`RESPONSE_PREFIX`] once the input has ended.
    fn poll_probe(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.unread_byte.is_none() {
            let mut bytes = [0];
            let mut buffer = ReadBuf::new(&mut bytes);
            ready!(self.stream.as_mut().poll_read(context, &mut buffer))?;
            self.unread_byte = buffer.filled().first().copied();
        }
        if self.unread_byte.is_some()
            || self.is_sending
            || self.probe_count == RESPONSE_PREFIX.len()
        {
            return Poll::Pending;
        }
        let byte = &RESPONSE_PREFIX[self.probe_count..][..1];
        self.probe_count += ready!(self.stream.as_mut().poll_write(context, byte))?;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite> AsyncRead for ClientStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.lock_state();
        let Some(byte) = state.unread_byte.take_if(|_| buffer.remaining() > 0) else {
            return state.stream.as_mut().poll_read(context, buffer);
        };
        buffer.put_slice(&[byte]);
        // The probe reads a byte between any two reads of a body, so returning only that byte would throttle it.
        match state.stream.as_mut().poll_read(context, buffer) {
            Poll::Pending => Poll::Ready(Ok(())),
            result => result,
        }
    }
}

impl<S: AsyncRead + AsyncWrite> AsyncWrite for ClientStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.lock_state();
        state.is_sending = true;
        match std::mem::take(&mut state.probe_count) {
            0 => state.stream.as_mut().poll_write_vectored(context, slices),
            // The first write of a response has its whole status line.
            sent_count => Poll::Ready(Ok(sent_count)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.lock_state().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.lock_state();
        state.is_sending = false;
        state.stream.as_mut().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.lock_state().stream.as_mut().poll_shutdown(context)
    }
}
