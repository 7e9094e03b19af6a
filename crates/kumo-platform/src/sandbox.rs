//! What an app supplies to a process in its sandbox, which has neither `/etc/resolv.conf` nor `/dev/shm`.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

type HostResolver = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

struct Sandbox {
    runtime_directory: PathBuf,
    resolve_host: Box<HostResolver>,
}

static SANDBOX: OnceLock<Sandbox> = OnceLock::new();

/// Makes this process resolve host names with `resolve_host`, and keep its boot markers under `runtime_root`.
/// It deletes the directories of earlier boots there. A second call fails.
pub fn enter_sandbox(
    runtime_root: &Path,
    resolve_host: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static,
) -> io::Result<()> {
    let sandbox = Sandbox {
        runtime_directory: prepare_boot_directory(runtime_root, crate::read_boot_id().ok())?,
        resolve_host: Box::new(resolve_host),
    };
    (SANDBOX.set(sandbox)).map_err(|_| io::Error::other("the process has a sandbox already"))
}

/// Without a `boot_id`, every start counts as a reboot.
fn prepare_boot_directory(root: &Path, boot_id: Option<String>) -> io::Result<PathBuf> {
    const PREFIX: &str = "boot-";
    let path = root.join([PREFIX, boot_id.as_deref().unwrap_or("unknown")].concat());
    crate::create_private_directory(root)?;
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        let is_current = boot_id.is_some() && entry.path() == path;
        if !is_current && entry.file_name().to_string_lossy().starts_with(PREFIX) {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(path)
}

/// Returns a directory for this user's boot markers. It does not depend on the environment.
pub fn get_user_runtime_directory() -> PathBuf {
    match SANDBOX.get() {
        Some(sandbox) => sandbox.runtime_directory.clone(),
        None => crate::system::boot::get_user_runtime_directory(),
    }
}

/// Resolves `HOST:PORT`. It may block for many seconds.
pub fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match (SANDBOX.get(), address.rsplit_once(':')) {
        (Some(sandbox), Some((host, port))) if address.parse::<SocketAddr>().is_err() => {
            let port = port.parse().map_err(io::Error::other)?;
            let ips = (sandbox.resolve_host)(host)?.into_iter();
            Ok(ips.map(|ip| SocketAddr::new(ip, port)).collect())
        }
        _ => address.to_socket_addrs().map(Vec::from_iter),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_directories_of_other_boots_are_deleted() {
        let root = tempfile::tempdir().unwrap();
        let prepare = |id: &str| prepare_boot_directory(root.path(), Some(id.to_owned())).unwrap();
        let (first, unrelated) = (prepare("1"), root.path().join("unrelated"));
        for path in [&first, &unrelated] {
            fs::create_dir(path).unwrap();
        }
        assert!(prepare("1").exists());
        prepare("2");
        assert!(!first.exists() && unrelated.exists());
    }
}
