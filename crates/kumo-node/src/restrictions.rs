//! The node's copy of the [restrictions](kumo_view::Application::list_restrictions) of its view.
//!
//! Other members rely on this node to obey them. The copy is outside the node's directory, so a restore of that leaves it.
//! A stored version that the view lacks therefore shows a restore, even if nothing else does.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kumo_view::{Restriction, ViewHandle};

use crate::SetupError;
use crate::directory::{create_private_directory, sync_directory, write_private_file};

pub(crate) struct RestrictionRecord {
    path: Option<PathBuf>,
    /// The result of the last read or successful write.
    stored: Vec<Restriction>,
}

impl RestrictionRecord {
    /// Reads the file at `path`, and passes its restrictions to `view`.
    pub fn open(path: Option<PathBuf>, view: &ViewHandle) -> Self {
        let stored = (path.as_deref().map_or(Ok(Vec::new()), read_restrictions))
            .inspect_err(|error| tracing::warn!(?path, "cannot read the restrictions: {error}"))
            .unwrap_or_default();
        view.set_restrictions(&stored);
        Self { path, stored }
    }

    /// Returns the stored restrictions that `restrictions` lacks, or has in an earlier version.
    pub fn list_missing(&self, restrictions: &[Restriction]) -> Vec<Restriction> {
        let missing = (self.stored.iter()).filter(|stored| is_missing(stored, restrictions));
        missing.cloned().collect()
    }

    /// Durably replaces the restrictions. Returns a status problem if that fails, and the file lacks a version.
    pub async fn store_restrictions(&mut self, restrictions: Vec<Restriction>) -> Option<String> {
        let path = self.path.clone().filter(|_| restrictions != self.stored)?;
        let content = serde_json::to_string(&restrictions).expect("a restriction is valid JSON");
        let error = match tokio::task::spawn_blocking(move || write_record(&path, &content)).await {
            Ok(Ok(())) => {
                self.stored = restrictions;
                return None;
            }
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        // Nothing acknowledges a restriction of version 0.
        let mut versioned = (restrictions.iter()).filter(|restriction| restriction.version > 0);
        versioned.any(|restriction| is_missing(restriction, &self.stored)).then(|| {
            format!(
                "this node neither acknowledges a protection nor divides protected stock until it can write to \
                 XDG_STATE_HOME; free space there, or set that variable to a writable directory: {error}"
            )
        })
    }
}

fn is_missing(restriction: &Restriction, restrictions: &[Restriction]) -> bool {
    Some(restriction.version) > Restriction::find_version(restrictions, &restriction.name)
}

fn read_restrictions(path: &Path) -> io::Result<Vec<Restriction>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        content => Ok(serde_json::from_slice(&content?)?),
    }
}

/// Durably deletes the file at `path`, if there is one.
pub(crate) fn remove_record(path: &Path) -> Result<(), SetupError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(SetupError::for_file(path))?,
    }
    path.parent().map_or(Ok(()), sync_directory)
}

fn write_record(path: &Path, content: &str) -> Result<(), SetupError> {
    create_private_directory(path.parent().expect("the record is in a directory"))?;
    write_private_file(path, content)
}
