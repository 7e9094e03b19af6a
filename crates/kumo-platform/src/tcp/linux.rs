//! The TCP options that only Linux has.

use std::io;
use std::time::Duration;

use tokio::net::TcpStream;

/// Selects the congestion control BBR, on Linux.
pub fn request_bbr(stream: &TcpStream) -> io::Result<()> {
    socket2::SockRef::from(stream).set_tcp_congestion(b"bbr")
}

/// Limits the unsent bytes in the kernel's queue, on Linux.
pub fn limit_unsent_bytes(stream: &TcpStream, byte_count: u32) -> io::Result<()> {
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(byte_count)
}

/// Returns the kernel's smoothed round trip, on Linux.
pub fn query_round_trip(stream: &TcpStream) -> Option<Duration> {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(stream);
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `length` bytes of it.
    #[allow(unsafe_code)]
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (value, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as _);
        let result = libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            value,
            &mut length,
        );
        (result == 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
    }
}

/// Limits the retransmission timeout, from Linux 6.15 on.
pub fn set_max_retransmission_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(stream);
    let timeout_ms = timeout.as_millis() as libc::c_int;
    let (value, length) = (
        (&raw const timeout_ms).cast(),
        size_of_val(&timeout_ms) as _,
    );
    // SAFETY: `stream` keeps the descriptor open, and `value` points to `length` readable bytes.
    #[allow(unsafe_code)]
    let result =
        unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) };
    (result == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}
