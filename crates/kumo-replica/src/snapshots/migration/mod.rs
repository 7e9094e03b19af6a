//! The migration of a database whose view depends on [legacy rows](LegacyRows), which history does not determine.
//!
//! Only a node that kept its data has a view after the start of rules version 2; any other stops there. So only such
//! confirmers can sign the **migration snapshot**, the first certified one after that point. Its legacy rows are
//! final. Confirmers store them for later replays, and sign them for bundles and for other nodes.

mod imports;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kumo_chain::ChainState;
use kumo_log::{DecodeError, codec};
use kumo_store::{PreviousRelease, Storage, StoreError};
use kumo_sync::{fetch::Backoff, replication::Peer};
use kumo_view::{
    LegacyInput, LegacyRows, LegacyTable, ViewError, ViewHandle, ViewKind, find_legacy_end,
    legacy_pages::{
        PageAssembly, Provenance, SignedPage, SignedRows, decode_batch, encode_batch, sign_rows,
    },
};
use serde::{Deserialize, Serialize};

use self::imports::Imports;
use super::{SnapshotJobOutput, candidates::Candidates, catalog::Catalog, get_count};
use crate::{
    RequestError,
    context::{Context, environment::Environment, records::RecordKind},
    rpc::{Call, Destination, Method, RpcRequest, send_request},
};
pub use kumo_view::legacy_pages::is_legacy_page;

/// The most checkpoints that one job scans, so that other jobs get their turn.
const MAX_SCANNED_CHECKPOINTS: u64 = 256;
/// The time between two requests for the rows, and between two attempts of a job or a write.
const RETRY_DELAY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// After this many requests for the rows, a node without them downloads the snapshot. It then lacks earlier outcomes.
const MAX_UNANSWERED_REQUESTS: u32 = 3;
/// Later rules may delete legacy rows.
const LAST_RULES_VERSION: u32 = 4;

/// Asks a peer for the certified legacy rows.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LegacyRowsRequest;

impl RpcRequest for LegacyRowsRequest {
    const METHOD: Method = Method::LEGACY_ROWS;
    type Response = Vec<SignedPage>;
}

/// The value of [`RecordKind::LegacyRows`].
#[derive(Serialize, Deserialize)]
enum Record {
    /// The chain reached rules version 2 after the preview last ran here, if it has.
    Unknown,
    /// The stored view has the rows that this node showed. With `is_preview`, a replay writes them as the preview did.
    Inherited {
        is_preview: bool,
    },
    Known(KnownRows),
}

#[derive(Serialize, Deserialize)]
struct KnownRows {
    rows: LegacyRows,
    /// Whether the operator selected them. Certified rows replace them.
    is_provisional: bool,
    /// Whether a comparison has found them in the view.
    is_in_view: bool,
    /// The rows with a confirmer's signature, if this node has received them so.
    pages: Vec<SignedPage>,
}

/// What a job of [`Migration`] found.
pub(crate) enum MigrationJobOutput {
    /// The possible keys in the checkpoints before `end_index` that were not scanned yet.
    Keys { keys: Vec<Vec<u8>>, end_index: u64 },
    /// The table in the migration snapshot, or in a later one.
    SnapshotRows(LegacyRows),
    /// The table in the view.
    ViewRows(LegacyRows),
}

pub(crate) struct Migration {
    view: ViewHandle,
    record: Record,
    is_record_stored: bool,
    /// The keys that the checkpoints before `scanned_count` may have written.
    keys: Vec<Vec<u8>>,
    scanned_count: u64,
    assembly: PageAssembly,
    /// The last imported certified rows, and the checkpoint count at which their chain reached rules version 2.
    certified_import: Option<(u64, SignedRows)>,
    imports: Imports,
    is_loss_acknowledged: bool,
    /// The checkpoint count at which this process had the view recomputed, because it had other rows.
    repaired_count: Option<u64>,
    is_job_running: bool,
    /// When the next job or write is due, and the failures so far.
    retry: (Duration, u32),
    /// When the next request is due, and the requests so far.
    request: (Duration, u32),
}

fn select_rows<'a>(rows: &LegacyRows, keys: impl IntoIterator<Item = &'a Vec<u8>>) -> LegacyRows {
    let select_row = |key: &Vec<u8>| (key.clone(), rows.get(key).cloned().flatten());
    keys.into_iter().map(select_row).collect()
}

fn schedule_attempt((due_at, attempt_count): &mut (Duration, u32), env: &mut Environment) {
    *due_at = env.now() + RETRY_DELAY.compute_delay(*attempt_count);
    *attempt_count = attempt_count.saturating_add(1);
    env.wake_at(*due_at);
}

impl Migration {
    /// Tells `view` its legacy rows. That must precede its first target.
    pub fn open(storage: &Storage, view: &ViewHandle, catalog: &Catalog) -> Self {
        let legacy_end = storage.chain().and_then(find_legacy_end);
        let stored = RecordKind::LegacyRows.read(storage, &[]);
        let is_record_stored = stored.is_some();
        let record = stored.unwrap_or(match (legacy_end, storage.get_previous_release()) {
            // Release 0.1.0 shows nothing of rules version 2.
            (None, _) | (_, PreviousRelease::First) => Record::Unknown,
            (_, release) => Record::Inherited {
                is_preview: release == PreviousRelease::Preview,
            },
        });
        view.set_legacy_input(match &record {
            Record::Known(known) => LegacyInput::Rows(Arc::new(known.rows.clone())),
            Record::Inherited { is_preview: true } => LegacyInput::Preview,
            Record::Inherited { .. } | Record::Unknown => LegacyInput::Unknown,
        });
        // Release 0.2.0 computed a view without the rows, and only withheld parts of it.
        if matches!(record, Record::Unknown)
            && view.application().get_legacy_table().is_some()
            && legacy_end >= Some(catalog.committed().map_or(0, get_count))
        {
            view.replay_history();
        }
        Self {
            view: view.clone(),
            record,
            is_record_stored,
            keys: Vec::new(),
            scanned_count: 0,
            assembly: PageAssembly::default(),
            certified_import: None,
            imports: Imports::read_records(storage),
            is_loss_acknowledged: false,
            repaired_count: None,
            is_job_running: false,
            retry: Default::default(),
            request: Default::default(),
        }
    }

    /// The table and the checkpoint count at which rules version 2 began, if `chain` needs the migration.
    fn find_table(&self, chain: &ChainState) -> Option<(LegacyTable, u64)> {
        Some((
            self.view.application().get_legacy_table()?,
            find_legacy_end(chain)?,
        ))
    }

    fn get_certified_rows(&self) -> Option<&KnownRows> {
        match &self.record {
            Record::Known(known) if !known.is_provisional => Some(known),
            _ => None,
        }
    }

    /// The checkpoint count that the migration snapshot must exceed, while this node knows neither one nor its rows.
    fn find_pending_count(&self, chain: &ChainState, catalog: &Catalog) -> Option<u64> {
        let (_, legacy_end) = self.find_table(chain)?;
        (self.get_certified_rows().is_none() && catalog.get_newest_count() <= legacy_end)
            .then_some(legacy_end)
    }

    /// Whether a raise to `rules_version` must wait for the migration snapshot.
    pub fn blocks_rules(&self, chain: &ChainState, catalog: &Catalog, rules_version: u32) -> bool {
        rules_version > LAST_RULES_VERSION && self.find_pending_count(chain, catalog).is_some()
    }

    /// Whether `peer` is a device whose view could not follow this node's checkpoints yet.
    pub fn blocks_checkpoints(&self, context: &Context, catalog: &Catalog, peer: &Peer) -> bool {
        self.find_pending_count(context.storage.chain(), catalog) > Some(peer.checkpoint_count())
            && !context.storage.is_confirmer(&peer.key)
    }

    /// Whether legacy rows may be the only cause of a difference from the certified snapshot at `checkpoint_count`.
    /// Its installation shows whether it has any.
    pub fn explains_divergence(&self, checkpoint_count: u64, is_installed: bool) -> bool {
        self.repaired_count >= Some(checkpoint_count)
            || match is_installed {
                true => checkpoint_count <= self.view.get_status().legacy_change_checkpoint_count,
                false => self.view.may_have_legacy_rows(checkpoint_count),
            }
    }

    pub fn describe_problem(&self) -> Option<String> {
        if self.has_contradicting_import() {
            return Some(
                "the last imported bundle has other hidden rows of the 0.2.0 preview than those selected on this hub; \
                 `kumo storage acknowledge-loss --legacy-rows` uses its rows instead, and can change confirmed outcomes"
                    .to_owned(),
            );
        }
        if !self.view.get_status().needs_legacy_rows {
            return None;
        }
        let tables = self.imports.list_rows(&self.keys);
        let source = match tables.last() {
            Some(last) if tables.iter().any(|rows| rows != last) => {
                "uses the rows of the last imported bundle that has any (the imported bundles disagree; to use one bundle, import it again)"
            }
            Some(_) => "uses the rows of the last imported bundle that has any",
            None => {
                "assumes that there are no such rows, unless a device's bundle is imported first"
            }
        };
        Some(format!(
            "the view stops before rules_version 2, whose outcomes may depend on hidden rows of the 0.2.0 preview; connect this node \
             once a majority of hubs is upgraded with its data, or import a new bundle of one such hub; if there is none, \
             `kumo storage acknowledge-loss --legacy-rows` on a hub {source}, and can change confirmed outcomes"
        ))
    }

    /// Whether the last import has other rows than the provisional ones.
    fn has_contradicting_import(&self) -> bool {
        let Record::Known(known) = &self.record else {
            return false;
        };
        known.is_provisional
            && (self.imports.list_rows(&self.keys).last())
                .is_some_and(|rows| *rows != select_rows(&known.rows, &self.keys))
    }

    /// Whether a backup of this node has the certified rows, or needs none.
    pub fn has_final_rows(&self, context: &Context) -> bool {
        self.get_certified_rows().is_some() || self.find_table(context.storage.chain()).is_none()
    }

    /// Lets a confirmer continue with uncertified rows. Its view may still be replaying the checkpoints before them.
    pub fn acknowledge_loss(
        &mut self,
        Context { storage, env, .. }: &Context,
    ) -> Result<(), RequestError> {
        if !storage.has_chain() {
            return Err(RequestError::CatchingUp);
        }
        if storage.is_confirmer(&env.key()) {
            self.is_loss_acknowledged = self.find_table(storage.chain()).is_some();
        } else if self.view.get_status().needs_legacy_rows {
            let name = storage.find_name(&env.key());
            return Err(RequestError::NotConfirmer(
                name.unwrap_or_else(|| env.key().to_string()),
            ));
        }
        Ok(())
    }

    /// Whether to carry out the operator's acknowledgment now. One that the node turns out not to need is dropped.
    fn poll_acknowledgment(&mut self, legacy_end: u64) -> bool {
        if !self.is_loss_acknowledged {
            return false;
        }
        if let Record::Known(_) = self.record {
            self.is_loss_acknowledged = self.has_contradicting_import();
            return self.is_loss_acknowledged;
        }
        let is_stopped = self.view.get_status().needs_legacy_rows;
        let reader = self.view.read(ViewKind::Confirmed);
        self.is_loss_acknowledged = is_stopped
            || reader.is_none_or(|reader| reader.chain().checkpoint_count() <= legacy_end);
        is_stopped
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        catalog: &Catalog,
        candidates: &mut Candidates,
    ) {
        let chain = context.storage.chain();
        if chain.genesis().rules_version != 1
            || self.view.application().get_legacy_table().is_none()
        {
            return;
        }
        let pending_count = self
            .find_pending_count(chain, catalog)
            .filter(|_| context.storage.is_confirmer(&context.env.key()));
        candidates
            .set_urgent_count(pending_count.map(|count| chain.checkpoint_count().max(count + 1)));
        if let Some((table, legacy_end)) = self.find_table(chain) {
            if self.get_certified_rows().is_none() {
                self.select_known_rows(context, legacy_end);
            }
            if self.poll_acknowledgment(legacy_end) {
                self.adopt_last_import(context, catalog, candidates, legacy_end);
            }
            let is_confirmer = context.storage.is_confirmer(&context.env.key());
            if self
                .get_certified_rows()
                .is_none_or(|known| known.pages.is_empty() && !is_confirmer)
            {
                self.request_rows(context);
            }
            if self.request.1 > MAX_UNANSWERED_REQUESTS
                && self.view.get_status().needs_legacy_rows
                && catalog.get_newest_count() > legacy_end
                && self.repaired_count.is_none()
            {
                self.repair_view(context, catalog, candidates);
            }
            if !self.is_job_running && context.env.is_due(self.retry.0) {
                self.start_next_job(context, catalog, table, legacy_end);
            }
        }
        if !self.is_record_stored && context.env.is_due(self.retry.0) {
            match self.store_records(context) {
                Ok(()) => self.is_record_stored = true,
                Err(error) => {
                    tracing::warn!("cannot store the legacy rows: {error}");
                    schedule_attempt(&mut self.retry, &mut context.env);
                }
            }
        }
    }

    fn store_records(&self, context: &mut Context) -> Result<(), StoreError> {
        let storage = &mut context.storage;
        let rows_key = RecordKind::LegacyRows.build_key(&[]);
        storage.put_record(&rows_key, codec::encode(&self.record))?;
        self.imports.store_records(storage)?;
        storage.sync_files()?;
        Ok(())
    }

    /// Adopts the rows that the history or a bundle with certified rows determines.
    fn select_known_rows(&mut self, context: &Context, legacy_end: u64) {
        let is_trusted = |(end, signed): &mut (u64, SignedRows)| {
            *end == legacy_end && context.storage.is_confirmer(&signed.signer)
        };
        if let Some((_, signed)) = self.certified_import.take_if(is_trusted) {
            return self.adopt_rows(signed.rows, false, signed.pages);
        }
        if self.scanned_count == legacy_end && self.keys.is_empty() {
            self.adopt_rows(LegacyRows::new(), false, Vec::new());
        }
    }

    /// Carries out the operator's acknowledgment, once the keys are known. It covers only the imports so far.
    fn adopt_last_import(
        &mut self,
        context: &Context,
        catalog: &Catalog,
        candidates: &mut Candidates,
        legacy_end: u64,
    ) {
        let first_index = context.storage.history().get_first_index();
        if (first_index..legacy_end).contains(&self.scanned_count) && !self.imports.is_empty() {
            return;
        }
        self.is_loss_acknowledged = false;
        if let Record::Known(known) = &self.record {
            if !known.is_provisional || catalog.get_newest_count() > legacy_end {
                return;
            }
            candidates.discard_captures();
            self.view.set_legacy_input(LegacyInput::Unknown);
            self.view.replay_history();
        }
        let mut tables = std::mem::take(&mut self.imports).list_rows(&self.keys);
        self.adopt_rows(tables.pop().unwrap_or_default(), true, Vec::new());
    }

    fn adopt_rows(&mut self, rows: LegacyRows, is_provisional: bool, pages: Vec<SignedPage>) {
        tracing::info!(
            row_count = rows.values().flatten().count(),
            is_provisional,
            "the legacy rows are known"
        );
        self.view
            .set_legacy_input(LegacyInput::Rows(Arc::new(rows.clone())));
        if !is_provisional {
            self.imports = Imports::default();
        }
        let is_in_view = rows.is_empty();
        self.record = Record::Known(KnownRows {
            rows,
            is_provisional,
            is_in_view,
            pages,
        });
        (self.is_record_stored, self.retry) = (false, Default::default());
    }

    /// Asks each peer. The interval grows only while this node is linked and has caught up.
    fn request_rows(&mut self, context: &mut Context) {
        let count = context.storage.checkpoint_count();
        if context
            .peers
            .iter()
            .all(|(_, peer)| peer.checkpoint_count() > count)
        {
            self.request.1 = 0;
        }
        if context.peers.iter().next().is_some() && context.env.is_due(self.request.0) {
            schedule_attempt(&mut self.request, &mut context.env);
            for (_, peer) in context.peers.iter() {
                send_request(
                    &mut context.env,
                    Destination::Member(peer.key),
                    &LegacyRowsRequest,
                );
            }
        }
    }

    fn start_next_job(
        &mut self,
        context: &mut Context,
        catalog: &Catalog,
        table: LegacyTable,
        legacy_end: u64,
    ) {
        let membership = context.storage.chain().membership();
        let has_rows = |count| {
            count > legacy_end && membership.get_rules_version_at(count) <= LAST_RULES_VERSION
        };
        let env = &mut context.env;
        if let Some(known) = self.get_certified_rows() {
            if !known.is_in_view
                && self.repaired_count.is_none()
                && let Some(reader) = self.view.read(ViewKind::Confirmed)
                && has_rows(reader.chain().checkpoint_count())
            {
                self.start_job(env, move || {
                    table
                        .read_all_rows(&reader)
                        .map(MigrationJobOutput::ViewRows)
                });
            }
        } else if self.scanned_count < legacy_end {
            let (history, start_index) = (context.storage.history().clone(), self.scanned_count);
            let end_index = legacy_end.min(start_index + MAX_SCANNED_CHECKPOINTS);
            self.start_job(env, move || {
                let keys = table.scan_history(&history, start_index..end_index)?;
                Ok(MigrationJobOutput::Keys { keys, end_index })
            });
        } else if let Some(snapshot) = catalog
            .get_intact()
            .filter(|snapshot| has_rows(get_count(snapshot)))
        {
            let (store, snapshot) = (catalog.store().clone(), snapshot.clone());
            self.start_job(env, move || {
                let mut rows = LegacyRows::new();
                for hash in &snapshot.manifest.row_chunks {
                    store
                        .read_chunk(hash)?
                        .visit_rows(|key: &[u8], value: &[u8]| {
                            if key.starts_with(&[table.key_prefix]) {
                                rows.insert(key.to_vec(), (table.reset_value)(value));
                            }
                            Ok::<_, ViewError>(())
                        })?;
                }
                Ok(MigrationJobOutput::SnapshotRows(rows))
            });
        }
    }

    fn start_job(
        &mut self,
        env: &mut Environment,
        job: impl FnOnce() -> Result<MigrationJobOutput, ViewError> + Send + 'static,
    ) {
        self.is_job_running = true;
        env.start_job(move || SnapshotJobOutput::Migration(job()).into());
    }

    pub fn finish_job(
        &mut self,
        context: &mut Context,
        catalog: &Catalog,
        candidates: &mut Candidates,
        result: Result<MigrationJobOutput, ViewError>,
    ) {
        self.is_job_running = false;
        match (result, &mut self.record) {
            (Ok(MigrationJobOutput::Keys { keys, end_index }), _) => {
                self.keys.extend(keys);
                self.scanned_count = end_index;
            }
            (Ok(MigrationJobOutput::SnapshotRows(_)), Record::Known(known))
                if !known.is_provisional => {}
            (Ok(MigrationJobOutput::SnapshotRows(rows)), _) => {
                self.adopt_rows(select_rows(&rows, &self.keys), false, Vec::new())
            }
            (Ok(MigrationJobOutput::ViewRows(rows)), Record::Known(known))
                if select_rows(&rows, known.rows.keys()) == known.rows =>
            {
                (known.is_in_view, self.is_record_stored) = (true, false);
            }
            (Ok(MigrationJobOutput::ViewRows(_)), _) => {
                self.repair_view(context, catalog, candidates)
            }
            (Err(error), _) => {
                // Pruned history is normal on a device.
                tracing::debug!("cannot read the legacy rows yet: {error}");
                schedule_attempt(&mut self.retry, &mut context.env);
            }
        }
    }

    fn repair_view(&mut self, context: &Context, catalog: &Catalog, candidates: &mut Candidates) {
        tracing::warn!("the view lacks the certified legacy rows, and is replaced");
        let snapshot_count = catalog.get_newest_count();
        self.repaired_count = Some(context.storage.checkpoint_count().max(snapshot_count));
        candidates.discard_captures();
        match Some(snapshot_count) > find_legacy_end(context.storage.chain()) {
            true => candidates.record_divergence(snapshot_count),
            false => self.view.replay_history(),
        }
    }

    /// The certified rows with the signature of a confirmer, if this node has them so or is one.
    fn find_certified_pages(&self, context: &Context) -> Option<Vec<SignedPage>> {
        let known = self.get_certified_rows()?;
        match context.storage.is_confirmer(&context.env.key()) {
            true => Some(sign_rows(
                context.env.keypair(),
                &context.env.database(),
                Provenance::CERTIFIED,
                &known.rows,
            )),
            false => Some(known.pages.clone()).filter(|pages| !pages.is_empty()),
        }
    }

    pub fn answer_request(&self, call: Call<LegacyRowsRequest>, context: &mut Context) {
        let pages = self.find_certified_pages(context);
        call.responder.send_result(&mut context.env, pages.as_ref());
    }

    pub fn handle_response(
        &mut self,
        (_, pages): (LegacyRowsRequest, Vec<SignedPage>),
        context: &Context,
    ) {
        let mut assembly = PageAssembly::default();
        let mut results = pages
            .into_iter()
            .map(|page| assembly.add_page(&context.env.database(), page));
        if let Some(Ok(signed)) = results.find_map(Result::transpose)
            && signed.provenance == Provenance::CERTIFIED
            && context.storage.is_confirmer(&signed.signer)
            && self.find_certified_pages(context).is_none()
        {
            self.adopt_rows(signed.rows, false, signed.pages);
        }
    }

    /// Encodes the certified rows as batch records of a bundle, or else the rows that this node shows.
    pub fn export_pages(&self, context: &Context) -> Vec<Bytes> {
        let Some((table, legacy_end)) = self.find_table(context.storage.chain()) else {
            return Vec::new();
        };
        let pages = self.find_certified_pages(context).or_else(|| {
            let reader = self.view.read(ViewKind::Confirmed)?;
            let has_rows = (2..=LAST_RULES_VERSION).contains(&reader.chain().rules_version());
            let rows = has_rows.then(|| table.read_all_rows(&reader))?.ok()?;
            Some(sign_rows(
                context.env.keypair(),
                &context.env.database(),
                Provenance::SHOWN,
                &rows,
            ))
        });
        (pages.iter().flatten())
            .map(|page| encode_batch(legacy_end, page))
            .collect()
    }

    /// Handles the batch record `bytes` of a bundle, for which [`is_legacy_page`] holds.
    pub fn import_page(&mut self, env: &Environment, bytes: &[u8]) -> Result<(), DecodeError> {
        let (legacy_end, page) = decode_batch(bytes)?;
        if let Some(signed) = self.assembly.add_page(&env.database(), page)? {
            if self.get_certified_rows().is_none() {
                self.imports.add_import(signed.rows.clone());
                (self.is_record_stored, self.retry) = (false, Default::default());
            }
            if signed.provenance == Provenance::CERTIFIED {
                self.certified_import = Some((legacy_end, signed));
            }
        }
        Ok(())
    }
}
