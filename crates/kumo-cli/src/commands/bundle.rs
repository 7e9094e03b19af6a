//! `kumo bundle`.

mod increments;
mod keys;

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use futures_util::TryStreamExt;
use indicatif::HumanBytes;
use kumo_http::bundle::PREVIOUS_KEY_HEADER;
use kumo_node::{BundleError, BundleKey, BundleRecipient, Node};
use reqwest::{Body, Method};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;
use tempfile::NamedTempFile;
use tokio_util::io::ReaderStream;

use self::keys::{add_keys, find_encrypted_header, find_key, find_last_key, read_key_file};
use crate::client::{Client, ResponseError};
use crate::output::{create_progress_bar, print_result};

const BUFFER_BYTES: usize = 256 << 10;
const PARTIAL_FILE_PREFIX: &str = ".tmp-kumo-export-";
const MIXED_SERIES_NOTE: &str = "It is encrypted, but earlier files of this directory are not. \
    To encrypt all history, export to an empty directory.";
const UNENCRYPTED_NOTE: &str = "It is not encrypted, because every member is a hub or may still run release 0.4.0. \
    To encrypt it, pass --recipient with a key that outlasts the hubs.";

#[derive(Debug, clap::Subcommand)]
pub enum BundleCommand {
    /// Write the node's checkpoints and unconfirmed entries to a file that only the members can read.
    Export {
        /// The file to create or replace. An existing directory gets a new file with only what its earlier ones lack.
        file: PathBuf,
        /// Leave out earlier checkpoints: pass the number that `kumo status` shows on the receiver.
        #[arg(long, value_name = "INDEX")]
        from_checkpoint: Option<u64>,
        /// Write the view instead of the history before it. Such a bundle starts any device, and is no backup.
        #[arg(long, conflicts_with = "from_checkpoint")]
        view: bool,
        #[command(flatten)]
        encryption: EncryptionArguments,
    },
    /// Verify a bundle and save what the node lacks. Importing one twice is harmless.
    Import {
        /// The file or the directory that `kumo bundle export` wrote.
        file: PathBuf,
        /// A file with the output of `kumo bundle key`, or the age identity of a --recipient. `-` is standard input.
        #[arg(long, value_name = "FILE")]
        key_file: Option<PathBuf>,
    },
    /// Print the key of an encrypted bundle, with which a node that was no member at its export can import it.
    Key {
        /// The file or the directory that `kumo bundle export` wrote.
        file: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub struct EncryptionArguments {
    /// Let anyone read the file.
    #[arg(long)]
    no_encryption: bool,
    /// Also encrypt to this public key of a node, or of age (age1...). It can be repeated.
    #[arg(long = "recipient", value_name = "KEY", conflicts_with = "no_encryption", value_parser = check_recipient)]
    recipients: Vec<String>,
}

fn check_recipient(text: &str) -> Result<String> {
    text.parse::<BundleRecipient>()?;
    Ok(text.to_owned())
}

/// The parameters of one export.
struct ExportRequest<'a> {
    from_checkpoint: Option<u64>,
    has_view: bool,
    encryption: &'a EncryptionArguments,
    previous_key: Option<BundleKey>,
}

pub async fn run_bundle_command(
    client: &Client,
    command: BundleCommand,
    is_json: bool,
) -> Result<()> {
    let (result, text) = match command {
        BundleCommand::Export {
            file,
            from_checkpoint,
            view,
            encryption,
        } => {
            let request = ExportRequest {
                from_checkpoint,
                has_view: view,
                encryption: &encryption,
                previous_key: None,
            };
            let shutdown_request = kumo_platform::listen_for_shutdown()?;
            let export = async {
                match (file.is_dir(), from_checkpoint) {
                    (true, _) if view => Err(anyhow!("--view needs a file, not a directory")),
                    (true, None) => increments::export_increment(client, &file, request).await,
                    (true, Some(_)) => {
                        Err(anyhow!("--from-checkpoint needs a file, not a directory"))
                    }
                    (false, _) => (export_bundle(client, &file, request).await)
                        .map(|byte_count| (file.clone(), byte_count)),
                }
            };
            // Dropping the export deletes its temporary file.
            let export = tokio::select! {
                result = export => result,
                () = shutdown_request => Err(anyhow!("the export was interrupted")),
            };
            let directory = file.is_dir().then(|| file.clone());
            let (file, byte_count) =
                export.with_context(|| format!("cannot export a bundle to {}", file.display()))?;
            if !view && from_checkpoint.unwrap_or(0) == 0 {
                super::health::record_backup(client).await;
            }
            let is_encrypted = find_encrypted_header(&file).await.is_some();
            let mut has_unencrypted_file = false;
            for path in directory.map_or(Ok(Vec::new()), |path| increments::list_paths(&path))? {
                has_unencrypted_file |= find_encrypted_header(&path).await.is_none();
            }
            let note = match (is_encrypted, encryption.no_encryption) {
                (true, _) if has_unencrypted_file => MIXED_SERIES_NOTE,
                (true, _) if encryption.recipients.is_empty() => {
                    "Only the present members can decrypt it."
                }
                (true, _) => "Only the present members and the recipients can decrypt it.",
                (false, true) => "It is not encrypted.",
                (false, false) => UNENCRYPTED_NOTE,
            };
            (
                json!({"file": file.to_string_lossy(), "byte_count": byte_count, "encrypted": is_encrypted}),
                format!(
                    "Wrote {} to {}. {note}",
                    HumanBytes(byte_count),
                    file.display()
                ),
            )
        }
        BundleCommand::Key { file } => {
            let key = (fetch_bundle_key(client, &file).await)
                .with_context(|| format!("cannot get the key of the bundle {}", file.display()))?;
            (json!({"key": key.expose_text()}), key.expose_text())
        }
        BundleCommand::Import { file, key_file } => {
            #[derive(Deserialize, Serialize)]
            struct ImportSummary {
                record_count: u64,
                #[serde(skip_serializing_if = "Option::is_none")]
                warning: Option<String>,
            }
            let secret = key_file.as_deref().map(read_key_file).transpose()?;
            let import = match (file.is_dir(), secret.as_ref()) {
                (true, secret) => increments::import_increments(client, &file, secret).await,
                (false, None) => upload_bundle::<ImportSummary>(client, "/v1/bundle", &file).await,
                (false, secret) => import_series(client, vec![file.clone()], 0, secret).await,
            };
            if import
                .as_ref()
                .is_err_and(|error| !error.is::<ResponseError>())
            {
                report_failed_import(client).await;
            }
            let summary =
                import.with_context(|| format!("cannot import the bundle {}", file.display()))?;
            let mut text = format!("Verified and imported {}.", file.display());
            if let Some(warning) = &summary.warning {
                text += &format!("\nWarning: {warning}.");
            }
            (json!(summary), text)
        }
    };
    Ok(print_result(is_json, &result, &text)?)
}

async fn fetch_bundle_key(client: &Client, path: &Path) -> Result<BundleKey> {
    let paths = match path.metadata()?.is_dir() {
        true => increments::list_paths(path)?,
        false => vec![path.to_owned()],
    };
    (find_last_key(client, &paths).await?).context("it is not encrypted, or has no intact header")
}

/// Imports the bundles at `paths` as one that reaches `checkpoint_count`, and returns the response.
async fn import_series<T: DeserializeOwned>(
    client: &Client,
    paths: Vec<PathBuf>,
    checkpoint_count: u64,
    secret: Option<&BundleKey>,
) -> Result<T> {
    let bundles = add_keys(client, paths, secret).await?;
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    let body = Body::wrap_stream(ReaderStream::with_capacity(reader, BUFFER_BYTES));
    let upload = client.fetch_json(client.build_request(Method::POST, "/v1/bundle").body(body));
    let copy = async {
        match Node::concatenate_bundles(&bundles, checkpoint_count, writer).await {
            // The response says why the node stopped reading.
            Err((_, BundleError::Io(error))) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => {
                result.map_err(|(index, error)| anyhow!("{}: {error}", bundles[index].0.display()))
            }
        }
    };
    // After a damaged file, the upload still ends, so that the node learns how long the series is.
    let (copy_result, response) = tokio::join!(copy, upload);
    copy_result.and(response)
}

/// Returns the file's size once it is durable, so that the medium can be unplugged. A failure leaves
/// an earlier file at `path` unchanged.
async fn export_bundle(client: &Client, path: &Path, request: ExportRequest<'_>) -> Result<u64> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().context("the path has no file name")?;
    let file = download_bundle(client, directory, &request).await?;
    check_replacement(client, &path, file.path(), request.from_checkpoint).await?;
    let byte_count = file.persist(&path)?.metadata()?.len();
    kumo_platform::sync_directory(directory)?;
    Ok(byte_count)
}

/// Fails if the bundle at `new_path` shows that its node lacks the last readable checkpoint of a bundle at `path`. Unless
/// `from_checkpoint` is above 0, a bundle with all history is also not replaced by one that a pruned node has exported.
async fn check_replacement(
    client: &Client,
    path: &Path,
    new_path: &Path,
    from_checkpoint: Option<u64>,
) -> Result<()> {
    if !path.is_file() {
        return Ok(());
    }
    let (mut last, mut had_all_history) = (None, false);
    let file = tokio::fs::File::open(path).await?;
    let key = find_key(client, path).await.map_err(|error| {
        anyhow!("cannot read the file that the export would replace, so export to another file: {error:#}")
    })?;
    match Node::visit_bundle_checkpoints(file, key.as_ref(), |index, hash| {
        had_all_history |= index == 0;
        last = Some((index, hash));
    })
    .await
    {
        Ok(())
        | Err(BundleError::NotABundle | BundleError::Truncated | BundleError::Damaged(_)) => {}
        Err(error) => {
            return Err(error).context("cannot read the file that the export would replace");
        }
    }
    let Some((last_index, last_hash)) = last else {
        return Ok(());
    };
    // A bundle that starts after `last_index` cannot be compared, but its node is not behind.
    let (mut is_covered, mut has_all_history) = (None, false);
    let key = find_key(client, new_path).await?;
    Node::visit_bundle_checkpoints(
        tokio::fs::File::open(new_path).await?,
        key.as_ref(),
        |index, hash| {
            has_all_history |= index == 0;
            if index >= last_index {
                is_covered.get_or_insert(index > last_index || hash == last_hash);
            }
        },
    )
    .await?;
    anyhow::ensure!(
        is_covered == Some(true),
        "the node lacks checkpoint {last_index} of the bundle that this file has, so it is behind, or has another chain \
         or database; import that bundle first, or export to another file"
    );
    anyhow::ensure!(
        has_all_history || !had_all_history || from_checkpoint > Some(0),
        "the bundle in this file has all history, which the node has pruned or --view omits; export on a hub, or to another file"
    );
    Ok(())
}

/// Posts an empty bundle, which the node refuses. A hub that has lost data then waits for a whole one, although the
/// failed import may have sent nothing.
async fn report_failed_import(client: &Client) {
    let request = client.build_request(Method::POST, "/v1/bundle").body("");
    client.send_request(request).await.ok();
}

/// Creates a temporary file in `directory`, and deletes those that killed exports have left there.
///
/// A running export locks its file before it writes. That needs advisory locks, which only Unix has.
fn create_partial_file(directory: &Path) -> Result<NamedTempFile> {
    let file = NamedTempFile::with_prefix_in(PARTIAL_FILE_PREFIX, directory)?;
    if cfg!(unix) && file.as_file().try_lock().is_ok() {
        for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
            if (entry.file_name().to_string_lossy()).starts_with(PARTIAL_FILE_PREFIX)
                && (entry.metadata()).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
                && std::fs::File::options()
                    .write(true)
                    .open(entry.path())
                    .is_ok_and(|other| other.try_lock().is_ok())
            {
                std::fs::remove_file(entry.path()).ok();
            }
        }
    }
    Ok(file)
}

/// Writes a complete bundle to a synced temporary file in `directory`.
async fn download_bundle(
    client: &Client,
    directory: &Path,
    export: &ExportRequest<'_>,
) -> Result<NamedTempFile> {
    let mut file = create_partial_file(directory)?;
    let EncryptionArguments {
        no_encryption,
        recipients,
    } = export.encryption;
    let mut request = client
        .build_request(Method::GET, "/v1/bundle")
        .query(&[("from_checkpoint", export.from_checkpoint)])
        .query(&[("from_snapshot", export.has_view.then_some(true))])
        .query(&[("encrypt", no_encryption.then_some(false))])
        .query(&[(
            "recipients",
            (!recipients.is_empty()).then(|| recipients.join(",")),
        )]);
    if let Some(key) = &export.previous_key {
        request = request.header(PREVIOUS_KEY_HEADER, key.expose_text());
    }
    let mut response = client.send_request(request).await?;
    let progress = create_progress_bar("bytes", None);
    while let Some(chunk) = client
        .read_chunk(&mut response)
        .await
        .context("the node ended the export; see its log")?
    {
        file.write_all(&chunk)?;
        progress.inc(chunk.len() as u64);
    }
    file.as_file().sync_all()?;
    // A proxy can end a response early, or replace it, without an error.
    let content = tokio::fs::File::from_std(file.reopen()?);
    Node::verify_bundle(content)
        .await
        .map_err(|error| match error {
            BundleError::Truncated | BundleError::Damaged(_) => {
                anyhow!("the response is truncated or damaged")
            }
            BundleError::NotABundle => anyhow!("the response is not a kumo bundle"),
            error => error.into(),
        })?;
    Ok(file)
}

/// Posts the file at `path` to `route`, and returns the response.
pub async fn upload_bundle<T: DeserializeOwned>(
    client: &Client,
    route: &str,
    path: &Path,
) -> Result<T> {
    let file = tokio::fs::File::open(path).await?;
    let metadata = file.metadata().await?;
    anyhow::ensure!(!metadata.is_dir(), "it is a directory");
    let progress = create_progress_bar("bytes", Some(metadata.len()));
    let chunks = ReaderStream::with_capacity(file, BUFFER_BYTES)
        .inspect_ok(move |chunk| progress.inc(chunk.len() as u64));
    client
        .fetch_json(
            client
                .build_request(Method::POST, route)
                .body(Body::wrap_stream(chunks)),
        )
        .await
}

/// Like [`upload_bundle`], but omits the bundle's unconfirmed entries.
pub async fn upload_checkpoints<T: DeserializeOwned>(
    client: &Client,
    route: &str,
    path: &Path,
) -> Result<T> {
    let file = tokio::fs::File::open(path).await?;
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    let body = Body::wrap_stream(ReaderStream::with_capacity(reader, BUFFER_BYTES));
    let key = find_key(client, path).await?;
    let copy = async { Ok(Node::copy_bundle_checkpoints(file, key.as_ref(), writer).await?) };
    let upload = client.fetch_json(client.build_request(Method::POST, route).body(body));
    Ok(tokio::try_join!(copy, upload)?.1)
}
