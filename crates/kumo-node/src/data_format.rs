//! The format version of a data directory, which keeps an older program from opening newer data.
//!
//! It is the `version` in `identity.json`, which every release checks before it changes any file.

use std::{fs, io, path::Path};

use serde_json::Value;

use crate::{SetupError, directory::write_private_file};

/// The version that this release writes. Releases up to 0.2.0 have version 1, 0.3.0 has 2, and 0.4.0 has 3.
pub(crate) const FORMAT_VERSION: u64 = 4;

/// Fails unless this release reads data of `version`.
pub(crate) fn check_format_version(version: u64) -> Result<(), String> {
    match version {
        1..=FORMAT_VERSION => Ok(()),
        _ => Err(format!(
            "version is {version}; this program reads versions 1 to {FORMAT_VERSION}, so run a newer release"
        )),
    }
}

/// Durably raises the version in the identity file at `path`, if that exists. It must precede every other change of
/// the directory: after a crash, the data is then either untouched or refused by older programs.
pub(crate) fn raise_format_version(path: &Path) -> Result<(), SetupError> {
    let Some((text, mut identity)) = read_outdated_identity(path)? else {
        return Ok(());
    };
    identity["version"] = FORMAT_VERSION.into();
    // The file may be a symbolic link to another volume, where the key must stay.
    let target = fs::canonicalize(path).map_err(SetupError::for_file(path))?;
    match write_private_file(&target, &format!("{identity:#}\n")) {
        Err(error) if error.is_disk_full() => {
            overwrite_version(&target, &text, &identity).map_err(|_| error)?
        }
        result => result?,
    }
    tracing::info!("raised the data format version to {FORMAT_VERSION}");
    Ok(())
}

/// Turns `text`, the content of the file at `path`, into `identity` by overwriting one digit, which needs no disk space.
fn overwrite_version(path: &Path, text: &str, identity: &Value) -> io::Result<()> {
    let digit = FORMAT_VERSION.to_string();
    let mut offsets = (text.match_indices(|character: char| character.is_ascii_digit()))
        .map(|(offset, _)| offset);
    let offset = offsets.find(|&offset| {
        let new_text = [&text[..offset], &digit, &text[offset + 1..]].concat();
        serde_json::from_str::<Value>(&new_text).is_ok_and(|value| value == *identity)
    });
    let offset = offset.ok_or(io::ErrorKind::InvalidData)?;
    let file = fs::File::options().write(true).open(path)?;
    kumo_platform::write_all_at(&file, digit.as_bytes(), offset as u64)?;
    file.sync_all()
}

/// The text and the value of the identity file at `path`, if it exists and has an earlier version.
pub(crate) fn read_outdated_identity(path: &Path) -> Result<Option<(String, Value)>, SetupError> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(SetupError::for_file(path))?,
    };
    let identity: Value =
        serde_json::from_str(&text).map_err(|cause| SetupError::invalid_file(path, cause))?;
    let version = identity["version"].as_u64().unwrap_or(0);
    check_format_version(version).map_err(|cause| SetupError::invalid_file(path, cause))?;
    Ok((version < FORMAT_VERSION).then_some((text, identity)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overwriting_the_version_changes_one_byte() {
        let format_identity = |version: u64| {
            format!(r#"{{"key": "1a2", "genesis": {{"version": 1}}, "version": {version}}}"#)
        };
        let expected = format_identity(FORMAT_VERSION);
        for old_text in (1..FORMAT_VERSION).map(format_identity) {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(file.path(), &old_text).unwrap();
            let identity = serde_json::from_str(&expected).unwrap();
            overwrite_version(file.path(), &old_text, &identity).unwrap();
            assert_eq!(fs::read_to_string(file.path()).unwrap(), expected);
        }
    }
}
