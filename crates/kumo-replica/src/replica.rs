//! The replica's state, and the dispatch of its inputs.

use std::{collections::VecDeque, time::Duration};

use kumo_chain::{ChainState, Genesis, Roles};
use kumo_log::{LogWriter, PublicKey};
use kumo_store::{BootMarker, Storage, StoreError};
use kumo_sync::replication::{EntryExchange, Peers, ProbeRouter, Subscriptions, Transmit};
use kumo_sync::topology::ObservedKeys;
use kumo_view::ViewHandle;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    Input, OpenError, Output, ReplicaConfig, Reply, Request, RequestError, RequestId, Time,
    anchors::Anchoring, checkpoint_intake::CheckpointIntake, checkpoint_supply::CheckpointSupply,
    confirmation::Confirmation, download_backoff::DownloadBackoff, durability::Durability,
    entry_intake::EntryIntake, fork_search::ForkSearch, forks::Forks, healing::Healing,
    history_repair::HistoryRepair, marker::MarkerState, member_updates::MemberUpdates,
    membership::MembershipRequests, missing_logs::MissingLogs, own_ends::OwnEnds,
    pack_jobs::PackJobs, readiness::Readiness, records::RecordKind, recovery::RecoveryRelay,
    removed_upload::RemovedUpload, snapshots::Snapshots, startup::inspect_disk, status::Counters,
    writes::OwnLogs,
};

/// Work on fewer entries takes about a millisecond or less, which is not worth a hand-over to a job.
const DEFAULT_MIN_JOB_ENTRIES: u64 = 4096;

/// One member's copy of the database. See the crate's documentation for how to drive it.
pub struct Replica {
    pub(crate) config: ReplicaConfig,
    pub(crate) key: PublicKey,
    pub(crate) time: Time,
    pub(crate) random: ChaCha20Rng,
    pub(crate) storage: Storage,
    pub(crate) marker: MarkerState,
    pub(crate) view: ViewHandle,

    pub(crate) peers: Peers,
    pub(crate) observed_keys: ObservedKeys,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) exchange: EntryExchange,
    pub(crate) probes: ProbeRouter,

    pub(crate) anchoring: Anchoring,
    pub(crate) healing: Healing,
    pub(crate) checkpoint_intake: CheckpointIntake,
    pub(crate) checkpoint_supply: CheckpointSupply,
    pub(crate) confirmation: Confirmation,
    pub(crate) counters: Counters,
    pub(crate) download_backoff: DownloadBackoff,
    pub(crate) durability: Durability,
    pub(crate) lag: crate::lag::CheckpointLag,
    pub(crate) entry_intake: EntryIntake,
    pub(crate) fork_search: ForkSearch,
    pub(crate) forks: Forks,
    pub(crate) history_repair: HistoryRepair,
    pub(crate) member_updates: MemberUpdates,
    pub(crate) membership_requests: MembershipRequests,
    pub(crate) missing_logs: MissingLogs,
    pub(crate) own_ends: OwnEnds,
    pub(crate) own_logs: OwnLogs,
    pub(crate) pack_jobs: PackJobs,
    pub(crate) readiness: Readiness,
    pub(crate) recovery: RecoveryRelay,
    pub(crate) removed_upload: RemovedUpload,
    pub(crate) snapshots: Snapshots,

    /// The fewest entries that are verified or packed in a job.
    pub(crate) min_job_entries: u64,
    pub(crate) outputs: VecDeque<Output>,
    /// Whether the chain or the held entries changed since the view was last given its target.
    pub(crate) is_target_stale: bool,
    /// The chain's `last_effect_count` when membership was last reported.
    reported_effect_count: Option<u64>,
    deadline: Duration,
}

impl Replica {
    /// Starts a replica on opened storage. The caller runs the worker of `view`.
    pub fn open(
        config: ReplicaConfig,
        mut storage: Storage,
        marker: Box<dyn BootMarker>,
        view: ViewHandle,
        time: Time,
    ) -> Result<Self, OpenError> {
        let stored_database = storage.chain().map(|chain| *chain.database());
        let actual = stored_database.or(config.genesis.as_ref().map(Genesis::compute_id));
        if let Some(actual) = actual.filter(|actual| *actual != config.database) {
            return Err(OpenError::WrongDatabase {
                actual,
                expected: config.database,
            });
        }
        let mut marker = MarkerState::read(marker);
        let disk = inspect_disk(&config, &mut storage, &mut marker)?;
        let mut random = ChaCha20Rng::from_seed(config.seed);
        let mut open_log =
            || LogWriter::new(config.keypair.clone(), config.database, random.random());
        let mut replica = Self {
            own_logs: OwnLogs::new(open_log(), open_log()),
            readiness: Readiness::new(time.monotonic, disk.origin, disk.previous_confirmed_length),
            healing: Healing::default(),
            anchoring: Anchoring::new(time.monotonic),
            forks: Forks::read(&storage),
            missing_logs: MissingLogs::new(RecordKind::MissingEntryWaits.read(&storage, &[])),
            snapshots: Snapshots::open(&storage, &view),
            key: config.keypair.public_key(),
            config,
            time,
            random,
            storage,
            marker,
            view,
            peers: Peers::default(),
            observed_keys: ObservedKeys::default(),
            subscriptions: Subscriptions::default(),
            exchange: EntryExchange::default(),
            probes: ProbeRouter::default(),
            checkpoint_intake: CheckpointIntake::default(),
            checkpoint_supply: CheckpointSupply::default(),
            confirmation: Confirmation::new(disk.has_lost_data),
            recovery: RecoveryRelay::default(),
            counters: Counters::default(),
            download_backoff: DownloadBackoff::default(),
            durability: Durability::default(),
            lag: Default::default(),
            entry_intake: EntryIntake::default(),
            fork_search: ForkSearch::default(),
            history_repair: HistoryRepair::default(),
            member_updates: MemberUpdates::default(),
            membership_requests: MembershipRequests::default(),
            own_ends: OwnEnds::default(),
            pack_jobs: PackJobs::default(),
            removed_upload: RemovedUpload::default(),
            min_job_entries: DEFAULT_MIN_JOB_ENTRIES,
            outputs: VecDeque::from([Output::Readable(false)]),
            is_target_stale: false,
            reported_effect_count: None,
            deadline: time.monotonic,
        };
        match replica.config.genesis.clone() {
            Some(genesis) => replica.install_genesis(genesis)?,
            None => replica.handle_chain_change(),
        }
        replica.sync_startup_state(disk.origin)?;
        replica.restore_own_ends()?;
        replica.advance(time);
        Ok(replica)
    }

    /// Replaces the fewest entries that are verified or packed in a job. The simulator makes it small,
    /// to reach those paths often.
    pub fn set_min_job_entries(&mut self, entry_count: u32) {
        self.min_job_entries = entry_count.into();
        self.exchange.set_min_stream_entries(entry_count.into());
    }

    /// Handles one input.
    pub fn handle(&mut self, time: Time, input: Input) {
        self.time = time;
        self.deadline = time.monotonic;
        match input {
            Input::LinkUp {
                link,
                peer,
                kind,
                protocol_version,
            } => self.add_link(link, peer, kind, protocol_version),
            Input::LinkMeasured { link, round_trip } => {
                self.peers.handle_round_trip(link, round_trip)
            }
            Input::LinkDown { link } => self.remove_link(link),
            Input::Message { link, bytes } => self.handle_message(link, &bytes),
            Input::BulkDrained { link, byte_count } => self.peers.handle_drained(link, byte_count),
            Input::KeysObserved(keys) => self.observed_keys = keys,
            Input::Synced(result) => self.finish_sync(result),
            Input::ViewPublished => {}
            Input::JobFinished(result) => (result.0)(self),
            Input::Request { id, request } => {
                if let Err(error) = self.handle_request(id, request) {
                    self.refuse_when_durable(id, error);
                }
            }
        }
    }

    /// Does the work that inputs and time have made due.
    pub fn advance(&mut self, time: Time) {
        self.time = time;
        self.deadline = Duration::MAX;
        self.admit_deferred_batches();
        self.advance_healing();
        self.advance_confirmation();
        self.advance_anchoring();
        self.advance_forks();
        self.advance_fork_search();
        self.advance_missing_logs();
        self.advance_membership_requests();
        self.update_view_target();
        self.update_guarantees();
        self.advance_readiness();
        self.advance_links();
        self.advance_recovery();
        self.advance_download_backoff();
        self.advance_checkpoint_intake();
        self.advance_entry_exchange();
        self.advance_removed_upload();
        self.advance_snapshots();
        self.supply_checkpoints();
        self.advance_history_repair();
        self.expire_idempotency_records();
        self.advance_lag();
        self.advance_durability();
    }

    /// The next action for the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| {
            let Transmit { link, lane, bytes } = self.peers.poll_transmit()?;
            Some(Output::Send { link, lane, bytes })
        })
    }

    /// When [`Self::advance`] is due without further input. It may be `Duration::MAX`.
    pub fn next_deadline(&self) -> Duration {
        self.deadline
    }

    /// The replica's storage, for inspection.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Makes everything durable. No [`Output::Sync`] may be running.
    pub fn close(self) {
        if let Err(error) = self.storage.close() {
            tracing::error!("cannot sync at shutdown: {error}");
        }
    }

    pub(crate) fn now(&self) -> Duration {
        self.time.monotonic
    }

    /// Has [`Self::advance`] called no later than `deadline`.
    pub(crate) fn wake_at(&mut self, deadline: Duration) {
        self.deadline = self.deadline.min(deadline);
    }

    /// Whether `deadline` has passed. If not, [`Self::advance`] is called when it does.
    pub(crate) fn is_due(&mut self, deadline: Duration) -> bool {
        let is_due = deadline <= self.now();
        if !is_due {
            self.wake_at(deadline);
        }
        is_due
    }

    pub(crate) fn reply(&mut self, id: RequestId, reply: Result<Reply, RequestError>) {
        self.outputs.push_back(Output::Reply { id, reply });
    }

    pub(crate) fn get_own_roles(&self) -> Roles {
        let chain = self.storage.chain();
        chain
            .map(|chain| chain.membership().get_roles(&self.key))
            .unwrap_or_default()
    }

    pub(crate) fn get_checkpoint_count(&self) -> u64 {
        self.storage.chain().map_or(0, ChainState::checkpoint_count)
    }

    /// Starts the chain at `genesis`, whose id the caller has checked, unless there is a chain.
    pub(crate) fn install_genesis(&mut self, genesis: Genesis) -> Result<(), StoreError> {
        self.storage.install_genesis(genesis)?;
        self.handle_chain_change();
        Ok(())
    }

    /// Updates everything that derives from the certified chain. Call it after each change of that.
    pub(crate) fn handle_chain_change(&mut self) {
        let Some(chain) = self.storage.chain().cloned() else {
            return;
        };
        if let Err(error) = self.marker.raise_confirmed_length(chain.confirmed_length()) {
            tracing::warn!("cannot write the boot marker: {error}");
        }
        if self.reported_effect_count != Some(chain.last_effect_count()) {
            self.reported_effect_count = Some(chain.last_effect_count());
            self.exchange
                .set_confirmer(chain.confirmers().find_index(&self.key).is_some());
            self.record_growth(&chain);
            self.report_members();
        }
        self.confirmation.progress_at = self.now();
        self.readiness.record_chain_change(self.now());
        self.entry_intake.has_stale_sessions = true;
        self.exchange.recheck_offers();
        self.handle_graph_change();
    }

    /// Updates everything that derives from the held entries. Call it after each change of those.
    pub(crate) fn handle_graph_change(&mut self) {
        self.is_target_stale = true;
        self.confirmation.has_new_entries = true;
        self.wake_at(self.now());
    }

    fn update_view_target(&mut self) {
        if let Some(graph) = self.storage.graph().filter(|_| self.is_target_stale) {
            self.require_sync_for_view();
            self.view.set_target(
                self.own_ends
                    .staged_writes
                    .extend_snapshot(graph.snapshot()),
            );
            self.is_target_stale = false;
        }
    }

    fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), RequestError> {
        match request {
            Request::Write {
                operations,
                precheck,
                idempotency,
            } => {
                let reply = self.write_operations(&operations, precheck, idempotency)?;
                self.reply_when_durable(id, reply);
            }
            Request::ChangeMembership(changes, options) => {
                self.start_membership_request(id, changes, options)?
            }
            Request::WaiveLogs(logs) => {
                let reply = self.write_waiver(&logs)?;
                self.reply_when_durable(id, reply);
            }
            Request::GetStatus => self.reply(id, Ok(Reply::Status(Box::new(self.get_status())))),
            Request::TrustHubs(names) => {
                self.trust_hubs(&names)?;
                self.reply(id, Ok(Reply::Done));
            }
            Request::TrustDisk => {
                self.trust_own_disk()?;
                self.reply(id, Ok(Reply::Done));
            }
            Request::AcknowledgeLoss => {
                self.storage.acknowledge_losses()?;
                self.reply_when_durable(id, Reply::Done);
            }
            Request::ExportRecords {
                cursor,
                first_checkpoint,
            } => {
                let reply = self.export_records(cursor, first_checkpoint)?;
                self.reply_when_durable(id, reply);
            }
            Request::ImportRecord(record) => {
                let reply = self.import_record(&record)?;
                self.reply_when_durable(id, reply);
            }
            Request::FinishImport => {
                self.readiness.finish_import(self.get_checkpoint_count());
                self.reply(id, Ok(Reply::Done));
            }
        }
        Ok(())
    }
}
