//! State that lasts until the next reboot.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// Returns the kernel's random id of this boot.
#[cfg(not(target_os = "macos"))]
pub fn read_boot_id() -> io::Result<String> {
    let text = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    parse_boot_id(&text)
}

/// Returns the kernel's random id of this boot.
#[cfg(target_os = "macos")]
pub fn read_boot_id() -> io::Result<String> {
    let mut buffer = [0_u8; 64];
    let mut length = buffer.len();
    // SAFETY: the kernel writes at most `length` bytes to `buffer`.
    #[allow(unsafe_code)]
    let result = unsafe {
        libc::sysctlbyname(
            c"kern.bootsessionuuid".as_ptr(),
            buffer.as_mut_ptr().cast(),
            &mut length,
            std::ptr::null_mut(),
            0,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    parse_boot_id(String::from_utf8_lossy(&buffer).trim_end_matches('\0'))
}

/// Returns the time since the boot, including suspension. Nobody can set this clock.
pub fn read_boot_clock() -> Duration {
    #[cfg(not(target_os = "macos"))]
    let clock = rustix::time::ClockId::Boottime;
    #[cfg(target_os = "macos")]
    let clock = rustix::time::ClockId::Monotonic;
    let time = rustix::time::clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// A container can mask the id with an empty file, which would be the same after every reboot.
fn parse_boot_id(text: &str) -> io::Result<String> {
    match text.trim() {
        "" => Err(io::Error::other("the kernel's boot id is empty")),
        id => Ok(id.to_owned()),
    }
}

/// Returns a directory for this user's boot markers. It does not depend on the environment.
pub fn get_user_runtime_directory() -> PathBuf {
    let parent = Some(Path::new("/dev/shm")).filter(|path| path.is_dir());
    let name = format!("kumo-{}", rustix::process::geteuid().as_raw());
    parent.unwrap_or(Path::new("/tmp")).join(name)
}

/// Returns the target of the last [`write_marker_link`] for `link`.
pub fn read_marker_link(link: &Path) -> Option<PathBuf> {
    fs::read_link(link).ok()
}

/// Points `link` at the boot marker at `target`.
pub fn write_marker_link(link: &Path, target: &Path) -> io::Result<()> {
    if link.is_symlink() {
        fs::remove_file(link)?;
    }
    std::os::unix::fs::symlink(target, link)
}

/// Records a boot marker's next content outside the file system, where a copy of a file can keep its
/// change time. That is the case only on Windows.
pub fn record_marker_content(_path: &Path, _content: &[u8]) -> io::Result<()> {
    Ok(())
}

/// Compares a boot marker's content with that of [`record_marker_content`], if there is a record.
pub fn matches_marker_record(_path: &Path, _content: &[u8]) -> Option<bool> {
    None
}

#[cfg(test)]
mod tests {
    use super::parse_boot_id;

    #[test]
    fn a_masked_boot_id_is_an_error() {
        for text in ["", "\n", " \n"] {
            let message = parse_boot_id(text).unwrap_err().to_string();
            assert_eq!(message, "the kernel's boot id is empty");
        }
        assert_eq!(parse_boot_id("3f2a-77c1\n").unwrap(), "3f2a-77c1");
    }
}
