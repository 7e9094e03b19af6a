//! TCP sockets.

#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "fallback.rs")]
mod options;

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket};

pub use self::options::{
    limit_unsent_bytes, query_round_trip, request_bbr, set_max_retransmission_timeout,
};

const LISTEN_BACKLOG: u32 = 1024;

/// Creates a socket of the family of `address`.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    }
}

/// Binds a socket whose port a restarted process can use again at once.
pub fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = create_socket(address)?;
    // That is the default on Windows, where the option would let two processes listen on one port.
    socket.set_reuseaddr(cfg!(unix))?;
    socket.bind(address)?;
    Ok(socket)
}

/// Listens on `address`, with a socket of [`bind_socket`].
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    bind_socket(address)?.listen(LISTEN_BACKLOG)
}
