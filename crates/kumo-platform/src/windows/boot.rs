//! State that lasts until the next reboot, in a volatile registry key of the user.
//!
//! Windows never stores such a key, so no backup has it. It ends with the user's last session, also in a
//! shutdown with Fast Startup, which the kernel's boot time and its counter of boots survive.

use std::ffi::{OsStr, OsString};
use std::os::windows::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::ptr::{null, null_mut};
use std::time::Duration;
use std::{env, io};

use windows_sys::Win32::Foundation::ERROR_CHILD_MUST_BE_VOLATILE;
use windows_sys::Win32::System::Registry::{
    HKEY, HKEY_CURRENT_USER, KEY_QUERY_VALUE, KEY_SET_VALUE, REG_BINARY, REG_OPTION_NON_VOLATILE,
    REG_OPTION_VOLATILE, RegCloseKey, RegCreateKeyExW, RegQueryValueExW, RegSetValueExW,
};
use windows_sys::Win32::System::SystemInformation::GetTickCount64;

use super::ffi::{check_error_code, encode_wide_string};

const KEY_PATH: &str = r"Software\kumo-boot";
/// Fits the longest path.
const MAX_VALUE_BYTES: usize = 1 << 16;

/// Returns the time since the boot, including sleep and hibernation. Nobody can set this clock.
pub fn read_boot_clock() -> Duration {
    // SAFETY: the call has no arguments and no preconditions.
    Duration::from_millis(unsafe { GetTickCount64() })
}

/// Returns a random id that all processes of this user share until a reboot or the user's logoff.
pub fn read_boot_id() -> io::Result<String> {
    let key = Key::open_volatile()?;
    // An import of the registry would recreate the key as a stored one, which accepts a stored subkey.
    let subkey = Key::open(&format!(r"{KEY_PATH}\stored"), REG_OPTION_NON_VOLATILE);
    if !subkey.is_err_and(|error| error.raw_os_error() == Some(ERROR_CHILD_MUST_BE_VOLATILE as i32))
    {
        return Err(io::Error::other(format!(
            r"registry key HKCU\{KEY_PATH} is not volatile; delete it"
        )));
    }
    let name = OsStr::new("boot-id");
    match key.read_value(name) {
        // If two processes race, one id is replaced, and the next start of its node counts as a reboot.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let mut id = [0; 16];
            getrandom::fill(&mut id).map_err(|error| io::Error::other(error.to_string()))?;
            key.write_value(name, &id)?;
            key.read_value(name).map(hex::encode)
        }
        result => result.map(hex::encode),
    }
}

/// Returns a directory for this user's boot markers.
pub fn get_user_runtime_directory() -> PathBuf {
    env::var_os("LOCALAPPDATA").map_or_else(env::temp_dir, |path| Path::new(&path).join("Temp"))
}

/// Returns the target of the last [`write_marker_link`] for `link`.
pub fn read_marker_link(link: &Path) -> Option<PathBuf> {
    let bytes = read_record(link).ok()?;
    let units = bytes
        .as_chunks()
        .0
        .iter()
        .map(|unit| u16::from_le_bytes(*unit));
    Some(OsString::from_wide(&units.collect::<Vec<_>>()).into())
}

/// Points `link` at the boot marker at `target`. A symbolic link would need a privilege.
pub fn write_marker_link(link: &Path, target: &Path) -> io::Result<()> {
    let bytes = target.as_os_str().encode_wide().flat_map(u16::to_le_bytes);
    record_marker_content(link, &bytes.collect::<Vec<_>>())
}

/// Records a boot marker's next content outside the file system, because a copy of a file can keep its
/// change time.
pub fn record_marker_content(path: &Path, content: &[u8]) -> io::Result<()> {
    Key::open_volatile()?.write_value(path.file_name().unwrap_or_default(), content)
}

/// Compares a boot marker's content with that of [`record_marker_content`], if there is a record.
pub fn matches_marker_record(path: &Path, content: &[u8]) -> Option<bool> {
    match read_record(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        result => Some(result.is_ok_and(|record| record == content)),
    }
}

fn read_record(path: &Path) -> io::Result<Vec<u8>> {
    Key::open_volatile()?.read_value(path.file_name().unwrap_or_default())
}

struct Key(HKEY);

impl Key {
    fn open_volatile() -> io::Result<Self> {
        Self::open(KEY_PATH, REG_OPTION_VOLATILE)
    }

    /// Opens the user's key at `path`, or creates it with `options`.
    fn open(path: &str, options: u32) -> io::Result<Self> {
        let path = encode_wide_string(path);
        let mut key = null_mut();
        // SAFETY: `path` is terminated, and `key` is writable.
        check_error_code(unsafe {
            RegCreateKeyExW(
                HKEY_CURRENT_USER,
                path.as_ptr(),
                0,
                null(),
                options,
                KEY_QUERY_VALUE | KEY_SET_VALUE,
                null(),
                &mut key,
                null_mut(),
            )
        })?;
        Ok(Self(key))
    }

    fn read_value(&self, name: &OsStr) -> io::Result<Vec<u8>> {
        let name = encode_wide_string(name);
        let mut value = vec![0; MAX_VALUE_BYTES];
        let mut length = value.len() as u32;
        // SAFETY: the key is open, `name` is terminated, and `value` has `length` bytes.
        check_error_code(unsafe {
            RegQueryValueExW(
                self.0,
                name.as_ptr(),
                null(),
                null_mut(),
                value.as_mut_ptr(),
                &mut length,
            )
        })?;
        value.truncate(length as usize);
        Ok(value)
    }

    fn write_value(&self, name: &OsStr, value: &[u8]) -> io::Result<()> {
        let (name, length) = (encode_wide_string(name), value.len() as u32);
        // The pointer of an empty slice is dangling, which the call rejects.
        let data = if value.is_empty() {
            null()
        } else {
            value.as_ptr()
        };
        // SAFETY: the key is open, `name` is terminated, and `value` has `length` bytes.
        check_error_code(unsafe {
            RegSetValueExW(self.0, name.as_ptr(), 0, REG_BINARY, data, length)
        })
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        // SAFETY: the key is open, and is not used again.
        unsafe { RegCloseKey(self.0) };
    }
}
