//! Positional access, durability and identity of files.

use std::fs::File;
use std::io;
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::time::Duration;

use windows_sys::Win32::Foundation::{
    ERROR_CRC, ERROR_DEVICE_HARDWARE_ERROR, ERROR_FILE_CORRUPT, ERROR_IO_DEVICE, ERROR_READ_FAULT,
    ERROR_SECTOR_NOT_FOUND,
};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_ADD_FILE, FILE_ADD_SUBDIRECTORY, FILE_BASIC_INFO,
    FILE_FLAG_BACKUP_SEMANTICS, FILE_READ_ATTRIBUTES, FileBasicInfo, GetFileInformationByHandle,
    GetFileInformationByHandleEx,
};

use super::ffi::check_success;
use crate::FileIdentity;

/// 1970 as a file time, which counts intervals of 100 ns from 1601.
const UNIX_EPOCH_FILE_TIME: u64 = 116_444_736_000_000_000;

/// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let mut index = 0;
    while index < buffer.len() {
        match file.seek_read(&mut buffer[index..], offset + index as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => index += byte_count,
        }
    }
    Ok(())
}

/// Writes all of `bytes` at `offset`.
pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let mut index = 0;
    while index < bytes.len() {
        match file.seek_write(&bytes[index..], offset + index as u64)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => index += byte_count,
        }
    }
    Ok(())
}

/// Opens the directory at `path` for [`File::sync_all`].
pub fn open_directory(path: &Path) -> io::Result<File> {
    // `FlushFileBuffers` needs either right. In the root of a system drive, users have only the second.
    open_path(path, FILE_ADD_FILE).or_else(|_| open_path(path, FILE_ADD_SUBDIRECTORY))
}

/// Whether `error`, from a read, means that the medium or the file system cannot supply the stored bytes.
pub fn is_media_error(error: &io::Error) -> bool {
    let codes = [
        ERROR_CRC,
        ERROR_DEVICE_HARDWARE_ERROR,
        ERROR_FILE_CORRUPT,
        ERROR_IO_DEVICE,
        ERROR_READ_FAULT,
        ERROR_SECTOR_NOT_FOUND,
    ];
    (error.raw_os_error()).is_some_and(|code| codes.contains(&(code as u32)))
}

/// Call it after a failed sync. It has an effect only on Linux.
pub fn drop_cached_pages(_file: &File) -> io::Result<()> {
    Ok(())
}

/// Returns the identity of an open file.
pub fn read_file_identity(file: &File) -> io::Result<FileIdentity> {
    let mut ids = BY_HANDLE_FILE_INFORMATION::default();
    let mut times = FILE_BASIC_INFO::default();
    let (handle, length) = (file.as_raw_handle(), size_of_val(&times) as u32);
    // SAFETY: `file` keeps the handle open, and each output has the type and size that its call expects.
    unsafe {
        check_success(GetFileInformationByHandle(handle, &mut ids))?;
        check_success(GetFileInformationByHandleEx(
            handle,
            FileBasicInfo,
            (&raw mut times).cast(),
            length,
        ))?;
    }
    let interval_count = (times.ChangeTime as u64).saturating_sub(UNIX_EPOCH_FILE_TIME);
    Ok(FileIdentity {
        device_id: ids.dwVolumeSerialNumber.into(),
        file_id: u64::from(ids.nFileIndexHigh) << 32 | u64::from(ids.nFileIndexLow),
        changed_at: Duration::from_nanos(interval_count) * 100,
    })
}

/// Returns the identity of the file or directory at `path`.
pub fn read_path_identity(path: &Path) -> io::Result<FileIdentity> {
    read_file_identity(&open_path(path, FILE_READ_ATTRIBUTES)?)
}

/// Sets the modification time and the change time of the file at `path` to the present, as a write does.
pub fn update_file_times(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.set_modified(std::time::SystemTime::now())
}

/// The lock is on a separate file: Windows locks no directory, and a file's lock blocks its other handles.
pub fn open_lock_file(path: &Path) -> io::Result<File> {
    let path = match path.metadata()?.is_dir() {
        true => path.join("lock"),
        false => path.with_added_extension("lock"),
    };
    File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
}

fn open_path(path: &Path, access: u32) -> io::Result<File> {
    File::options()
        .access_mode(access)
        .custom_flags(FILE_FLAG_BACKUP_SEMANTICS)
        .open(path)
}
