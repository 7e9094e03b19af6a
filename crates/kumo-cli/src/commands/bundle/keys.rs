//! Finds the keys of encrypted bundles.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use kumo_http::bundle::KeyItem;
use kumo_node::{BundleHeader, BundleKey};
use reqwest::Method;

use crate::client::Client;

pub(super) fn read_key_file(path: &Path) -> Result<BundleKey> {
    let bytes = crate::commands::write::read_input(path)?;
    (String::from_utf8_lossy(&bytes).parse())
        .with_context(|| format!("{} has no key", path.display()))
}

/// Returns the header of the bundle at `path`, if that is intact and encrypted. The reader of the records reports any damage.
pub(super) async fn find_encrypted_header(path: &Path) -> Option<BundleHeader> {
    let mut file = tokio::fs::File::open(path).await.ok()?;
    let header = BundleHeader::read(&mut file).await.ok();
    header.filter(BundleHeader::is_encrypted)
}

async fn fetch_key(client: &Client, header: &BundleHeader) -> Result<BundleKey> {
    let request = client.build_request(Method::POST, "/v1/bundle-key");
    let item: KeyItem = client.fetch_json(request.body(header.encode())).await?;
    Ok(item.key.parse()?)
}

/// Has the node decrypt the key of the bundle at `path`, if that is encrypted.
pub(super) async fn find_key(client: &Client, path: &Path) -> Result<Option<BundleKey>> {
    match find_encrypted_header(path).await {
        Some(header) => fetch_key(client, &header).await.map(Some),
        None => Ok(None),
    }
}

/// Returns the key of the last encrypted bundle at `paths`.
pub(super) async fn find_last_key(client: &Client, paths: &[PathBuf]) -> Result<Option<BundleKey>> {
    for path in paths.iter().rev() {
        if let Some(key) = find_key(client, path).await? {
            return Ok(Some(key));
        }
    }
    Ok(None)
}

/// Pairs each of `paths`, which are a series, with its key. That comes from the next bundle, from `secret` or from the node.
pub(super) async fn add_keys(
    client: &Client,
    paths: Vec<PathBuf>,
    secret: Option<&BundleKey>,
) -> Result<Vec<(PathBuf, Option<BundleKey>)>> {
    let (mut bundles, mut previous_key) = (Vec::new(), None);
    for path in paths.into_iter().rev() {
        let mut keys = None;
        if let Some(header) = find_encrypted_header(&path).await {
            keys = (previous_key.iter().chain(secret)).find_map(|key| header.decrypt_keys(key));
            if keys.is_none() {
                let advice = secret.map_or("", |_| "--key-file does not decrypt it, and ");
                let key = (fetch_key(client, &header).await)
                    .map_err(|error| anyhow!("{}: {advice}{error:#}", path.display()))?;
                keys = header.decrypt_keys(&key);
            }
            previous_key = keys.as_mut().and_then(|keys| keys.previous_key.take());
        }
        bundles.push((path, keys.map(|keys| keys.key)));
    }
    bundles.reverse();
    Ok(bundles)
}
