//! Choosing a hub's chain, and confirming another chain's entries on it.

use std::time::{Duration, Instant};

use kumo_chain::{ChainState, Change, Checkpoint};
use kumo_log::batch::Batch;
use kumo_order::recovery::{
    ChainPosition, ChosenHistory, LostChainError, LostChainReader, LostEntries,
};
use kumo_replica::{OperatorRequest, Request, is_legacy_page, is_snapshot_record};
use kumo_sync::replication::Message;
use kumo_view::ViewKind;
use tokio::io::{AsyncRead, AsyncSeekExt, BufReader};

use super::merged_prefixes::{read_merged_prefixes, save_merged_prefix};
use super::{CONFIRMATION_TIMEOUT, RecoveryError};
use crate::bundle::BundleReader;
use crate::{BundleError, Node, NodeError, RequestError};

/// How long a leader has to confirm one part before it is submitted again.
const RESUBMIT_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The result of [`Node::merge_lost_chain`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MergeSummary {
    /// The entries that the chosen chain lacked, and has now confirmed.
    pub merged_count: u64,
    /// The entries that no chain of these hubs can confirm, such as the losing branch of a forked log.
    pub invalid_count: u64,
}

impl Node {
    /// Declares this hub's chain the one to keep. It and its linked hubs of that chain vote again if a
    /// conflicting certificate had halted them, and no such certificate halts them again.
    pub async fn choose_chain(&self) -> Result<(), NodeError> {
        self.send_request(Request::Recover(OperatorRequest::ChooseChain))
            .await
            .map(drop)
    }

    /// Calls [`Self::choose_chain`], and confirms what this chain lacks of another chain's bundle. The
    /// entries keep their ids and writers, so a repeated or interrupted call is harmless. It refuses
    /// unconfirmed entries that follow checkpoints or entries which are neither merged nor in the bundle.
    pub async fn merge_lost_chain(
        &self,
        input: impl AsyncRead + Unpin,
    ) -> Result<MergeSummary, RecoveryError> {
        self.merge_bundle(input, false).await
    }

    /// Like [`Self::merge_lost_chain`], but confirms those entries too. Call it only if no node has what they follow.
    pub async fn merge_incomplete_chain(
        &self,
        input: impl AsyncRead + Unpin,
    ) -> Result<MergeSummary, RecoveryError> {
        self.merge_bundle(input, true).await
    }

    /// Checks all of `input` before any of it is merged, and returns a temporary copy.
    async fn stage_bundle(
        &self,
        mut input: impl AsyncRead + Unpin,
    ) -> Result<BufReader<tokio::fs::File>, RecoveryError> {
        let file = tempfile::tempfile_in(self.data_path()).map_err(BundleError::Io)?;
        let mut file = BufReader::new(tokio::fs::File::from_std(file));
        (tokio::io::copy(&mut input, &mut file).await).map_err(BundleError::Io)?;
        file.rewind().await.map_err(BundleError::Io)?;
        self.check_name_collisions(&mut file).await?;
        file.rewind().await.map_err(BundleError::Io)?;
        Ok(file)
    }

    async fn merge_bundle(
        &self,
        input: impl AsyncRead + Unpin,
        allows_missing: bool,
    ) -> Result<MergeSummary, RecoveryError> {
        let input = self.stage_bundle(input).await?;
        let mut bundle = BundleReader::open(input, self).await?;
        let takeovers = self.settings().accepted_takeovers.clone();
        let mut reader = LostChainReader::new(takeovers, read_merged_prefixes(self.data_path()));
        reader.set_allows_missing(allows_missing);
        let mut history = ChosenHistory::new(|index| {
            let header = self.shared().history.read_header(index);
            header.ok().map(|(checkpoint, _)| checkpoint)
        });
        let (mut summary, mut has_diverged, mut position) = (MergeSummary::default(), false, None);
        let mut legacy_pages = Vec::new();
        let (mut has_foreign_run, mut lost_term) = (false, None);
        while let Some(record) = bundle.read_record().await? {
            let chain = self.read_confirmed_chain()?;
            let limit = chain.membership().get_memory_limit();
            match Message::decode_within(&record, limit).map_err(LostChainError::from)? {
                Message::Checkpoints(items) => {
                    for item in items {
                        let parent_term = lost_term;
                        lost_term = item.checkpoint.find_started_term().or(parent_term);
                        if !has_diverged && self.is_shared(&chain, &item.checkpoint)? {
                            continue;
                        }
                        self.check_rules_support(&chain, &item.checkpoint).await?;
                        let Checkpoint { index, parent, .. } = item.checkpoint;
                        let own_history = &self.shared().history;
                        let own_header = own_history.read_header(index);
                        let mut is_first_difference = chain.compare_term(index, parent_term)
                            == Some(true)
                            && chain
                                .find_term_position(index)
                                .is_some_and(|own| own.contradicts_checkpoint(&item.checkpoint));
                        if own_header.is_err() && reader.shared_count().is_none() {
                            match !has_diverged && own_history.find_last_hash(index) == Some(parent)
                            {
                                true => reader.set_shared_count(index),
                                false => reader.infer_shared_count(
                                    &chain,
                                    &item.checkpoint,
                                    &item.pack,
                                )?,
                            }
                        } else if let Ok((own, _)) = own_header
                            && own.parent == parent
                            && own != item.checkpoint
                        {
                            is_first_difference = true;
                            match reader.shared_count() {
                                None => reader.set_shared_count(index),
                                Some(_) => reader.raise_shared_count(index),
                            }
                        }
                        let certificate = item.certificate.as_ref();
                        let unapplied = history.find_unapplied_entry(&chain, &item.checkpoint);
                        reader.add_checkpoint(&chain, item.checkpoint, &item.pack, certificate)?;
                        if reader.shared_count().is_some() {
                            history.record_lost_index(index);
                        } else if let Some(id) = unapplied {
                            return Err(LostChainError::UnknownMembers(id).into());
                        }
                        if !std::mem::replace(&mut has_diverged, true) {
                            self.choose_chain().await?;
                        }
                        if is_first_difference {
                            let request = OperatorRequest::RecordChosenIndex(index);
                            self.send_request(Request::Recover(request)).await?;
                        }
                    }
                }
                Message::Batch(bytes) if is_legacy_page(&bytes) => legacy_pages.push(record),
                Message::Batch(bytes) if is_snapshot_record(&bytes) => {}
                Message::Batch(bytes) => {
                    if let Some(decoded) = ChainPosition::decode_batch(&bytes) {
                        position = Some(decoded);
                        continue;
                    }
                    for run in Batch::decode(bytes).map_err(LostChainError::from)?.runs() {
                        has_foreign_run |= follows_other_chain(&chain, run);
                        reader.add_run(&chain, run)?;
                    }
                }
                _ => {}
            }
            self.confirm_parts(&mut reader, &mut history, &mut summary)
                .await?;
        }
        if !has_diverged {
            let position =
                position.filter(|position| self.compare_position(position) != Some(true));
            match position {
                Some(position) => reader.add_position(position)?,
                None if has_foreign_run => {}
                None => return Err(RecoveryError::SameChain),
            }
            self.choose_chain().await?;
        }
        reader.finish_checkpoints()?;
        self.confirm_parts(&mut reader, &mut history, &mut summary)
            .await?;
        if let Some(prefix) = reader.build_merged_prefix() {
            save_merged_prefix(self.data_path(), prefix)?;
        }
        summary.invalid_count += match reader.finish_runs(&self.read_confirmed_chain()?) {
            Err(
                cause @ (LostChainError::MissingCheckpoints(_)
                | LostChainError::MissingDependency(..)),
            ) => return Err(RecoveryError::WritesWithheld { summary, cause }),
            result => result?,
        };
        self.confirm_parts(&mut reader, &mut history, &mut summary)
            .await?;
        // A restored hub may have lost the choice. Its replay interrupts confirmed reads, so this comes last.
        for record in legacy_pages {
            self.send_request(Request::ImportRecord(record.into()))
                .await?;
        }
        Ok(summary)
    }

    /// Fails if `checkpoint` raises the rules of `chain` to a version that one of its hubs has reported not to implement.
    /// A hub without a report may be destroyed, so it does not delay the merge.
    async fn check_rules_support(
        &self,
        chain: &ChainState,
        checkpoint: &Checkpoint,
    ) -> Result<(), NodeError> {
        let changes = checkpoint.effects.iter().flat_map(|effect| &effect.changes);
        let versions = changes.filter_map(|change| match change {
            Change::SetRulesVersion(version) => Some(*version),
            _ => None,
        });
        let Some(rules_version) =
            (versions.max()).filter(|version| *version > chain.rules_version())
        else {
            return Ok(());
        };
        let old_hubs = self.list_fleet().await?.into_iter().filter(|state| {
            chain.confirmers().find_index(&state.member.key).is_some()
                && (state.profile.rules_version).is_some_and(|version| version < rules_version)
        });
        let names = Vec::from_iter(old_hubs.map(|state| state.member.name));
        match names.is_empty() {
            true => Ok(()),
            false => Err(RequestError::OldConfirmers {
                rules_version,
                names,
            }
            .into()),
        }
    }

    pub(super) fn read_confirmed_chain(&self) -> Result<ChainState, NodeError> {
        Ok(self.read_view(ViewKind::Confirmed)?.chain().clone())
    }

    /// Whether this node's chain has `position`, or `None` if its history does not show that.
    pub(super) fn compare_position(&self, position: &ChainPosition) -> Option<bool> {
        let hash = self
            .shared()
            .history
            .find_last_hash(position.checkpoint_count)?;
        Some(hash == position.last_hash)
    }

    /// Whether `chain` has `checkpoint`. Merging one that extends `chain` would create a second chain.
    fn is_shared(
        &self,
        chain: &ChainState,
        checkpoint: &Checkpoint,
    ) -> Result<bool, RecoveryError> {
        if checkpoint.parent == chain.last_hash() {
            return Err(RecoveryError::SameChain);
        }
        let header = self.shared().history.read_header(checkpoint.index);
        Ok(header.is_ok_and(|(own, _)| own == *checkpoint))
    }

    async fn confirm_parts(
        &self,
        reader: &mut LostChainReader,
        history: &mut ChosenHistory<impl Fn(u64) -> Option<Checkpoint>>,
        summary: &mut MergeSummary,
    ) -> Result<(), RecoveryError> {
        while let Some(lost_entries) = reader.poll_entries() {
            let mut first_counts = None;
            // Another membership change can supersede a request with deferred changes, so those are checked again.
            loop {
                let chain = self.read_confirmed_chain()?;
                let entries =
                    history.adapt_entries(&chain, reader.shared_count(), lost_entries.clone())?;
                let counts = entries.count_entries(&chain)?;
                let has_deferred_changes = entries.expected_effect_count.is_some();
                if counts.new_count > 0 || has_deferred_changes {
                    self.confirm_entries(&entries).await?;
                }
                let counts = first_counts.get_or_insert(counts);
                if !has_deferred_changes {
                    summary.merged_count += counts.new_count;
                    summary.invalid_count += counts.forked_count;
                    break;
                }
            }
        }
        Ok(())
    }

    async fn confirm_entries(&self, entries: &LostEntries) -> Result<(), RecoveryError> {
        let request = OperatorRequest::ConfirmEntries(entries.clone());
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        let (mut submit_at, mut checked_count) = (Instant::now(), 0);
        while Instant::now() < deadline {
            if Instant::now() >= submit_at {
                match self.send_request(Request::Recover(request.clone())).await {
                    Ok(_) => submit_at = Instant::now() + RESUBMIT_INTERVAL,
                    // Hubs that were halted first elect a leader.
                    Err(NodeError::Request(RequestError::NoQuorum)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            let chain = self.read_confirmed_chain()?;
            if std::mem::replace(&mut checked_count, chain.checkpoint_count())
                != chain.checkpoint_count()
                && match entries.expected_effect_count {
                    Some(count) => count != chain.last_effect_count(),
                    None => entries.count_entries(&chain)?.new_count == 0,
                }
            {
                return Ok(());
            }
        }
        Err(NodeError::from(RequestError::RecoveryPending).into())
    }
}

/// Whether an entry of `run` follows a checkpoint that `chain` contradicts.
fn follows_other_chain(chain: &ChainState, run: &kumo_log::Run) -> bool {
    // The term is that of the last entry, also if the run was joined to an earlier one.
    (run.slice.entries.iter().last()).is_some_and(|entry| {
        chain.compare_term(entry.checkpoint_count, run.signature.term) == Some(false)
    })
}
