//! Conversions for calls of the Windows API.

use std::ffi::OsStr;
use std::io;
use std::os::windows::ffi::OsStrExt;

/// Returns `text` as UTF-16 with a terminating zero.
pub fn encode_wide_string(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// Converts the `BOOL` of a call that sets the thread's last error.
pub fn check_success(is_successful: i32) -> io::Result<()> {
    match is_successful {
        0 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// Converts the result of a call that returns its error code.
pub fn check_error_code(code: u32) -> io::Result<()> {
    match code {
        0 => Ok(()),
        _ => Err(io::Error::from_raw_os_error(code as i32)),
    }
}
