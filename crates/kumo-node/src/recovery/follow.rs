//! Replacing a stopped node's chain by a peer's.
//!
//! The peer's chain is downloaded into a second directory, so the node's data is unchanged until it is complete.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kumo_chain::{ChainState, Genesis, LogState};
use kumo_log::{DecodeError, Hash, Head, LogId, Payload, PublicKey, Slice, batch::Batch, pack};
use kumo_order::recovery::{ChainPosition, LostChainError, SharedPrefixFinder};
use kumo_replica::{
    Reply, Request, copy_idempotency_records, is_legacy_page, is_snapshot_record,
    record_chain_choice,
};
use kumo_sync::replication::{
    CheckpointItem, Message,
    log_lookup::{LogRequest, MAX_REQUESTED_LOGS},
};
use kumo_view::Application;

use super::RecoveryError;
use super::unmerged_writes::{install_unmerged_ends, save_unmerged_ends};
use crate::bundle::BundleReader;
use crate::directory::{RunMode, create_private_directory, sync_directory};
use crate::{
    DataDirectory, Identity, Node, NodeError, RequestError, Settings, SetupError,
    generate_random_bytes,
};

const DOWNLOAD_DIRECTORY: &str = "followed-chain";
/// An empty file beside the download's `data/`, once that is ready to replace the data of the node.
const STAGED_FLAG_FILE: &str = "is-staged";
/// The start of the name of a bundle with writes that the node's chain lacked when it was replaced.
const UNMERGED_PREFIX: &str = "unmerged-";
/// How long a download may be without a peer that serves it.
const NO_PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a download from a reachable peer may make no progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a hub waits for the peer to supply older history.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(10);
/// The decompressed bytes from which copied checkpoints are imported.
const COPY_BYTES: usize = 1 << 20;
const MAX_COPY_CHECKPOINTS: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The result of [`follow_chain`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FollowSummary {
    /// The former `data/`, unless the node had the peer's chain already.
    pub replaced_directory: Option<PathBuf>,
    /// The bundle for [`Node::merge_lost_chain`], if the peer's chain lacks writes of the former one.
    pub unmerged_bundle: Option<PathBuf>,
}

/// Runs the node on its own data or on the download, with no other peer than the given one.
struct Follower {
    directory: DataDirectory,
    download: DataDirectory,
    identity: Identity,
    application: Arc<dyn Application>,
    settings: Settings,
}

/// Replaces the chain of the stopped node in `directory` by that of the node at the address `peer`. Unless
/// `merges_later` is set, it fails if that chain lacks any of the node's writes. The former data is kept.
pub async fn follow_chain(
    directory: &DataDirectory,
    application: impl Application,
    peer: &str,
    merges_later: bool,
) -> Result<FollowSummary, RecoveryError> {
    let download_path = directory.path().join(DOWNLOAD_DIRECTORY);
    let follower = Follower {
        directory: directory.clone().with_run_mode(RunMode::Observer),
        download: DataDirectory::new(&download_path).with_run_mode(RunMode::Download),
        identity: directory.read_identity()?,
        application: Arc::new(application),
        settings: directory.read_settings()?,
    };
    let has_data = directory.data_path().exists();
    let own = follower.start_node(&follower.directory, None)?;
    // An earlier download may be of a third chain. Without `data/`, it has the only idempotency keys.
    if has_data && download_path.exists() {
        follower.remove_download()?;
    }
    let chosen = follower.download_chain(&own, peer).await?;
    let mut chain = chosen.read_confirmed_chain()?;
    let own_count = own.shared().history.checkpoint_count();
    let shared_count = count_shared_checkpoints(&own, &chosen);
    let has_other_position = (read_exported_position(&own).await?)
        .is_some_and(|position| chosen.compare_position(&position) == Some(false));
    let mut summary = FollowSummary::default();
    let status = own.get_status().await?;
    let is_empty = own_count + status.unconfirmed_entry_count + status.staged_entry_count == 0;
    if is_empty
        || has_other_position
        || shared_count != Some(own_count.min(chain.checkpoint_count()))
    {
        let (bundle_path, suffix) = (
            download_path.join("bundle"),
            hex::encode(generate_random_bytes::<4>()),
        );
        let counts = match is_empty {
            true => UnmergedCounts::default(),
            false => {
                // The chosen chain's hubs may be no members of this one. The file stays beside the unencrypted data.
                let options = crate::ExportOptions {
                    first_checkpoint: shared_count,
                    encrypts: Some(false),
                    ..Default::default()
                };
                own.save_bundle(options, &bundle_path).await?;
                look_up_retired_logs((&own, &bundle_path), &chosen, &mut chain).await?;
                count_unmerged_writes(&own, &chain, &bundle_path).await?
            }
        };
        chosen.shutdown().await?;
        drop(chosen);
        own.shutdown().await?;
        drop(own);
        let _lock = directory.lock()?;
        let write_count = counts.write_count;
        let pruned_count = match is_empty {
            true => 0,
            false => follower
                .count_unmerged_entries(&chain)?
                .saturating_sub(counts.confirmed_count),
        };
        if pruned_count > 0 {
            return Err(RecoveryError::UnmergedPruned(pruned_count));
        } else if write_count > 0 && !merges_later {
            return Err(RecoveryError::Unmerged(write_count));
        } else if write_count > 0 {
            let path = directory
                .path()
                .join(format!("{UNMERGED_PREFIX}{suffix}.kumo"));
            rename_durably(&bundle_path, summary.unmerged_bundle.insert(path))?;
        }
        let other_lengths = follower.clamp_to_shown_entries(counts.other_lengths, &chain)?;
        let ends = counts
            .own_lengths
            .into_iter()
            .chain(other_lengths)
            .map(|(log, length)| Head { log, length });
        save_unmerged_ends(&follower.download.data_path(), directory, ends)?;
        let path = directory.path().join(format!("replaced-data-{suffix}"));
        follower.replace_data(summary.replaced_directory.insert(path))?;
    } else {
        chosen.shutdown().await?;
        drop(chosen);
        own.shutdown().await?;
    }
    follower.remove_download()?;
    Ok(summary)
}

impl DataDirectory {
    /// Completes a replacement by [`follow_chain`] that has moved the former `data/` away, and cancels one
    /// that has not. The caller holds the directory's lock.
    pub(crate) fn install_staged_data(
        &self,
        identity: &Identity,
        settings: &Settings,
    ) -> Result<(), SetupError> {
        let download = Self::new(self.path().join(DOWNLOAD_DIRECTORY));
        let flag_path = download.path().join(STAGED_FLAG_FILE);
        if !flag_path.exists() {
            return install_unmerged_ends(self);
        }
        let (staged_path, data_path) = (download.data_path(), self.data_path());
        // Another command may have created an empty `data/` since.
        if staged_path.exists() && (!data_path.exists() || fs::remove_dir(&data_path).is_ok()) {
            // The markers have the votes and the confirmed length of the former chain.
            crate::marker::remove_markers(
                &self.get_marker_path(identity),
                identity,
                settings.durable_marker_directory.as_deref(),
            )?;
            rename_durably(&staged_path, &data_path)?;
        }
        install_unmerged_ends(self)?;
        fs::remove_file(&flag_path).map_err(SetupError::for_file(&flag_path))?;
        sync_directory(download.path())
    }

    /// The bundles that [`follow_chain`] has left, and nobody has deleted.
    pub(crate) fn list_unmerged_bundles(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path()).into_iter().flatten().flatten();
        let is_unmerged = |entry: &fs::DirEntry| {
            entry
                .file_name()
                .to_string_lossy()
                .starts_with(UNMERGED_PREFIX)
        };
        entries
            .filter(is_unmerged)
            .map(|entry| entry.path())
            .collect()
    }
}

/// The problem that lasts until the operator deletes the bundle at `path`.
pub(crate) fn describe_unmerged_bundle(path: &Path) -> Option<String> {
    path.exists().then(|| {
        format!(
            "{} has writes of this node's former chain; run `kumo recover choose-chain` with it on a hub, and then delete it",
            path.display()
        )
    })
}

impl Follower {
    fn start_node(
        &self,
        directory: &DataDirectory,
        peer: Option<&str>,
    ) -> Result<Node, SetupError> {
        let settings = Settings {
            listen: Some((Ipv4Addr::LOCALHOST, 0).into()),
            // No other node has this site, so none becomes its relay.
            site: Some(format!("follow-{:.16}", self.identity.public_key())),
            peers: Vec::from_iter(peer.map(str::to_owned)),
            discovery: Some(false),
            configured_peers_only: Some(true),
            quic: self.settings.quic,
            planned_hubs: self.settings.planned_hubs,
            durable_marker_directory: self.settings.durable_marker_directory.clone(),
            accepted_takeovers: self.settings.accepted_takeovers.clone(),
            ..Settings::default()
        };
        create_private_directory(directory.path())?;
        Node::start_with(
            directory,
            self.identity.clone(),
            self.application.clone(),
            settings,
            0,
        )
    }

    fn is_hub(&self, chain: &ChainState) -> bool {
        chain
            .confirmers()
            .find_index(&self.identity.public_key())
            .is_some()
    }

    /// Counts the confirmed entries of the stopped node that `chosen` lacks, pruned ones included.
    fn count_unmerged_entries(&self, chosen: &ChainState) -> Result<u64, SetupError> {
        let storage = self.directory.open_storage()?;
        let Some(chain) = storage.chain() else {
            return Ok(0);
        };
        Ok(iter_unshared_logs(chain, chosen)
            .map(|(log, state)| state.length.saturating_sub(chosen.get_log_length(&log)))
            .sum())
    }

    /// Limits `lengths` to the entries that the stopped node's view can have shown and `chosen` lacks.
    fn clamp_to_shown_entries(
        &self,
        mut lengths: BTreeMap<LogId, u64>,
        chosen: &ChainState,
    ) -> Result<BTreeMap<LogId, u64>, SetupError> {
        if !lengths.is_empty()
            && let Some(graph) = self.directory.open_storage()?.graph()
        {
            lengths.retain(|log, length| {
                *length = graph.get_relayable_length(log).min(*length);
                *length > chosen.get_log_length(log)
            });
        }
        Ok(lengths)
    }

    /// Returns a node with the peer's chain. A hub keeps the shared checkpoints that the peer has pruned.
    async fn download_chain(&self, own: &Node, peer: &str) -> Result<Node, RecoveryError> {
        let chosen = self.catch_up(peer).await?;
        let is_hub = self.is_hub(&chosen.read_confirmed_chain()?);
        let get_first_index = |node: &Node| node.shared().history.get_first_index();
        let (mut first_index, mut changed_at) = (get_first_index(&chosen), Instant::now());
        while is_hub && first_index > 0 && changed_at.elapsed() < BACKFILL_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
            if std::mem::replace(&mut first_index, get_first_index(&chosen)) != first_index {
                changed_at = Instant::now();
            }
        }
        let shared_count = match is_hub && first_index > 0 {
            true => count_copied_checkpoints(own, &chosen)?,
            false => 0,
        };
        if shared_count == 0 {
            return Ok(chosen);
        }
        let genesis = chosen.read_confirmed_chain()?.genesis().clone();
        chosen.shutdown().await?;
        drop(chosen);
        self.remove_download()?;
        let target = self.start_node(&self.download, None)?;
        copy_checkpoints(own, &target, genesis, shared_count).await?;
        target.shutdown().await?;
        drop(target);
        self.catch_up(peer).await
    }

    /// Continues the download until its view has what the peer had when they met.
    async fn catch_up(&self, peer: &str) -> Result<Node, RecoveryError> {
        let node = self.start_node(&self.download, Some(peer))?;
        let (mut served_at, mut target_count) = (Instant::now(), None);
        let (mut progress, mut progress_at) = (None, Instant::now());
        let cause = loop {
            let status = node.get_status().await?;
            if status.chain_fault.is_some() {
                node.shutdown().await?;
                drop(node);
                self.remove_download()?;
                break status.problems.join("; ");
            }
            if let Some(cause) = status.download_failure {
                break cause;
            }
            let applied_count = node.shared().view.get_status().applied_checkpoint_count;
            let limit = target_count.unwrap_or(u64::MAX);
            let counts = [status.checkpoint_count, applied_count].map(|count| count.min(limit));
            if progress.replace((counts, status.snapshot_download)) != progress {
                progress_at = Instant::now();
            } else if progress_at.elapsed() >= STALL_TIMEOUT {
                let causes =
                    Vec::from_iter(status.confirmation_wait.into_iter().chain(status.problems));
                break format!(
                    "it made no progress for {STALL_TIMEOUT:?}; {}",
                    causes.join("; ")
                );
            }
            if let Some(peer) = status.peers.iter().find(|peer| peer.is_ready) {
                served_at = Instant::now();
                let target_count = *target_count.get_or_insert(peer.checkpoint_count);
                if (node.read_confirmed_chain())
                    .is_ok_and(|chain| chain.checkpoint_count() >= target_count)
                {
                    return Ok(node);
                }
            } else if served_at.elapsed() >= NO_PEER_TIMEOUT {
                break format!(
                    "{peer} is unreachable, has no view, or does not know this member; a member that only the \
                     other chain enrolled needs `kumo recover choose-chain` first"
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        Err(RecoveryError::Download(cause))
    }

    /// A crash between the renames leaves no `data/`, and the next start installs the staged one.
    fn replace_data(&self, replaced_path: &Path) -> Result<(), SetupError> {
        let mut target = self.download.open_storage()?;
        let source = self.directory.open_storage()?;
        copy_idempotency_records(&source, &mut target)?;
        target.copy_losses(&source)?;
        drop(source);
        if target.chain().is_some_and(|chain| self.is_hub(chain)) {
            record_chain_choice(&mut target)?;
        }
        target.close()?;
        let [source_path, target_path] = [&self.directory, &self.download]
            .map(|directory| directory.data_path().join("addresses"));
        if source_path.exists() {
            fs::copy(&source_path, &target_path)
                .and_then(|_| {
                    fs::File::options()
                        .write(true)
                        .open(&target_path)?
                        .sync_all()
                })
                .map_err(SetupError::for_file(&source_path))?;
        }
        let flag_path = self.download.path().join(STAGED_FLAG_FILE);
        fs::File::create(&flag_path)
            .and_then(|file| file.sync_all())
            .map_err(SetupError::for_file(&flag_path))?;
        sync_directory(self.download.path())?;
        rename_durably(&self.directory.data_path(), replaced_path)?;
        self.directory
            .install_staged_data(&self.identity, &self.settings)
    }

    fn remove_download(&self) -> Result<(), SetupError> {
        fs::remove_dir_all(self.download.path()).map_err(SetupError::for_file(self.download.path()))
    }
}

pub(super) fn rename_durably(source: &Path, target: &Path) -> Result<(), SetupError> {
    fs::rename(source, target).map_err(SetupError::for_file(source))?;
    sync_directory(target.parent().expect("the target is in a directory"))
}

/// The length of the chains' common prefix, unless pruned history hides it.
fn count_shared_checkpoints(first: &Node, second: &Node) -> Option<u64> {
    let histories = [first, second].map(|node| &node.shared().history);
    let is_shared = |count: u64| {
        let [first, second] = histories.map(|history| -> Option<Hash> {
            let parent = history.read_header(count).map(|(next, _)| next.parent);
            parent
                .or_else(|_| {
                    history
                        .read_chain_state(count)
                        .map(|chain| chain.last_hash())
                })
                .ok()
        });
        first.is_some() && first == second
    };
    let mut low = histories[0]
        .get_first_index()
        .max(histories[1].get_first_index());
    let mut high = histories[0]
        .checkpoint_count()
        .min(histories[1].checkpoint_count());
    if low > high || !is_shared(low) {
        return None;
    }
    while low < high {
        let middle = high - (high - low) / 2;
        (low, high) = if is_shared(middle) {
            (middle, high)
        } else {
            (low, middle - 1)
        };
    }
    Some(low)
}

/// The position in a bundle of `node`. It is past the node's chain if damage has shortened that.
async fn read_exported_position(node: &Node) -> Result<Option<ChainPosition>, RecoveryError> {
    let mut cursor = None;
    loop {
        let first_checkpoint = Some(u64::MAX);
        let request = Request::ExportRecords {
            cursor,
            first_checkpoint,
            starts_at_view: false,
        };
        let (records, next) = match node.send_request(request).await {
            Ok(Reply::Records { records, next, .. }) => (records, next),
            Ok(_) => unreachable!("the reply to ExportRecords has records"),
            // The node has no chain.
            Err(NodeError::Request(RequestError::CatchingUp)) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        for record in records {
            if let Ok(Message::Batch(bytes)) = Message::decode(&record)
                && !is_legacy_page(&bytes)
            {
                return Ok(ChainPosition::decode_batch(&bytes));
            }
        }
        let Some(next) = next else { return Ok(None) };
        cursor = Some(next);
    }
}

/// The number of first checkpoints that `own` stores and `chosen` shares, also if that has pruned them.
fn count_copied_checkpoints(own: &Node, chosen: &Node) -> Result<u64, RecoveryError> {
    let (history, chain) = (&own.shared().history, chosen.read_confirmed_chain()?);
    let stored_count =
        (history.list_gaps().first()).map_or(history.checkpoint_count(), |gap| gap.start);
    if let Some(count) = count_shared_checkpoints(own, chosen) {
        return Ok(count.min(stored_count));
    }
    let finder = SharedPrefixFinder::new(&chain);
    let mut counts = (0..history.checkpoint_count()).rev().filter_map(|index| {
        let record = history.read_record(index).ok()?;
        let slices = pack::decode(&record.pack).ok()?;
        Some(
            finder
                .count_shared_checkpoints(&record.checkpoint, &slices)
                .min(stored_count),
        )
    });
    let is_shared = |count: &u64| {
        *count > 0
            && history
                .read_chain_state(*count)
                .is_ok_and(|state| state.can_lead_to(&chain))
    };
    Ok(counts.find(is_shared).unwrap_or(0))
}

/// Copies the first `count` checkpoints up to an unreadable one, and waits until `target` has their outcomes.
async fn copy_checkpoints(
    source: &Node,
    target: &Node,
    genesis: Genesis,
    count: u64,
) -> Result<(), RecoveryError> {
    let import_record =
        |message: Message| target.send_request(Request::ImportRecord(message.encode()));
    import_record(Message::Genesis(genesis)).await?;
    let mut records = (0..count)
        .map_while(|index| source.shared().history.read_record(index).ok())
        .fuse()
        .peekable();
    while records.peek().is_some() {
        let (mut items, mut byte_count) = (Vec::new(), 0);
        while byte_count < COPY_BYTES
            && items.len() < MAX_COPY_CHECKPOINTS
            && let Some(record) = records.next()
        {
            byte_count += pack::read_content_length(&record.pack).map_err(LostChainError::from)?
                + record.checkpoint.estimate_memory_bytes();
            items.push(CheckpointItem {
                checkpoint: record.checkpoint,
                pack: record.pack,
                is_partial: false,
                certificate: record.certificate,
            });
        }
        import_record(Message::Checkpoints(items)).await?;
    }
    let shared = target.shared();
    let (mut applied_count, mut progress_at) = (0, Instant::now());
    while applied_count < shared.history.checkpoint_count()
        && progress_at.elapsed() < NO_PEER_TIMEOUT
    {
        tokio::time::sleep(POLL_INTERVAL).await;
        let count = shared.view.get_status().applied_checkpoint_count;
        if std::mem::replace(&mut applied_count, count) != count {
            progress_at = Instant::now();
        }
    }
    Ok(())
}

/// The entries of a bundle that the chosen chain lacks.
#[derive(Default)]
struct UnmergedCounts {
    /// Those that change the view or the members.
    write_count: u64,
    /// Those in checkpoints, of any kind.
    confirmed_count: u64,
    /// The length after the last such write in each log of this node.
    own_lengths: BTreeMap<LogId, u64>,
    /// The same for the logs of other writers.
    other_lengths: BTreeMap<LogId, u64>,
}

/// Calls `visit` with each slice of the bundle of `own` at `path`, its writer if that is named, and whether it is confirmed.
async fn visit_slices(
    own: &Node,
    path: &Path,
    mut visit: impl FnMut(Slice, Option<&PublicKey>, bool),
) -> Result<(), RecoveryError> {
    let file = tokio::fs::File::open(path)
        .await
        .map_err(SetupError::for_file(path))?;
    let mut bundle = BundleReader::open(file, own).await?;
    let mut writers = BTreeMap::new();
    while let Some(record) = bundle.read_record().await? {
        // This node has just exported the record.
        let limit = kumo_log::codec::MemoryLimit::Unlimited;
        let message = Message::decode_within(&record, limit).map_err(LostChainError::from)?;
        let is_confirmed = matches!(message, Message::Checkpoints(_));
        for slice in decode_slices(message, &mut writers).map_err(LostChainError::from)? {
            let writer = writers.get(&slice.log);
            visit(slice, writer, is_confirmed);
        }
    }
    Ok(())
}

/// Adds to the `chain` of `chosen` the retired logs that `own` or its bundle has. Those that no hub describes stay
/// unknown, so their entries count as unmerged.
async fn look_up_retired_logs(
    (own, bundle_path): (&Node, &Path),
    chosen: &Node,
    chain: &mut ChainState,
) -> Result<(), RecoveryError> {
    if chain.logs_known_from() == 0 {
        return Ok(());
    }
    let mut logs = BTreeSet::new();
    visit_slices(own, bundle_path, |slice, _, _| logs.extend([slice.log])).await?;
    let history = &own.shared().history;
    if let Ok(own_chain) = history.read_chain_state(history.checkpoint_count()) {
        logs.extend(iter_unshared_logs(&own_chain, chain).map(|(log, _)| log));
    }
    if !chosen
        .add_retired_logs(chain, logs, NO_PEER_TIMEOUT)
        .await?
    {
        tracing::warn!(
            "no hub has described the retired logs; their merged writes count as unmerged"
        );
    }
    Ok(())
}

impl Node {
    /// Adds a hub's states of those `logs` that `chain` has forgotten. Returns false if no hub answers within `timeout`.
    pub(super) async fn add_retired_logs(
        &self,
        chain: &mut ChainState,
        logs: BTreeSet<LogId>,
        timeout: Duration,
    ) -> Result<bool, NodeError> {
        let unknown_logs =
            Vec::from_iter(logs.into_iter().filter(|log| !chain.is_log_known(log, 0)));
        let position = ChainPosition {
            checkpoint_count: chain.checkpoint_count(),
            last_hash: chain.last_hash(),
        };
        for logs in unknown_logs.chunks(MAX_REQUESTED_LOGS) {
            let request = LogRequest {
                position,
                logs: logs.iter().map(|log| (*log, None)).collect(),
                includes_own_logs: false,
            };
            let Some(states) = self.call_hub(&request, timeout).await? else {
                return Ok(false);
            };
            chain.add_known_logs(position.checkpoint_count, &states);
        }
        Ok(true)
    }
}

/// The logs of `chain` that may be longer than in `chosen`. The others are complete there even if it has forgotten them,
/// because both chains have their last change.
fn iter_unshared_logs<'a>(
    chain: &'a ChainState,
    chosen: &'a ChainState,
) -> impl Iterator<Item = (LogId, LogState)> + 'a {
    let raise_count = chain
        .membership()
        .find_protocol_start(kumo_chain::PROTOCOL_VERSION)
        .unwrap_or(0);
    chain.logs().iter().filter(move |(_, state)| {
        let count = raise_count.max(state.checkpoint_index + 1);
        chosen.compare_term(count, chain.find_term(count)) != Some(true)
    })
}

/// Counts the entries of the bundle of `own` at `path` that `chosen` lacks.
async fn count_unmerged_writes(
    own: &Node,
    chosen: &ChainState,
    path: &Path,
) -> Result<UnmergedCounts, RecoveryError> {
    let (mut counts, own_key) = (UnmergedCounts::default(), own.keypair().public_key());
    let application = own.shared().view.application();
    visit_slices(own, path, |slice, writer, is_confirmed| {
        let missing = slice.intersect(chosen.get_log_length(&slice.log)..u64::MAX);
        let writes = (missing.entries.iter()).filter(|entry| match entry.payload {
            // A node writes clock evidence by itself, also after the operator's export.
            Payload::Operation { bytes, .. } => !application.is_clock_operation(bytes),
            Payload::Membership(_) | Payload::ForkProof(_) => true,
            _ => false,
        });
        let write_count = writes.count() as u64;
        counts.write_count += write_count;
        let state = chosen.logs().get(&slice.log);
        let writer = writer.or(state.as_ref().map(|state| &state.header.writer));
        if write_count > 0 && writer == Some(&own_key) {
            counts.own_lengths.insert(slice.log, slice.end());
        } else if write_count > 0 {
            counts.other_lengths.insert(slice.log, slice.end());
        }
        if is_confirmed {
            counts.confirmed_count += missing.entries.len() as u64;
        }
    })
    .await?;
    Ok(counts)
}

/// The entries of `message`. Adds the writers that it names to `writers`.
pub fn decode_slices(
    message: Message,
    writers: &mut BTreeMap<LogId, PublicKey>,
) -> Result<Vec<Slice>, DecodeError> {
    Ok(match message {
        Message::Checkpoints(items) => {
            let updates = items.iter().flat_map(|item| &item.checkpoint.logs);
            writers.extend(updates.filter_map(|update| Some((update.log, update.header?.writer))));
            let packs = items.iter().map(|item| pack::decode(&item.pack));
            packs.collect::<Result<Vec<_>, _>>()?.concat()
        }
        Message::Batch(bytes)
            if ChainPosition::decode_batch(&bytes).is_none()
                && !is_legacy_page(&bytes)
                && !is_snapshot_record(&bytes) =>
        {
            let (_, runs) = Batch::decode(bytes)?.into_parts();
            writers.extend(runs.iter().map(|run| (run.slice.log, run.header.writer)));
            runs.into_iter().map(|run| run.slice).collect()
        }
        _ => Vec::new(),
    })
}
