//! The private network namespace of `--packets`, and the TUN device in it.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::{fs::OpenOptionsExt, process::CommandExt};
use std::process::Command;

use anyhow::{Context, ensure};
use tokio::io::{Interest, unix::AsyncFd};

use crate::subnet::TUNNEL_SUBNET_NUMBER;

/// Holds the id of the process that has entered a namespace, so that a child does not take it as its own.
const MARKER_VARIABLE: &str = "KUMO_NAMESPACE_PID";
const UNSHARE_OPTIONS: [&str; 4] = ["--map-current-user", "--keep-caps", "--net", "--"];
const DEVICE_NAME: &str = "kumo0";
const REQUIREMENTS: &str =
    "--packets needs user namespaces, /dev/net/tun, and the programs unshare and ip";

fn is_in_namespace() -> bool {
    std::env::var(MARKER_VARIABLE) == Ok(std::process::id().to_string())
}

/// Executes this process's command line again in a new user and network namespace, unless it has done so.
pub(super) fn enter_namespace() -> anyhow::Result<()> {
    if is_in_namespace() {
        return run_ip("link set lo up").context(REQUIREMENTS);
    }
    // After `exec`, a refusal could not be explained.
    run_program(Command::new("unshare").args(UNSHARE_OPTIONS).arg("true")).context(REQUIREMENTS)?;
    let error = Command::new("unshare")
        .args(UNSHARE_OPTIONS)
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(MARKER_VARIABLE, std::process::id().to_string())
        .exec();
    Err(error).context(REQUIREMENTS)
}

/// Returns a nonblocking TUN device that gets the tunnel subnet's packets.
pub(super) fn create_device() -> anyhow::Result<AsyncFd<File>> {
    ensure!(is_in_namespace(), "this command does not support --packets");
    let configure = || {
        let device = open_device().context("cannot create a TUN device")?;
        let path = format!("/proc/sys/net/ipv4/conf/{DEVICE_NAME}/route_localnet");
        fs::write(&path, "1").with_context(|| format!("cannot write {path}"))?;
        // The long queue holds the packets that arrive while the emulator has no core.
        run_ip(&format!("link set {DEVICE_NAME} txqueuelen 16384 up"))?;
        run_ip(&format!(
            "route add 127.{TUNNEL_SUBNET_NUMBER}.0.0/16 dev {DEVICE_NAME} table local"
        ))?;
        anyhow::Ok(device)
    };
    configure().context(REQUIREMENTS)
}

#[allow(unsafe_code)]
fn open_device() -> io::Result<AsyncFd<File>> {
    let device = File::options()
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK)
        .open("/dev/net/tun")?;
    // SAFETY: `ifreq` has only integers and raw pointers, for which zero is valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(DEVICE_NAME.bytes()) {
        *target = byte as _;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: `device` is open, and `TUNSETIFF` reads and writes one `ifreq`.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: `device` owns its descriptor, and the `AsyncFd` owns `device`.
    Ok(unsafe { AsyncFd::register_with_interest(device, Interest::READABLE) }?)
}

fn run_ip(arguments: &str) -> anyhow::Result<()> {
    run_program(Command::new("ip").args(arguments.split(' ')))
}

fn run_program(command: &mut Command) -> anyhow::Result<()> {
    let output = (command.output()).with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        message.trim()
    );
    Ok(())
}
