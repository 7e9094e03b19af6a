//! A backup directory: bundles of which each continues the previous one.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use kumo_node::{BundleError, BundleKey, Node};
use serde::de::DeserializeOwned;

use super::keys::{find_key, find_last_key};
use super::{BUFFER_BYTES, ExportRequest, download_bundle, import_series};
use crate::client::Client;

/// Overlapping exports would give two bundles one number.
const LOCK_FILE_NAME: &str = ".lock";

/// One bundle of the directory, as its file name describes it.
struct Increment {
    /// Its index in the series.
    number: usize,
    /// The index and the hash of its last checkpoint.
    last_index: u64,
    last_hash: String,
}

impl Increment {
    fn parse_name(name: &str) -> Option<Self> {
        let (number, rest) = name.strip_suffix(".kumo")?.split_once('-')?;
        let (last_index, last_hash) = rest.split_once('-')?;
        let increment = Self {
            number: number.parse().ok()?,
            last_index: last_index.parse().ok()?,
            last_hash: last_hash.to_owned(),
        };
        (increment.format_name() == name).then_some(increment)
    }

    fn format_name(&self) -> String {
        format!(
            "{:06}-{}-{}.kumo",
            self.number, self.last_index, self.last_hash
        )
    }
}

/// Lists the bundles of `directory`, oldest first. Fails unless their numbers are consecutive.
fn list_increments(directory: &Path) -> Result<Vec<Increment>> {
    let mut increments = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        increments.extend(entry?.file_name().to_str().and_then(Increment::parse_name));
    }
    increments.sort_by_key(|increment| increment.number);
    for (number, increment) in increments.iter().enumerate() {
        ensure!(
            increment.number == number,
            "expected the bundle with the number {number:06}, but the next one is {}",
            increment.format_name()
        );
    }
    Ok(increments)
}

/// Returns the paths of the bundles of `directory`, oldest first.
pub(super) fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let increments = list_increments(directory)?;
    Ok(increments
        .iter()
        .map(|increment| directory.join(increment.format_name()))
        .collect())
}

/// Adds a bundle with the data that `directory` lacks. Returns its path and its size.
pub(super) async fn export_increment(
    client: &Client,
    directory: &Path,
    mut request: ExportRequest<'_>,
) -> Result<(PathBuf, u64)> {
    let lock_file = std::fs::File::create(directory.join(LOCK_FILE_NAME))?;
    lock_file
        .try_lock()
        .context("cannot lock the directory; another export may be running")?;
    let increments = list_increments(directory)?;
    for name in increments.iter().map(Increment::format_name) {
        let file = tokio::fs::File::open(directory.join(&name)).await?;
        Node::verify_bundle(tokio::io::BufReader::with_capacity(BUFFER_BYTES, file)).await.map_err(|error| match error {
            BundleError::Truncated | BundleError::Damaged(_) | BundleError::NotABundle => anyhow!(
                "{name} is truncated or damaged, so no later bundle could be restored; replace it by an intact copy, or export to an empty directory"
            ),
            error => anyhow!("{name}: {error}"),
        })?;
    }
    let previous = increments.last();
    request.from_checkpoint = previous.map(|previous| previous.last_index);
    // The last bundle must decrypt the whole series, since the members at earlier exports may be gone.
    request.previous_key = find_last_key(client, &list_paths(directory)?).await.map_err(|error| {
        anyhow!("cannot decrypt the last bundle, so export once on an older hub, or to an empty directory: {error:#}")
    })?;
    let file = download_bundle(client, directory, &request).await?;
    let key = find_key(client, file.path()).await?;
    let checkpoints =
        Node::find_bundle_checkpoints(tokio::fs::File::from_std(file.reopen()?), key.as_ref())
            .await?;
    let [(first_index, first_hash), (last_index, last_hash)] =
        checkpoints.context("the node stores no checkpoint yet; export to a file instead")?;
    ensure!(
        previous.is_some() || first_index == 0,
        "the node lacks the checkpoints before {first_index}, so this backup could not be restored; export on a hub"
    );
    if let Some(previous) = previous {
        ensure!(
            first_hash.to_string() == previous.last_hash,
            "the node lacks checkpoint {} of this backup, so it is behind, or has another chain or database; \
             export on another hub, or to an empty directory",
            previous.last_index
        );
    }
    let increment = Increment {
        number: increments.len(),
        last_index,
        last_hash: last_hash.to_string(),
    };
    let path = directory.join(increment.format_name());
    let byte_count = file.persist(&path)?.metadata()?.len();
    kumo_platform::sync_directory(directory)?;
    Ok((path, byte_count))
}

/// Imports all bundles of `directory`, and returns the response.
pub(super) async fn import_increments<T: DeserializeOwned>(
    client: &Client,
    directory: &Path,
    secret: Option<&BundleKey>,
) -> Result<T> {
    let increments = list_increments(directory)?;
    let last = (increments.last()).context("it is a directory without an incremental backup")?;
    let checkpoint_count = last.last_index.saturating_add(1);
    import_series(client, list_paths(directory)?, checkpoint_count, secret).await
}
