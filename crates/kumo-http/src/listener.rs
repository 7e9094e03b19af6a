//! Binds the API's address, and starts the tasks that serve it.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use axum::serve::ListenerExt;
use kumo_node::{DEFAULT_API_ADDRESS, DataDirectory, Node};
use kumo_platform::tcp::{bind_listener, limit_unsent_bytes};

use crate::{build_router, server::serve_connections};

/// Binds the API's address. The returned future answers requests until `node` stops.
pub fn serve_api(
    node: &Node,
    directory: &DataDirectory,
) -> Result<(
    SocketAddr,
    impl Future<Output = std::io::Result<()>> + use<>,
)> {
    let address = node.settings().api.unwrap_or(DEFAULT_API_ADDRESS);
    let listener = bind_listener(address).with_context(|| {
        format!("cannot listen on the API address {address}; choose another with --api")
    })?;
    let address = listener.local_addr()?;
    if let Err(error) = directory.write_api_address(address) {
        tracing::warn!(%error, "client commands will need --api-url");
    }
    if !address.ip().is_loopback() {
        tracing::warn!(%address, "the API is reachable from other machines, and its token is sent unencrypted");
    }
    let listener = listener.tap_io(|stream| drop(configure_stream(stream)));
    let router = build_router(node.clone(), directory.read_api_token()?);
    let node = node.clone();
    let server = async move {
        serve_connections(listener, router, node.wait_until_stopped()).await;
        Ok(())
    };
    Ok((address, server))
}

fn configure_stream(stream: &tokio::net::TcpStream) -> std::io::Result<()> {
    /// Linux otherwise accepts a write only once a third of its send buffer is free. A slow client takes longer
    /// to read that than the timeout of an idle response.
    const MAX_UNSENT_BYTES: u32 = 32 << 10;
    stream.set_nodelay(true)?;
    limit_unsent_bytes(stream, MAX_UNSENT_BYTES)
}

#[cfg(all(test, target_os = "linux"))]
mod stream_tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_queues_few_bytes_for_a_client_that_does_not_read() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let client = tokio::net::TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(32 << 10).unwrap();
        let _client = client
            .connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        configure_stream(&stream).unwrap();
        stream.writable().await.unwrap();
        let byte_count: usize = std::iter::from_fn(|| stream.try_write(&[0; 4096]).ok()).sum();
        assert!(byte_count < 256 << 10, "{byte_count} bytes are queued");
    }
}
