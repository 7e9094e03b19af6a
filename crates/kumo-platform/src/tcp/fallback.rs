//! Other systems than Linux keep their default TCP options.

use std::io;
use std::time::Duration;

use tokio::net::TcpStream;

/// Has an effect only on Linux.
pub fn request_bbr(_: &TcpStream) -> io::Result<()> {
    Ok(())
}

/// Has an effect only on Linux.
pub fn limit_unsent_bytes(_: &TcpStream, _: u32) -> io::Result<()> {
    Ok(())
}

/// Returns a value only on Linux.
pub fn query_round_trip(_: &TcpStream) -> Option<Duration> {
    None
}

/// Has an effect only on Linux.
pub fn set_max_retransmission_timeout(_: &TcpStream, _: Duration) -> io::Result<()> {
    Ok(())
}
