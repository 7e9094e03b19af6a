//! Accepts connections, within the limits on their number and on the time that a client may stall.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;

use super::client_stream::ClientStream;
use super::limits::{
    BODY_IDLE_TIMEOUT, CONNECTION_IDLE_TIMEOUT, LINGER_TIMEOUT, MAX_CONNECTIONS, MAX_HEADER_BYTES,
    MAX_UNAUTHENTICATED_CONNECTIONS, RESPONSE_IDLE_TIMEOUT, UNAUTHENTICATED_TIMEOUT,
};

/// A request extension: whether the request's connection has ever carried the token.
#[derive(Clone)]
pub struct ConnectionAuthentication(watch::Sender<bool>);

impl ConnectionAuthentication {
    pub fn record_token(&self) {
        self.0
            .send_if_modified(|has_token| !std::mem::replace(has_token, true));
    }

    /// Restarts [`UNAUTHENTICATED_TIMEOUT`].
    fn record_request(&self) {
        self.0.send_if_modified(|has_token| !*has_token);
    }
}

/// Answers requests until `shutdown` completes, and then finishes the responses in progress.
pub async fn serve_connections(listener: impl Listener, router: Router, shutdown: impl Future) {
    let file_limit = kumo_platform::get_file_limit().unwrap_or(u64::MAX);
    serve_within_file_limit(listener, router, shutdown, file_limit).await
}

/// Leaves a quarter of `file_limit` descriptors to the storage and the peers.
async fn serve_within_file_limit(
    mut listener: impl Listener,
    router: Router,
    shutdown: impl Future,
    file_limit: u64,
) {
    let max_count = (file_limit / 4 * 3).min(MAX_CONNECTIONS as u64) as usize;
    let max_unauthenticated_count = (max_count / 4 * 3).min(MAX_UNAUTHENTICATED_CONNECTIONS);
    let (connections, mut shutdown) = (GracefulShutdown::new(), pin!(shutdown));
    let permits = Arc::new(Semaphore::new(max_count));
    let mut recent_evictions = VecDeque::<CancellationToken>::new();
    loop {
        let accept = async {
            (
                permits.clone().acquire_owned().await,
                listener.accept().await,
            )
        };
        let (permit, (stream, _)) = tokio::select! {
            accepted = accept => accepted,
            _ = &mut shutdown => break,
        };
        let eviction = CancellationToken::new();
        recent_evictions.push_back(eviction.clone());
        if recent_evictions.len() > max_unauthenticated_count
            && let Some(oldest) = recent_evictions.pop_front()
        {
            oldest.cancel();
        }
        let connection = serve_connection(stream, router.clone(), connections.watcher(), eviction);
        tokio::spawn(async move {
            connection.await;
            drop(permit);
        });
    }
    drop(listener);
    connections.shutdown().await;
}

/// `eviction` closes the connection unless it has carried the token.
async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + 'static,
    router: Router,
    shutdown: Watcher,
    eviction: CancellationToken,
) {
    let (sender, mut has_token) = watch::channel(false);
    let (authentication, router) = (
        // `sender` outlives the service, so that `wait_for_token` continues while input is discarded.
        ConnectionAuthentication(sender.clone()),
        TowerToHyperService::new(router),
    );
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(RESPONSE_IDLE_TIMEOUT));
    let stream = &ClientStream::new(stream);
    let service = service_fn(move |mut request| {
        authentication.record_request();
        request.extensions_mut().insert(authentication.clone());
        let response = router.call(request);
        async move {
            tokio::select! {
                biased;
                Ok(response) = response => Ok(response),
                () = stream.wait_for_disconnection() => Err(io::Error::from(io::ErrorKind::ConnectionReset)),
            }
        }
    });
    let serve = async {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .half_close(true)
            .header_read_timeout(CONNECTION_IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream.clone()), service);
        if shutdown.watch(connection).await.is_ok() {
            let _ = timeout(LINGER_TIMEOUT, discard_input(&mut stream.clone())).await;
        }
    };
    let wait_for_token = async {
        let wait = async {
            while !*has_token.borrow()
                && (matches!(
                    timeout(UNAUTHENTICATED_TIMEOUT, has_token.changed()).await,
                    Ok(Ok(()))
                ) || stream.is_sending())
            {}
        };
        eviction.run_until_cancelled(wait).await;
        *has_token.borrow()
    };
    tokio::select! {
        () = serve => {}
        false = wait_for_token => {}
    }
}

/// Reads until the client closes `stream` or pauses. Closing a socket with unread data resets it, so a client that
/// is still sending a refused body would never see the response.
async fn discard_input(stream: &mut (impl AsyncRead + Unpin)) {
    let mut buffer = vec![0; 16 << 10];
    while let Ok(Ok(1..)) = timeout(BODY_IDLE_TIMEOUT, stream.read(&mut buffer)).await {}
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::{Extension, routing::get};
    use tokio::{
        io::{AsyncWriteExt, DuplexStream},
        time::Instant,
    };

    use super::*;

    /// The virtual time for which a client that sends `request` and reads nothing stays connected.
    async fn measure_lifetime(request: &str, is_evicted: bool) -> Duration {
        let respond = |byte_count| {
            get(
                move |Extension(connection): Extension<ConnectionAuthentication>| async move {
                    connection.record_token();
                    vec![0_u8; byte_count]
                },
            )
        };
        let router = Router::new()
            .route("/small", respond(1))
            .route("/large", respond(1 << 20));
        let (mut client, stream) = tokio::io::duplex(4096);
        client.write_all(request.as_bytes()).await.unwrap();
        let (start, shutdown, eviction) = (
            Instant::now(),
            GracefulShutdown::new(),
            CancellationToken::new(),
        );
        let evict = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            is_evicted.then(|| eviction.cancel())
        };
        tokio::join!(
            serve_connection(stream, router, shutdown.watcher(), eviction.clone()),
            evict
        );
        start.elapsed()
    }

    /// Returns a client that has sent a request, whose response has `byte_count` bytes and takes `delay`.
    async fn start_request(
        delay: Duration,
        byte_count: usize,
    ) -> (DuplexStream, tokio::task::JoinHandle<()>) {
        let respond = move || async move {
            tokio::time::sleep(delay).await;
            vec![b'x'; byte_count]
        };
        let (mut client, stream) = tokio::io::duplex(4096);
        client
            .write_all(b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n")
            .await
            .unwrap();
        let server = tokio::spawn(async move {
            let (router, shutdown) = (
                Router::new().route("/", get(respond)),
                GracefulShutdown::new(),
            );
            serve_connection(stream, router, shutdown.watcher(), CancellationToken::new()).await;
        });
        (client, server)
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_half_closes_receives_its_response() {
        for delay_ms in [1, 200, 19_000] {
            let (mut client, _) = start_request(Duration::from_millis(delay_ms), 3).await;
            client.shutdown().await.unwrap();
            let mut response = String::new();
            client.read_to_string(&mut response).await.unwrap();
            assert!(
                response.starts_with("HTTP/1.1 200 OK\r\n") && response.ends_with("\nxxx"),
                "{response:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_delayed_body_is_read_in_large_chunks() {
        use futures_util::StreamExt;
        const BODY_BYTES: usize = 100_000;
        let count_chunks =
            async |body: axum::body::Body| body.into_data_stream().count().await.to_string();
        let router = Router::new().route("/", axum::routing::post(count_chunks));
        let ((mut client, stream), shutdown) =
            (tokio::io::duplex(BODY_BYTES), GracefulShutdown::new());
        tokio::spawn(serve_connection(
            stream,
            router,
            shutdown.watcher(),
            CancellationToken::new(),
        ));
        let head =
            format!("POST / HTTP/1.1\r\nconnection: close\r\ncontent-length: {BODY_BYTES}\r\n\r\n");
        client.write_all(head.as_bytes()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        client.write_all(&vec![0; BODY_BYTES]).await.unwrap();
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        let chunk_count: usize = response.lines().last().unwrap().parse().unwrap();
        assert!(chunk_count < 100, "{chunk_count} chunks");
    }

    #[tokio::test(start_paused = true)]
    async fn a_disconnection_cancels_the_request() {
        let (start, (client, server)) = (
            Instant::now(),
            start_request(Duration::from_secs(10), 3).await,
        );
        drop(client);
        server.await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_client_without_the_token_receives_its_whole_response() {
        const BODY_BYTES: usize = 200_000;
        let (mut client, _) = start_request(Duration::ZERO, BODY_BYTES).await;
        let mut received_bytes = 0;
        while let count @ 1.. = client.read(&mut [0; 2048]).await.unwrap() {
            received_bytes += count;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(received_bytes > BODY_BYTES, "{received_bytes}");
    }

    /// Accepts idle connections while its channel has room for the client's end of each.
    struct IdleListener(tokio::sync::mpsc::Sender<DuplexStream>);

    impl Listener for IdleListener {
        type Io = DuplexStream;
        type Addr = ();

        async fn accept(&mut self) -> (DuplexStream, ()) {
            let (client, stream) = tokio::io::duplex(64);
            self.0.send(client).await.unwrap();
            (stream, ())
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_leave_file_descriptors_for_the_storage() {
        let (sender, mut clients) = tokio::sync::mpsc::channel(200);
        let shutdown = std::future::pending::<()>();
        tokio::spawn(serve_within_file_limit(
            IdleListener(sender),
            Router::new(),
            shutdown,
            100,
        ));
        tokio::time::sleep(Duration::from_secs(1)).await;
        let accepted = Vec::from_iter(std::iter::from_fn(|| clients.try_recv().ok()));
        assert_eq!(accepted.len(), 200);
        let mut open_count = 0;
        for mut client in accepted {
            let result = tokio::task::unconstrained(client.write_all(b"G")).await;
            open_count += usize::from(result.is_ok());
        }
        assert!((1..=75).contains(&open_count), "{open_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn each_kind_of_stalled_client_is_disconnected() {
        for (request, is_evicted, expected) in [
            ("", false, UNAUTHENTICATED_TIMEOUT),
            ("GET /sm", false, UNAUTHENTICATED_TIMEOUT),
            ("GET /sm", true, Duration::from_secs(1)),
            (
                "GET /other HTTP/1.1\r\n\r\nGET /",
                false,
                UNAUTHENTICATED_TIMEOUT,
            ),
            ("GET /large HTTP/1.1\r\n\r\n", false, RESPONSE_IDLE_TIMEOUT),
            ("GET /small HTTP/1.1\r\n\r\n", true, CONNECTION_IDLE_TIMEOUT),
        ] {
            assert_eq!(
                measure_lifetime(request, is_evicted).await,
                expected,
                "{request:?}"
            );
        }
    }
}
