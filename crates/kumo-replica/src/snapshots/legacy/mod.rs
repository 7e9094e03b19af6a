//! Agreeing on the [legacy rows](LegacyRows) of a database whose rules went from version 1 to version 2.
//!
//! Until there is a choice, a node keeps the rows that it showed under its previous release. The confirmers choose
//! once, from the rows that they showed, unless a certified snapshot has them.
//! Every node stores that choice, and replays if its view lacks it.

mod reports;

use std::{sync::Arc, time::Duration};

use kumo_log::{PublicKey, codec};
use kumo_store::{PreviousRelease, Storage};
use kumo_sync::{replication::Peers, topology::LinkId};
use kumo_view::{
    CheckpointSource, LegacyInput, LegacyRows, LegacyState, LegacyTable, ViewError, ViewHandle,
    ViewKind, find_legacy_end,
};
use serde::{Deserialize, Serialize};

pub(super) use self::reports::parse_page_request;
use self::reports::{Provenance, Report, Reports, choose_rows};
use super::{
    RETRY_DELAY, SnapshotJobOutput, candidates::Candidates, catalog::Catalog,
    installation::Installation,
};
use crate::{environment::Environment, records::RecordKind, storage::ChainStorage};

/// The most checkpoints that one job scans, so that other jobs get their turn.
const MAX_SCANNED_CHECKPOINTS: u64 = 256;

/// The value of [`RecordKind::LegacyRows`].
#[derive(Serialize, Deserialize)]
enum Record {
    /// The data reached rules version 2 under this release.
    Replayed,
    /// See [`LegacyInput::Inherited`].
    Inherited {
        is_preview: bool,
    },
    Chosen(LegacyRows),
}

/// What a job of [`LegacyAgreement`] found.
pub(crate) enum LegacyJobOutput {
    /// The keys in the checkpoints before `end_index` that were not scanned yet.
    Keys { keys: Vec<Vec<u8>>, end_index: u64 },
    /// The view's rows for all those keys.
    Rows(LegacyRows),
    /// The rows of a certified snapshot for all those keys.
    CertifiedRows(LegacyRows),
    /// Whether the view has the chosen rows.
    Comparison(bool),
    /// The history that a replay needs is readable.
    Replayable,
}

pub(crate) struct LegacyAgreement {
    view: ViewHandle,
    record: Record,
    is_record_stored: bool,
    reports: Reports,
    is_job_running: bool,
    retry_at: Duration,
    has_failed_job: bool,
    scanned_count: u64,
    scanned_keys: Vec<Vec<u8>>,
    /// The store generation of the view whose rows were last read.
    read_generation: Option<u64>,
    own_rows: Option<Arc<LegacyRows>>,
    /// Whether the view has the chosen rows, once they have been compared.
    has_chosen_rows: Option<bool>,
    is_replay_due: bool,
    has_replayed: bool,
    /// Whether the stored snapshot is after the start of rules version 2, and the view needs no repair.
    has_certified_rows: bool,
    /// Whether any known snapshot is. Its rows are the choice.
    is_choice_certified: bool,
    /// Whether the chain has reached rules version 2 from version 1.
    is_active: bool,
    /// The chain's checkpoint count when the view was last unverified.
    unverified_count: u64,
}

impl LegacyAgreement {
    /// Tells `view` its legacy rows. That must precede its first target.
    pub fn open(storage: &Storage, view: &ViewHandle) -> Self {
        let stored = RecordKind::LegacyRows.read(storage, &[]);
        let is_record_stored = stored.is_some();
        let record = stored.unwrap_or_else(|| {
            let release = storage.get_previous_release();
            // Release 0.1.0 shows nothing of rules version 2.
            match storage.chain().and_then(find_legacy_end) {
                Some(_) if release != PreviousRelease::First => Record::Inherited {
                    is_preview: release == PreviousRelease::Preview,
                },
                _ => Record::Replayed,
            }
        });
        view.set_legacy_input(match record {
            Record::Replayed => LegacyInput::default(),
            Record::Inherited { is_preview } => LegacyInput::Inherited { is_preview },
            Record::Chosen(ref rows) => LegacyInput::Rows(Arc::new(rows.clone())),
        });
        Self {
            view: view.clone(),
            // The first comparison corrects this if the previous process stopped before its replay.
            has_chosen_rows: matches!(record, Record::Chosen(_)).then_some(true),
            record,
            is_record_stored,
            reports: Reports::default(),
            is_job_running: false,
            retry_at: Duration::ZERO,
            has_failed_job: false,
            scanned_count: 0,
            scanned_keys: Vec::new(),
            read_generation: None,
            own_rows: None,
            is_replay_due: false,
            has_replayed: false,
            has_certified_rows: false,
            is_choice_certified: false,
            is_active: false,
            unverified_count: 0,
        }
    }

    /// Whether the view has the chosen rows, or else those that this node or a majority of confirmers showed.
    fn has_valid_rows(&self) -> bool {
        let is_inherited = matches!(self.record, Record::Inherited { .. });
        match self.has_chosen_rows {
            // A certified snapshot overrules the choice, so that a repair ends.
            Some(has_rows) => has_rows || (self.has_certified_rows && self.has_replayed),
            None => is_inherited || self.has_certified_rows,
        }
    }

    /// Whether the view may differ from the one that the confirmers showed. It must not be certified then.
    pub fn is_view_unverified(&self) -> bool {
        self.is_active && !self.has_valid_rows()
    }

    /// Whether legacy rows may be the only cause of a difference from the certified snapshot at `checkpoint_count`.
    /// Its installation shows whether it has any.
    pub fn explains_divergence(&self, checkpoint_count: u64, is_installed: bool) -> bool {
        match is_installed {
            true => {
                checkpoint_count
                    <= self
                        .view
                        .get_status()
                        .legacy_change_checkpoint_count
                        .max(self.unverified_count)
            }
            false => self.view.may_have_legacy_rows(checkpoint_count),
        }
    }

    pub fn describe_problem(&self) -> Option<String> {
        let remedy = match self.record {
            Record::Chosen(_) => "it is being recomputed",
            _ => "upgrade every hub, keeping its data, and connect this node",
        };
        self.is_view_unverified().then(|| format!(
            "the confirmed view may differ from that of the hubs, because the 0.2.0 preview may have resolved conflicts \
             under rules_version 1; {remedy}"
        ))
    }

    pub fn advance(
        &mut self,
        storage: &mut ChainStorage,
        peers: &mut Peers,
        catalog: &Catalog,
        candidates: &mut Candidates,
        installation: &mut Installation,
        env: &mut Environment,
    ) {
        let table = self.view.application().get_legacy_table();
        let Some(table) = table.filter(|_| storage.chain().genesis().rules_version == 1) else {
            return;
        };
        if let Some(end_index) = find_legacy_end(storage.chain()) {
            self.is_active = true;
            self.has_certified_rows =
                catalog.get_intact_count() > end_index && !candidates.needs_repair();
            self.is_choice_certified = catalog.get_newest_count() > end_index;
            if !matches!(self.record, Record::Chosen(_)) {
                match self.find_choice(storage, peers, env) {
                    Some(rows) => self.adopt_rows(rows),
                    None => self.reports.send_requests(storage, peers, env),
                }
            }
            self.start_next_job(storage, catalog, table, end_index, env);
        }
        self.store_record(storage, env);
        if std::mem::take(&mut self.is_replay_due) {
            tracing::warn!("the view lacks the legacy rows that the hubs chose; replaying");
            candidates.discard_captures();
            match catalog.get_intact() {
                // The outcomes before the snapshot may be wrong too.
                Some(_) if self.has_certified_rows => {
                    candidates.record_divergence(catalog.get_intact_count())
                }
                Some(_) => installation.request_reinstallation(),
                None => self.view.replay_history(),
            }
        }
        if self.is_view_unverified() {
            self.unverified_count = storage.checkpoint_count();
        }
        self.view.set_legacy_state(self.compute_state(peers));
    }

    fn compute_state(&self, peers: &Peers) -> LegacyState {
        let statuses = peers.iter().filter_map(|(_, peer)| peer.status);
        let has_route = peers.local_status().quorum_distance.is_some() || { statuses }
            .any(|status| status.quorum_distance.is_some());
        let expects_result = match self.record {
            Record::Chosen(_) => true,
            _ => self.own_rows.is_none(),
        };
        if self.has_valid_rows() || !has_route {
            LegacyState::Usable
        } else if self.reports.has_unanswered_request() || (expects_result && !self.has_failed_job)
        {
            LegacyState::Pending
        } else {
            LegacyState::Unverified
        }
    }

    fn build_report(&self) -> Option<Report> {
        let (provenance, rows) = match &self.record {
            Record::Chosen(rows) => (Provenance::Chosen, Arc::new(rows.clone())),
            _ if self.is_choice_certified => return None,
            Record::Inherited { .. } => (Provenance::Inherited, self.own_rows.clone()?),
            Record::Replayed => (Provenance::Replayed, self.own_rows.clone()?),
        };
        Some(Report { provenance, rows })
    }

    /// The reply to a request for the page at `offset`. It is empty if there is nothing to report.
    pub fn encode_reply(&self, offset: usize, is_for_confirmer: bool) -> Vec<u8> {
        let report = (self.build_report())
            .filter(|report| is_for_confirmer || report.provenance == Provenance::Chosen);
        report.map_or_else(Vec::new, |report| report.encode_page(offset))
    }

    /// Handles an outcome `reply` that the confirmer `signer` signed.
    pub fn handle_reply(&mut self, link: LinkId, signer: PublicKey, reply: &[u8]) {
        self.reports.handle_reply(link, signer, reply);
    }

    fn find_choice(
        &self,
        storage: &ChainStorage,
        peers: &Peers,
        env: &Environment,
    ) -> Option<Arc<LegacyRows>> {
        // Without any key, there is only one choice.
        let only_choice = self.own_rows.clone().filter(|rows| rows.is_empty());
        if let Some(rows) = self.reports.find_chosen_rows().or(only_choice) {
            return Some(rows);
        }
        // The chain of a node that is catching up may name earlier confirmers.
        if peers.local_status().quorum_distance != Some(0) {
            return None;
        }
        let (own_report, keys) = (self.build_report(), &storage.chain().confirmers().keys);
        let reports = keys.iter().filter_map(|key| match *key == env.key() {
            true => own_report.as_ref(),
            false => self.reports.get_report(key),
        });
        choose_rows(&Vec::from_iter(reports), keys.len())
    }

    fn adopt_rows(&mut self, rows: Arc<LegacyRows>) {
        tracing::info!(
            key_count = rows.len(),
            row_count = rows.values().flatten().count(),
            "the legacy rows are chosen"
        );
        // Reads continue until the comparison.
        self.has_chosen_rows = Some(self.has_valid_rows() || rows.is_empty());
        self.record = Record::Chosen((*rows).clone());
        self.view.set_legacy_input(LegacyInput::Rows(rows));
        (self.is_record_stored, self.has_failed_job) = (false, false);
        (self.read_generation, self.retry_at) = (None, Duration::ZERO);
        (self.reports, self.scanned_keys, self.own_rows) = Default::default();
    }

    fn store_record(&mut self, storage: &mut ChainStorage, env: &mut Environment) {
        if self.is_record_stored || !env.is_due(self.retry_at) {
            return;
        }
        let key = RecordKind::LegacyRows.build_key(&[]);
        match storage.put_record(&key, codec::encode(&self.record)) {
            Ok(()) => self.is_record_stored = true,
            Err(error) => {
                tracing::warn!("cannot store the legacy rows: {error}");
                self.retry_at = env.now() + RETRY_DELAY;
            }
        }
    }

    fn start_next_job(
        &mut self,
        storage: &ChainStorage,
        catalog: &Catalog,
        table: LegacyTable,
        end_index: u64,
        env: &mut Environment,
    ) {
        // The reader must be at least as new as the generation.
        let generation = self.view.get_store_generation();
        let reader = (self.view.read(ViewKind::Confirmed))
            .filter(|reader| reader.chain().checkpoint_count() >= end_index);
        let Some(reader) = reader.filter(|_| !self.is_job_running && env.is_due(self.retry_at))
        else {
            return;
        };
        let is_view_new = self.read_generation != generation;
        match &self.record {
            Record::Chosen(rows) if is_view_new => {
                let expected = rows.clone();
                self.read_generation = generation;
                self.start_job(env, move || {
                    let actual = table.read_rows(&reader, expected.keys().cloned().collect())?;
                    Ok(LegacyJobOutput::Comparison(actual == expected))
                });
            }
            Record::Chosen(_) if self.has_chosen_rows == Some(false) && !self.has_replayed => {
                let history = storage.history().clone();
                let mut indexes = catalog.get_intact_count()..storage.checkpoint_count();
                // The view may be the only remaining record of a damaged checkpoint.
                self.start_job(env, move || {
                    indexes.try_for_each(|index| history.load_checkpoint(index).map(drop))?;
                    Ok(LegacyJobOutput::Replayable)
                });
            }
            Record::Chosen(_) => {}
            _ if self.scanned_count < end_index => {
                let start_index = self.scanned_count;
                let end_index = end_index.min(start_index + MAX_SCANNED_CHECKPOINTS);
                self.start_job(env, move || {
                    let keys = table.scan_history(&reader, start_index..end_index)?;
                    Ok(LegacyJobOutput::Keys { keys, end_index })
                });
            }
            _ if self.has_certified_rows => {
                let (store, snapshot) = (catalog.store().clone(), catalog.get_intact().cloned());
                let mut rows =
                    LegacyRows::from_iter(self.scanned_keys.iter().map(|key| (key.clone(), None)));
                self.start_job(env, move || {
                    for hash in snapshot
                        .iter()
                        .flat_map(|snapshot| &snapshot.manifest.row_chunks)
                    {
                        store
                            .read_chunk(hash)?
                            .visit_rows(|key: &[u8], value: &[u8]| {
                                if let Some(row) = rows.get_mut(key) {
                                    *row = (table.reset_value)(value);
                                }
                                Ok::<_, ViewError>(())
                            })?;
                    }
                    Ok(LegacyJobOutput::CertifiedRows(rows))
                });
            }
            _ if is_view_new => {
                let keys = self.scanned_keys.clone();
                (self.read_generation, self.own_rows) = (generation, None);
                self.start_job(env, move || {
                    table.read_rows(&reader, keys).map(LegacyJobOutput::Rows)
                });
            }
            _ => {}
        }
    }

    fn start_job(
        &mut self,
        env: &mut Environment,
        job: impl FnOnce() -> Result<LegacyJobOutput, ViewError> + Send + 'static,
    ) {
        self.is_job_running = true;
        env.start_job(move || SnapshotJobOutput::Legacy(job()).into());
    }

    pub fn finish_job(&mut self, env: &Environment, result: Result<LegacyJobOutput, ViewError>) {
        (self.is_job_running, self.has_failed_job) = (false, result.is_err());
        match result {
            Ok(LegacyJobOutput::Keys { keys, end_index }) => {
                self.scanned_keys.extend(keys);
                self.scanned_count = end_index;
            }
            Ok(LegacyJobOutput::Rows(rows)) => self.own_rows = Some(Arc::new(rows)),
            Ok(LegacyJobOutput::CertifiedRows(rows)) => self.adopt_rows(Arc::new(rows)),
            Ok(LegacyJobOutput::Comparison(is_equal)) => self.has_chosen_rows = Some(is_equal),
            Ok(LegacyJobOutput::Replayable) => {
                (self.is_replay_due, self.has_replayed) = (true, true)
            }
            Err(error) => {
                // Pruned history is normal on a device.
                tracing::debug!("cannot check the legacy rows yet: {error}");
                (self.retry_at, self.read_generation) = (env.now() + RETRY_DELAY, None);
            }
        }
    }
}
