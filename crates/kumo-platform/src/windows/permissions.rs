//! Files that only this user, the system and administrators can access.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION,
    SetFileSecurityW, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::FILE_SHARE_DELETE;
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::ffi::{check_success, encode_wide_string};

/// Creates `path` for this user only, and its missing parents. An existing directory is unchanged.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(path)?;
    restrict_directory(path)
}

/// Restricts the existing directory at `path`, and the files created in it later, to this user.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    restrict_access(path, "OICI")
}

/// Creates a file for this user only, and opens it for writing. Fails if `path` exists.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    // The share mode permits a rename, and no reader before the access list is set.
    let file = File::options()
        .write(true)
        .create_new(true)
        .share_mode(FILE_SHARE_DELETE)
        .open(path)?;
    restrict_access(path, "")?;
    Ok(file)
}

/// Opens the boot marker at `path` for writing. If it is missing, it inherits its directory's access list.
pub fn open_marker_file(path: &Path) -> io::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
}

/// Returns `None`: the owner of a runtime directory cannot forge a boot marker, since its record is in
/// this user's registry.
pub fn find_foreign_owner(_path: &Path) -> io::Result<Option<u32>> {
    Ok(None)
}

/// Replaces the access list of `path`. `inheritance` has the SDDL flags of each entry.
fn restrict_access(path: &Path, inheritance: &str) -> io::Result<()> {
    let entries =
        [&read_user_sid()?, "SY", "BA"].map(|sid| format!("(A;{inheritance};FA;;;{sid})"));
    let text = encode_wide_string(format!("D:P{}", entries.concat()));
    // Only the canonical form may exceed 260 characters.
    let path = encode_wide_string(fs::canonicalize(path)?);
    let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
    let mut descriptor = null_mut();
    // SAFETY: both strings are terminated, and `descriptor` is freed once, after its last use.
    unsafe {
        check_success(ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor,
            null_mut(),
        ))?;
        let result = check_success(SetFileSecurityW(path.as_ptr(), parts, descriptor));
        LocalFree(descriptor);
        result
    }
}

fn read_user_sid() -> io::Result<String> {
    // A `TOKEN_USER`, followed by its SID of at most 68 bytes.
    let mut buffer = [0_usize; 32];
    let mut length = size_of_val(&buffer) as u32;
    let (mut token, mut text) = (null_mut(), null_mut());
    // SAFETY: `buffer` is aligned and has `length` bytes. Each output is used only after its call has
    // succeeded, and is released once.
    unsafe {
        check_success(OpenProcessToken(
            GetCurrentProcess(),
            TOKEN_QUERY,
            &mut token,
        ))?;
        let token = OwnedHandle::from_raw_handle(token);
        let user = buffer.as_mut_ptr().cast::<TOKEN_USER>();
        check_success(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            user.cast(),
            length,
            &mut length,
        ))?;
        check_success(ConvertSidToStringSidA((*user).User.Sid, &mut text))?;
        let sid = CStr::from_ptr(text.cast()).to_string_lossy().into_owned();
        LocalFree(text.cast());
        Ok(sid)
    }
}
