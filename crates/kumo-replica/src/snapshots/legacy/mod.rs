//! Agreeing on the [legacy rows](LegacyRows) of a database whose rules went from version 1 to version 2.
//!
//! Until there is a choice, a node keeps the rows that it showed under its previous release. The confirmers choose
//! once, from the rows that they showed, unless a certified snapshot has them. If none of them has any, and a
//! confirmed entry may have read one, they wait for a bundle with the rows, or for the operator.
//! Every node stores that choice with a confirmer's signature, passes it on, and replays if its view lacks it.

mod bundle;
mod reports;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kumo_log::codec;
use kumo_store::{PreviousRelease, RecordChange, Storage};
use kumo_sync::topology::LinkId;
use kumo_view::{
    CheckpointSource, LegacyInput, LegacyRows, LegacyState, LegacyTable, ViewError, ViewHandle,
    ViewKind, find_legacy_end,
};
use serde::{Deserialize, Serialize};

pub use self::bundle::is_legacy_page;
#[cfg(feature = "fuzzing")]
pub use self::reports::check_legacy_report;
use self::reports::{
    Download, ExportError, Provenance, Report, Reports, check_exports, choose_rows, find_page,
    is_choice_assumed, merge_exports,
};
use self::reports::{PageRequest, SignedPage};
use super::{
    RETRY_DELAY, SnapshotJobOutput, candidates::Candidates, catalog::Catalog,
    installation::Installation,
};
use crate::{
    context::{Context, environment::Environment, records::RecordKind, storage::ChainStorage},
    fleet::links::has_confirmer_link,
};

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
    Chosen(Choice),
}

#[derive(Serialize, Deserialize)]
struct Choice {
    rows: LegacyRows,
    /// Whether no confirmer had inherited any rows. A choice that is not assumed replaces this one.
    is_assumed: bool,
    /// Whether the last comparison found `rows` in this node's view.
    is_in_view: bool,
    /// A confirmer's report of this choice, if this node has received one.
    signed_pages: Vec<SignedPage>,
}

impl Choice {
    fn new(rows: LegacyRows, is_assumed: bool) -> Self {
        Self {
            is_in_view: rows.is_empty(),
            rows,
            is_assumed,
            signed_pages: Vec::new(),
        }
    }

    fn build_report(&self) -> Report {
        let provenance = match self.is_assumed {
            true => Provenance::Assumed,
            false => Provenance::Chosen,
        };
        let rows = Arc::new(self.rows.clone());
        Report { provenance, rows }
    }

    /// Whether this choice is final, and a node that lacks it would accept it from this one.
    fn is_provable(&self, storage: &ChainStorage, env: &Environment) -> bool {
        let is_signed =
            (self.signed_pages.first()).is_some_and(|page| storage.is_confirmer(&page.signer));
        !self.is_assumed && (is_signed || storage.is_confirmer(&env.key()))
    }
}

/// What a job of [`LegacyAgreement`] found.
pub(crate) enum LegacyJobOutput {
    /// The keys in the checkpoints before `end_index` that were not scanned yet.
    Keys { keys: Vec<Vec<u8>>, end_index: u64 },
    /// The view's rows for all those keys.
    Rows(LegacyRows),
    /// The rows of a certified snapshot for all those keys.
    CertifiedRows(LegacyRows),
    /// The view's rows for the keys of the choice.
    Comparison(LegacyRows),
    /// The history that a replay needs is readable.
    Replayable,
    /// Whether a confirmed entry may have read a row that the view lacks.
    Dependency(bool),
}

/// Whether confirmers that inherited no rows may choose despite an [`ExportError`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Assumption {
    /// That is checked once the view has this checkpoint count.
    Unchecked(u64),
    /// It may change confirmed outcomes.
    Refused,
    Allowed,
}

fn select_certified_rows(rows: LegacyRows, keys: Vec<Vec<u8>>) -> LegacyJobOutput {
    LegacyJobOutput::CertifiedRows(select_rows(&rows, keys))
}

fn select_rows(rows: &LegacyRows, keys: Vec<Vec<u8>>) -> LegacyRows {
    let select_row = |key: Vec<u8>| {
        let value = rows.get(&key).cloned().flatten();
        (key, value)
    };
    keys.into_iter().map(select_row).collect()
}

pub(crate) struct LegacyAgreement {
    view: ViewHandle,
    record: Record,
    is_record_stored: bool,
    reports: Reports,
    /// The pages from a bundle, and the checkpoint count at which the exporter's chain reached rules version 2.
    import: Download,
    imported_end_index: u64,
    /// The rows of each bundle that no confirmer signed, until `own_rows` has the keys to select.
    imported_rows: BTreeSet<Arc<LegacyRows>>,
    /// The rows of the bundle that the operator imported again while the exports disagreed.
    preferred_rows: Option<Arc<LegacyRows>>,
    /// The union of those selections, which this node reports instead of its replayed rows.
    exported_rows: Option<Report>,
    /// Why the confirmers' reports, none of which has inherited rows, do not determine the choice.
    export_error: Option<ExportError>,
    /// `None` until there is an `export_error`.
    assumption: Option<Assumption>,
    is_job_running: bool,
    /// Whether the running job began before the last adoption.
    is_job_obsolete: bool,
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
    has_read_snapshot: bool,
    /// Whether the stored snapshot is after the start of rules version 2, and the view has reached it and needs no repair.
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
            Record::Chosen(ref choice) => LegacyInput::Rows(Arc::new(choice.rows.clone())),
        });
        let agreement = Self {
            view: view.clone(),
            has_chosen_rows: match &record {
                Record::Chosen(choice) => Some(choice.is_in_view),
                _ => None,
            },
            record,
            is_record_stored,
            reports: Reports::default(),
            import: Download::default(),
            imported_end_index: 0,
            imported_rows: (RecordKind::ImportedRows.read_all(storage).into_iter())
                .map(|(_, rows)| Arc::new(rows))
                .collect(),
            preferred_rows: None,
            export_error: None,
            exported_rows: None,
            assumption: None,
            is_job_running: false,
            is_job_obsolete: false,
            retry_at: Duration::ZERO,
            has_failed_job: false,
            scanned_count: 0,
            scanned_keys: Vec::new(),
            read_generation: None,
            own_rows: None,
            is_replay_due: false,
            has_replayed: false,
            has_read_snapshot: false,
            has_certified_rows: false,
            is_choice_certified: false,
            is_active: false,
            unverified_count: 0,
        };
        view.set_lacks_legacy_rows(!agreement.has_valid_rows());
        agreement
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
            _ if self.assumption == Some(Assumption::Refused) => match self.export_error {
                Some(ExportError::Conflicting) if self.preferred_rows.is_some() => {
                    "the imported bundles disagree about the preview's hidden rows; to use only the bundle that was last imported \
                     again on this hub, run `kumo storage acknowledge-loss --legacy-rows` here, before this hub restarts; that can \
                     change confirmed outcomes, so count the rows that had conflicts"
                }
                Some(ExportError::Conflicting) => {
                    "the imported bundles disagree about the preview's hidden rows; to use one bundle, import it again on the hub \
                     that imported it, and follow that hub's status; to use the rows of all, run `kumo storage acknowledge-loss \
                     --legacy-rows`; either can change confirmed outcomes, so count the rows that had conflicts"
                }
                Some(ExportError::Incomplete) => {
                    "the imported bundles have the preview's hidden rows for only some resolved conflicts, so import the bundle of a \
                     device that ran the preview for longer; if there is none, run `kumo storage acknowledge-loss --legacy-rows`, \
                     which uses the imported rows and can change confirmed outcomes, and count the rows that had conflicts"
                }
                Some(ExportError::Missing) | None => {
                    "no hub has the preview's data, so upgrade a device that has, and import its bundle here; if there is none, \
                     run `kumo storage acknowledge-loss --legacy-rows`, which can change confirmed outcomes, and count the rows that had conflicts"
                }
            },
            _ => {
                "upgrade every hub, keeping its data, and connect this node or import a new bundle of a hub"
            }
        };
        self.is_view_unverified().then(|| format!(
            "the confirmed view may differ from that of the hubs, because the 0.2.0 preview may have resolved conflicts \
             under rules_version 1; {remedy}"
        ))
    }

    /// Lets the confirmers choose exported or replayed rows, if [`Self::describe_problem`] offers that.
    pub fn acknowledge_loss(&mut self) {
        if self.assumption == Some(Assumption::Refused) {
            self.assumption = Some(Assumption::Allowed);
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        catalog: &Catalog,
        candidates: &mut Candidates,
        installation: &mut Installation,
    ) {
        let table = self.view.application().get_legacy_table();
        let Some(table) = table.filter(|_| context.storage.chain().genesis().rules_version == 1)
        else {
            return;
        };
        if let Some(end_index) = find_legacy_end(context.storage.chain()) {
            self.is_active = true;
            let snapshot_count = catalog.get_intact_count();
            self.has_certified_rows = snapshot_count > end_index
                && !candidates.needs_repair()
                && (self.view.read(ViewKind::Confirmed))
                    .is_some_and(|reader| reader.chain().checkpoint_count() >= snapshot_count);
            self.is_choice_certified = catalog.get_newest_count() > end_index;
            if self.own_rows.is_some() {
                for rows in std::mem::take(&mut self.imported_rows) {
                    let export = Report {
                        provenance: Provenance::Exported,
                        rows: Arc::new(select_rows(&rows, self.scanned_keys.clone())),
                    };
                    self.exported_rows = merge_exports(self.exported_rows.iter().chain([&export]));
                }
            }
            match &self.record {
                Record::Chosen(choice) if choice.is_provable(&context.storage, &context.env) => {
                    self.reports = Reports::default()
                }
                Record::Chosen(_) => self.reports.send_requests(context, true),
                _ => match self.find_choice(context) {
                    Some(choice) => self.adopt_choice(choice),
                    None => self.reports.send_requests(context, false),
                },
            }
            self.start_next_job(
                &context.storage,
                catalog,
                table,
                end_index,
                &mut context.env,
            );
            // After a snapshot has replaced the rows, no comparison shows which ones decided the outcomes.
            let has_valid_outcomes = match &self.record {
                _ if snapshot_count <= end_index => true,
                Record::Replayed => false,
                Record::Inherited { .. } => true,
                Record::Chosen(choice) => choice.is_in_view,
            };
            installation.set_outcome_validity((!self.is_job_running).then_some(has_valid_outcomes));
        }
        self.store_record(&mut context.storage, &mut context.env);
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
            self.unverified_count = context.storage.checkpoint_count();
        }
        self.view.set_lacks_legacy_rows(!self.has_valid_rows());
        self.view.set_legacy_state(self.compute_state(context));
    }

    fn compute_state(&self, context: &Context) -> LegacyState {
        let statuses = context.peers.iter().filter_map(|(_, peer)| peer.status);
        let has_route = context.peers.local_status().quorum_distance.is_some() || { statuses }
            .any(|status| status.quorum_distance.is_some());
        // Confirmers have no quorum during each election. A halted one needs its view for `recover choose-chain`.
        let is_linked_confirmer = context.storage.is_confirmer(&context.env.key())
            && has_confirmer_link(&context.storage, &context.peers)
            && !RecordKind::Conflict.is_present(&context.storage);
        let expects_result = match self.record {
            Record::Chosen(_) => true,
            _ => self.own_rows.is_none(),
        };
        if self.has_valid_rows() || !(has_route || is_linked_confirmer) {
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
            Record::Chosen(choice) => return Some(choice.build_report()),
            _ if self.is_choice_certified => return None,
            Record::Inherited { .. } => (Provenance::Inherited, self.own_rows.clone()?),
            // A report without those rows would hide a disagreement.
            Record::Replayed if !self.imported_rows.is_empty() => return None,
            Record::Replayed => match self.exported_rows.clone() {
                Some(report) => return Some(report),
                None => (Provenance::Replayed, self.own_rows.clone()?),
            },
        };
        Some(Report { provenance, rows })
    }

    /// The reply to a request for the page at `offset`. It is empty if there is nothing to report.
    pub fn encode_reply(&self, offset: usize, is_for_confirmer: bool) -> Vec<u8> {
        let report = (self.build_report())
            .filter(|_| is_for_confirmer || matches!(self.record, Record::Chosen(_)));
        report.map_or_else(Vec::new, |report| report.encode_page(offset))
    }

    /// The page at `offset` of the choice, as a confirmer signed it.
    pub fn find_signed_page(&self, storage: &ChainStorage, offset: usize) -> Option<&SignedPage> {
        let Record::Chosen(choice) = &self.record else {
            return None;
        };
        find_page(&choice.signed_pages, offset).filter(|page| storage.is_confirmer(&page.signer))
    }

    pub fn answer_request(&self, call: crate::rpc::Call<PageRequest>, context: &mut Context) {
        let (storage, env, offset) = (&context.storage, &mut context.env, call.request.offset);
        let stored = self
            .find_signed_page(storage, offset)
            .filter(|_| !storage.is_confirmer(&env.key()));
        let page = stored.cloned().unwrap_or_else(|| {
            let bytes = self.encode_reply(offset, storage.is_confirmer(&call.sender));
            let signature = env
                .keypair()
                .sign(kumo_log::Domain::Outcomes, &env.database(), &bytes);
            SignedPage {
                signer: env.key(),
                bytes,
                signature,
            }
        });
        call.responder.send_response(env, &page);
    }

    pub fn handle_response(
        &mut self,
        (request, mut page): (PageRequest, SignedPage),
        context: &Context,
    ) {
        if !context.storage.is_confirmer(&page.signer)
            || !page.signer.verify(
                kumo_log::Domain::Outcomes,
                &context.env.database(),
                &page.bytes,
                &page.signature,
            )
        {
            page.bytes.clear();
        }
        if let Some(choice) = self.reports.handle_reply(LinkId(request.link_id), page) {
            self.handle_signed_choice(choice);
        }
    }

    fn handle_signed_choice(&mut self, choice: Choice) {
        let is_accepted = match &self.record {
            // The snapshot may have been certified with the assumed rows.
            Record::Chosen(own) if own.rows != choice.rows => {
                own.is_assumed && !choice.is_assumed && !self.is_choice_certified
            }
            _ => true,
        };
        if is_accepted {
            self.adopt_choice(choice);
        }
    }

    fn find_choice(&mut self, context: &Context) -> Option<Choice> {
        // Without any key, there is only one choice.
        if self.own_rows.as_ref().is_some_and(|rows| rows.is_empty()) {
            return Some(Choice::new(LegacyRows::new(), false));
        }
        // The chain of a node that is catching up may name earlier confirmers.
        if context.peers.local_status().quorum_distance != Some(0) {
            return None;
        }
        let (own_report, keys) = (
            self.build_report(),
            &context.storage.chain().confirmers().keys,
        );
        let reports = keys
            .iter()
            .filter_map(|key| match *key == context.env.key() {
                true => own_report.as_ref(),
                false => self.reports.get_report(key),
            });
        let reports = Vec::from_iter(reports);
        let rows = choose_rows(&reports, keys.len())?;
        let is_assumed = is_choice_assumed(&reports);
        self.export_error = check_exports(&reports).err().filter(|_| is_assumed);
        if self.export_error.is_some() {
            let checkpoint_count = (context.peers.iter())
                .filter(|(_, peer)| context.storage.is_confirmer(&peer.key) && !peer.is_diverged())
                .map(|(_, peer)| peer.checkpoint_count())
                .fold(context.storage.checkpoint_count(), u64::max);
            if *self
                .assumption
                .get_or_insert(Assumption::Unchecked(checkpoint_count))
                != Assumption::Allowed
            {
                return None;
            }
        }
        let rows = match (&self.preferred_rows, self.export_error) {
            (Some(preferred), Some(ExportError::Conflicting)) => {
                select_rows(preferred, rows.keys().cloned().collect())
            }
            _ => (*rows).clone(),
        };
        Some(Choice::new(rows, is_assumed))
    }

    fn adopt_choice(&mut self, choice: Choice) {
        if let Record::Chosen(own) = &mut self.record
            && own.rows == choice.rows
        {
            // Each poll repeats an assumed choice, which is not stored again.
            if !choice.is_assumed || (own.is_assumed && own.signed_pages.is_empty()) {
                (own.is_assumed, own.signed_pages) = (choice.is_assumed, choice.signed_pages);
                self.is_record_stored = false;
            }
            return;
        }
        tracing::info!(
            key_count = choice.rows.len(),
            row_count = choice.rows.values().flatten().count(),
            choice.is_assumed,
            "the legacy rows are chosen"
        );
        // Reads continue until the comparison. A view before rules version 2 will get the rows.
        self.has_chosen_rows = Some(!self.is_view_unverified() || choice.is_in_view);
        (self.view).set_legacy_input(LegacyInput::Rows(Arc::new(choice.rows.clone())));
        self.record = Record::Chosen(choice);
        (self.is_record_stored, self.has_failed_job) = (false, false);
        (self.is_job_obsolete, self.has_replayed) = (self.is_job_running, false);
        (self.read_generation, self.retry_at) = (None, Duration::ZERO);
        (self.scanned_keys, self.own_rows) = Default::default();
    }

    fn store_record(&mut self, storage: &mut ChainStorage, env: &mut Environment) {
        if self.is_record_stored || !env.is_due(self.retry_at) {
            return;
        }
        let key = RecordKind::LegacyRows.build_key(&[]);
        let mut changes = vec![RecordChange::put(&key, codec::encode(&self.record))];
        if matches!(self.record, Record::Chosen(_)) {
            let prefix = RecordKind::ImportedRows.build_key(&[]);
            let imports = storage.iter_records(&prefix);
            changes.extend(imports.map(|(key, _)| RecordChange::delete(key)));
        }
        match storage.change_records(changes) {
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
        let snapshot_count = catalog.get_intact_count();
        let is_view_new = self.read_generation != generation;
        match &self.record {
            Record::Chosen(choice) if is_view_new => {
                let keys = choice.rows.keys().cloned().collect();
                self.read_generation = generation;
                self.start_job(env, move || {
                    table
                        .read_rows(&reader, keys)
                        .map(LegacyJobOutput::Comparison)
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
            Record::Chosen(choice)
                if (choice.is_assumed || !choice.is_in_view)
                    && self.has_certified_rows
                    && !self.has_read_snapshot =>
            {
                let keys = choice.rows.keys().cloned().collect();
                self.start_snapshot_read(catalog, table, env, |rows| {
                    select_certified_rows(rows, keys)
                });
            }
            Record::Chosen(_) => {}
            // No other node reports for a confirmer with a gap. The snapshot after that gap has its legacy rows.
            _ if storage.is_confirmer(&env.key())
                && (self.scanned_count + 1..=snapshot_count)
                    .contains(&storage.history().get_first_index())
                && snapshot_count <= end_index =>
            {
                self.start_snapshot_read(catalog, table, env, move |rows| LegacyJobOutput::Keys {
                    keys: rows.into_keys().collect(),
                    end_index: snapshot_count,
                });
            }
            _ if self.scanned_count < end_index => {
                let start_index = self.scanned_count;
                let end_index = end_index.min(start_index + MAX_SCANNED_CHECKPOINTS);
                self.start_job(env, move || {
                    let keys = table.scan_history(&reader, start_index..end_index)?;
                    Ok(LegacyJobOutput::Keys { keys, end_index })
                });
            }
            _ if snapshot_count > end_index => {
                let keys = self.scanned_keys.clone();
                self.start_snapshot_read(catalog, table, env, |rows| {
                    select_certified_rows(rows, keys)
                });
            }
            _ if is_view_new => {
                let keys = self.scanned_keys.clone();
                (self.read_generation, self.own_rows) = (generation, None);
                self.start_job(env, move || {
                    table.read_rows(&reader, keys).map(LegacyJobOutput::Rows)
                });
            }
            _ if matches!(self.assumption, Some(Assumption::Unchecked(count)) if reader.chain().checkpoint_count() >= count) =>
            {
                self.start_job(env, move || {
                    Ok(LegacyJobOutput::Dependency(
                        reader.find_legacy_dependency()?.is_some(),
                    ))
                });
            }
            _ => {}
        }
    }

    /// Starts a job that passes the rows of `table` in the stored snapshot to `build_output`.
    fn start_snapshot_read(
        &mut self,
        catalog: &Catalog,
        table: LegacyTable,
        env: &mut Environment,
        build_output: impl FnOnce(LegacyRows) -> LegacyJobOutput + Send + 'static,
    ) {
        let (store, snapshot) = (catalog.store().clone(), catalog.get_intact().cloned());
        self.start_job(env, move || {
            let mut rows = LegacyRows::new();
            for hash in snapshot
                .iter()
                .flat_map(|snapshot| &snapshot.manifest.row_chunks)
            {
                store
                    .read_chunk(hash)?
                    .visit_rows(|key: &[u8], value: &[u8]| {
                        if key.starts_with(&[table.key_prefix]) {
                            rows.insert(key.to_vec(), (table.reset_value)(value));
                        }
                        Ok::<_, ViewError>(())
                    })?;
            }
            Ok(build_output(rows))
        });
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
        let is_obsolete = std::mem::take(&mut self.is_job_obsolete);
        match result {
            Ok(_) if is_obsolete => {}
            Ok(LegacyJobOutput::Keys { keys, end_index }) => {
                self.scanned_keys.extend(keys);
                self.scanned_count = end_index;
            }
            Ok(LegacyJobOutput::Rows(rows)) => self.own_rows = Some(Arc::new(rows)),
            Ok(LegacyJobOutput::CertifiedRows(rows)) => {
                self.has_read_snapshot = true;
                self.adopt_choice(Choice::new(rows, false));
            }
            Ok(LegacyJobOutput::Comparison(actual)) => {
                if let Record::Chosen(choice) = &mut self.record {
                    let is_equal = actual == choice.rows;
                    self.is_record_stored &= choice.is_in_view == is_equal;
                    (choice.is_in_view, self.has_chosen_rows) = (is_equal, Some(is_equal));
                }
            }
            Ok(LegacyJobOutput::Dependency(true)) => self.assumption = Some(Assumption::Refused),
            Ok(LegacyJobOutput::Dependency(false)) => self.assumption = Some(Assumption::Allowed),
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
