//! A hub's [files of retired logs](super::log_archive), and the stored chain states that refer to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kumo_chain::{ChainState, LogArchive, LogScan, LogState};
use kumo_log::{LogId, codec};

use super::log_archive::{ArchiveFile, DIRECTORY, parse_path, remove_files};
use super::{History, HistoryReader};
use crate::error::{IoContext, StoreError};
use crate::fs::FileSystem;

/// Bounds the memory of a job, and the time for which its result blocks the caller.
const MAX_ARCHIVE_LOGS: usize = 65_536;

/// The open archives, by id.
#[derive(Clone, Debug, Default)]
pub(super) struct LogArchives(BTreeMap<u128, Arc<dyn LogArchive>>);

impl LogArchives {
    /// Opens every archive, and removes the files that are damaged or were never completed.
    pub fn open(file_system: &Arc<dyn FileSystem>) -> Result<Self, StoreError> {
        let (mut archives, mut ids) = (Self::default(), BTreeSet::new());
        for entry in (file_system.list_directory(DIRECTORY)).context("list", DIRECTORY)? {
            let path = format!("{DIRECTORY}/{}", entry.name);
            match parse_path(&path) {
                Some(id) => _ = ids.insert(id),
                None => file_system.remove_file(&path).context("remove", &path)?,
            }
        }
        for id in ids {
            match ArchiveFile::open(file_system, id) {
                Ok(archive) => _ = archives.0.insert(id, Arc::new(archive)),
                Err(error @ StoreError::Damaged { .. }) => {
                    tracing::warn!("{error}; its logs are recovered from the history");
                    remove_files(&**file_system, id)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(archives)
    }

    /// Removes the archives that `chain` does not read.
    pub fn remove_unused(
        &mut self,
        file_system: &dyn FileSystem,
        chain: Option<&ChainState>,
    ) -> Result<(), StoreError> {
        let used_ids =
            BTreeSet::from_iter(chain.into_iter().flat_map(ChainState::iter_archive_ids));
        for (id, _) in self.0.extract_if(.., |id, _| !used_ids.contains(id)) {
            remove_files(file_system, id)?;
        }
        Ok(())
    }

    /// Decodes the result of [`encode_state`].
    pub fn decode_state(&self, bytes: &[u8]) -> Option<ChainState> {
        let (mut chain, references): (ChainState, _) =
            codec::decode_prefix_within("chain state", bytes, codec::MemoryLimit::Unlimited)
                .ok()?;
        if !references.is_empty() {
            let references = codec::decode("archive references", references).ok()?;
            chain.attach_archives(references, |id| self.0.get(&id).cloned());
        }
        Some(chain)
    }
}

/// Encodes `chain` without its archived logs, and then its references to archives if it has any.
pub(super) fn encode_state(chain: &ChainState) -> Vec<u8> {
    let mut chain = chain.clone();
    match chain.detach_archives() {
        Some(references) => codec::encode(&(chain, references)),
        None => codec::encode(&chain),
    }
}

/// A durable archive that no chain state reads yet, and its content.
pub(super) struct NewArchive(Arc<dyn LogArchive>, Vec<(LogId, LogState)>);

/// Writes the retired logs that `chain` has in memory to an archive, unless they are fewer than `min_log_count`.
pub(super) fn write_archive(
    reader: &HistoryReader,
    chain: &ChainState,
    min_log_count: u64,
) -> Result<Option<NewArchive>, StoreError> {
    let states = Vec::from_iter(chain.iter_unarchived_logs().take(MAX_ARCHIVE_LOGS));
    if (states.len() as u64) < min_log_count.max(1) {
        return Ok(None);
    }
    Ok(Some(NewArchive(reader.create_archive(&states)?, states)))
}

impl HistoryReader {
    fn create_archive(
        &self,
        states: &[(LogId, LogState)],
    ) -> Result<Arc<dyn LogArchive>, StoreError> {
        (self.file_system.create_directory(DIRECTORY)).context("create", DIRECTORY)?;
        let archive: Arc<dyn LogArchive> =
            Arc::new(ArchiveFile::create(&self.file_system, states)?);
        let mut catalog = self.catalog.lock();
        catalog
            .log_archives
            .0
            .insert(archive.get_id(), Arc::clone(&archive));
        Ok(archive)
    }

    /// Reads the logs of every intact checkpoint before `end_index`, and archives them as they accumulate.
    pub fn scan_logs(&self, end_index: u64) -> LogScan {
        let (mut scan, gaps) = (LogScan::default(), self.list_gaps());
        let starts = [0].into_iter().chain(gaps.iter().map(|gap| gap.end));
        let ranges = starts.zip(gaps.iter().map(|gap| gap.start).chain([end_index]));
        let mut max_log_count = MAX_ARCHIVE_LOGS;
        for (checkpoint, _) in ranges
            .flat_map(|(start, end)| start..end)
            .flat_map(|index| self.read_header(index))
        {
            scan.add_checkpoint(&checkpoint);
            if let Err(error) =
                scan.archive_logs(max_log_count, |states| self.create_archive(states))
            {
                tracing::warn!("cannot archive the scanned logs, which stay in memory: {error}");
                max_log_count *= 2;
            }
        }
        scan
    }
}

impl History {
    /// Whether the chain may have enough retired logs in memory for an archive.
    pub(super) fn is_archive_due(&self) -> bool {
        (self.chain.as_ref())
            .is_some_and(|chain| self.archived_state != (chain.horizon(), chain.known_logs()))
    }

    /// Replaces the chain by an equal one that reads `archive`. The next segment refers to it.
    pub(super) fn add_archive(&mut self, NewArchive(archive, states): NewArchive) {
        self.has_new_archive |=
            (self.chain.as_mut()).is_some_and(|chain| chain.add_archive(archive, &states));
    }
}
