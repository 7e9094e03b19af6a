//! The format version of a data directory, which keeps an older program from opening newer data.
//!
//! It is the `version` in `identity.json`, which every release checks before it changes any file.

use std::{fs, io, path::Path};

use serde_json::Value;

use crate::{SetupError, directory::write_private_file};

/// The version that this release writes. Releases up to 0.2.0 have version 1.
pub(crate) const FORMAT_VERSION: u64 = 2;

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
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(SetupError::for_file(path))?,
    };
    let mut identity: Value =
        serde_json::from_str(&text).map_err(|cause| SetupError::invalid_file(path, cause))?;
    let version = identity["version"].as_u64().unwrap_or(0);
    check_format_version(version).map_err(|cause| SetupError::invalid_file(path, cause))?;
    if version < FORMAT_VERSION {
        identity["version"] = FORMAT_VERSION.into();
        // The file may be a symbolic link to another volume, where the key must stay.
        let target = fs::canonicalize(path).map_err(SetupError::for_file(path))?;
        write_private_file(&target, &format!("{identity:#}\n"))?;
        tracing::info!("raised the data format version from {version} to {FORMAT_VERSION}");
    }
    Ok(())
}
