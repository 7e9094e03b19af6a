//! Exports the bundle of a node whose secret key is lost. Its entries are signed already.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use kumo_view::Application;

use super::RecoveryError;
use crate::directory::RunMode;
use crate::{DataDirectory, Node, Settings, SetupError};

const COPY_DIRECTORY: &str = "keyless-export";

/// Writes the bundle of the stopped node in `directory` to `output_path`, without reading a secret. Returns
/// the number of records. A node with a new key opens a copy of the data, so the original stays usable.
pub async fn export_without_key(
    directory: &DataDirectory,
    application: impl Application,
    output_path: &Path,
) -> Result<u64, RecoveryError> {
    let identity = directory.generate_substitute_identity()?;
    let settings = Settings {
        listen: Some((Ipv4Addr::LOCALHOST, 0).into()),
        discovery: Some(false),
        configured_peers_only: Some(true),
        accepted_takeovers: directory.read_settings()?.accepted_takeovers,
        ..Settings::default()
    };
    let _lock = directory.lock()?;
    let copy = DataDirectory::new(directory.path().join(COPY_DIRECTORY));
    let remove_copy = || std::fs::remove_dir_all(copy.path());
    // An interrupted export leaves its copy.
    if copy.path().exists() {
        remove_copy().map_err(SetupError::for_file(copy.path()))?;
    }
    let result = async {
        kumo_platform::copy_path(&directory.data_path(), &copy.prepare_data_path()?)
            .map_err(SetupError::for_file(copy.path()))?;
        let copy = copy.clone().with_run_mode(RunMode::Download);
        let node = Node::start_with(&copy, identity, Arc::new(application), settings, 0)?;
        let result = node.save_bundle(Default::default(), output_path).await;
        node.shutdown().await?;
        result
    }
    .await;
    let removal = remove_copy().map_err(SetupError::for_file(copy.path()));
    let record_count = result?;
    removal?;
    Ok(record_count)
}
