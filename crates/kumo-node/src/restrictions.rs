//! The node's copy of the [restrictions](kumo_view::Application::list_restrictions) of its view.
//!
//! Other members rely on this node to obey them. The copy is outside the node's directory, so a restore of that leaves it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kumo_view::ViewHandle;

use crate::SetupError;
use crate::directory::{create_private_directory, write_private_file};

pub(crate) struct RestrictionRecord {
    path: Option<PathBuf>,
    /// The names of the last read or write.
    stored_names: Vec<String>,
}

impl RestrictionRecord {
    /// Reads the file at `path`, and passes its names to `view`.
    pub fn open(path: Option<PathBuf>, view: &ViewHandle) -> Self {
        let stored_names = (path.as_deref().map_or(Ok(Vec::new()), read_names))
            .inspect_err(|error| tracing::warn!(?path, "cannot read the restrictions: {error}"))
            .unwrap_or_default();
        view.set_restrictions(&stored_names);
        Self { path, stored_names }
    }

    /// Durably replaces the names. Like the growth record, the file only adds evidence, so a node works without it.
    pub async fn store_names(&mut self, names: Vec<String>) {
        let Some(path) = self.path.clone().filter(|_| names != self.stored_names) else {
            return;
        };
        // A failure is not repeated until the names change.
        self.stored_names.clone_from(&names);
        if let Ok(Err(error)) =
            tokio::task::spawn_blocking(move || write_names(&path, &names)).await
        {
            tracing::warn!("cannot store the restrictions under XDG_STATE_HOME: {error}");
        }
    }
}

fn read_names(path: &Path) -> io::Result<Vec<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        content => Ok(serde_json::from_slice(&content?)?),
    }
}

fn write_names(path: &Path, names: &[String]) -> Result<(), SetupError> {
    create_private_directory(path.parent().expect("the record is in a directory"))?;
    write_private_file(path, &serde_json::Value::from(names).to_string())
}
