//! Routes the steps of [`Replica::advance`].

use crate::replication::history_repair::RequiredHistory;
use kumo_confirm::Confirmer;
use kumo_sync::budget::Demand;

use super::Replica;
use crate::{
    budget::has_blocking_rows,
    confirmation::protocol_raise::request_protocol_raise,
    fleet::links::request_genesis,
    local_log::{backlog_visibility::QuorumState, startup::advance_readiness},
    replica::step_order::Step,
    replication::missing_logs::EntrySources,
};

impl Replica {
    pub(super) fn run_step(&mut self, step: Step) {
        let context = &mut self.context;
        let has_chain = context.storage.has_chain();
        match step {
            Step::ProbeDisk => context
                .peers
                .set_download_paused(context.storage.probe_disk(&mut context.env)),
            Step::ExpireIdempotencyRecords => self
                .writer
                .idempotency_records_mut()
                .expire_records(&mut context.storage, &context.env),
            Step::ReleaseWaiters => self
                .group_commit
                .release_waiters(&context.storage, &mut context.env),
            Step::StartSync => {
                // The term must be durable with the checkpoints that were committed after `RecoverFromLoss`.
                if has_chain && !self.is_observer {
                    self.loss_recovery.track_term(context, &mut self.readiness);
                }
                let can_vote = has_chain
                    && context.storage.is_confirmer(&context.env.key())
                    && context.peers.local_status().quorum_distance.is_some();
                (self.group_commit).start_sync(&mut context.storage, &mut context.env, can_vote)
            }
            Step::MaintainStorage => self
                .maintenance
                .advance(&mut context.storage, &mut context.env),
            Step::UpdateLinks if !has_chain => {
                request_genesis(&mut context.peers, &mut context.env)
            }
            Step::SelectCheckpointSources if !has_chain => self
                .replicator
                .select_checkpoint_sources(&mut context.peers, &mut context.env, 0),
            _ if !has_chain => {}
            Step::DisplaceLeader
            | Step::RunConfirmer
            | Step::WriteAnchor
            | Step::ReportForks
            | Step::ScanMissingLogs
            | Step::ReportHubHealth
            | Step::ReportRecovery
            | Step::ChangeMembership
            | Step::ExchangeImportNotices
            | Step::ExchangeBulletins
            | Step::RecoverFromLoss
                if self.is_observer => {}

            Step::RestoreLocalHeads => {
                if let Err(error) =
                    (self.writer).restore_local_heads(&mut context.storage, &mut context.env)
                {
                    tracing::warn!("cannot read this node's earlier logs: {error}");
                }
            }
            Step::ReloadKeys => {
                for (id, request) in self.key_reload.advance(context) {
                    self.answer_request(id, request);
                }
            }
            Step::AdmitBatches => self.replicator.admit_batches(
                self.confirmation.get_role(&context.env),
                context,
                &self.writer,
                (&self.view, self.readiness.has_view()),
            ),
            Step::DisplaceLeader => {
                self.confirmation.displace_leader(context);
                self.replicator
                    .pause_downstream_until(self.confirmation.get_election_deadline());
            }
            Step::RunConfirmer => {
                // A certified snapshot proves a longer chain, however long its download takes.
                if self
                    .snapshots
                    .get_fast_forward_target_count(&context.storage)
                    .is_some()
                {
                    self.readiness.record_chain_change(context.env.now());
                }
                self.confirmation.advance(
                    context,
                    &self.writer,
                    &self.readiness,
                    &self.history_repair,
                )
            }
            Step::SaveConfirmerState => self.confirmation.save_state(context, &mut self.writer),
            Step::RaiseProtocolVersion => {
                let role = self.confirmation.get_role(&context.env);
                request_protocol_raise(role, context, &mut self.writer)
            }
            Step::WriteAnchor => self.anchoring.advance(
                self.confirmation.get_role(&context.env),
                self.replicator.is_fleet_loaded(&context.peers),
                context,
                &mut self.writer,
                &self.readiness,
            ),
            Step::ReportForks => {
                (self.forks).report_skipped_branch(context);
                let role = self.confirmation.get_role(&context.env);
                (self.forks).advance(role, context, &mut self.writer)
            }
            Step::SearchForks => self.replicator.search_forks(context, &self.forks),
            Step::ScanMissingLogs => self.missing_logs.advance(
                context,
                &EntrySources {
                    fleet: &self.fleet,
                    exchange: self.replicator.exchange(),
                    forks: &self.forks,
                },
            ),
            Step::ChangeMembership => {
                self.membership.is_cloned = self.links.is_cloned(&context.env.key());
                (self.membership).advance(context, &self.view, &mut self.writer, &self.readiness)
            }
            Step::UpdateViewTarget => self
                .writer
                .update_view_target(&context.storage, &self.group_commit),
            Step::ExchangeImportNotices => {
                self.import_notices.advance(context, &mut self.readiness)
            }
            Step::RecoverFromLoss => {
                if self.readiness.is_writable() {
                    self.reattachment.advance(context, &mut self.writer);
                }
                (self.loss_recovery).advance(
                    context,
                    &self.view,
                    &mut self.writer,
                    &mut self.readiness,
                )
            }
            Step::UpdateGuarantees => match self.readiness.pending_loss {
                Some(_) => self.view.set_guarantees_suspended(true),
                None => self.writer.update_guarantees(&context.storage),
            },
            Step::UpdateReadiness => {
                let is_restored =
                    self.readiness.is_writable() && self.readiness.pending_loss.is_some();
                if !self.readiness.has_view() || is_restored {
                    self.readiness.hub_checkpoint_count = self
                        .snapshots
                        .hub_chain_length
                        .poll_checkpoint_count(&context.peers, &mut context.env, is_restored);
                }
                if !self.is_observer {
                    (self.read_gate).advance(
                        context,
                        &self.view,
                        &self.writer,
                        &mut self.readiness,
                    );
                }
                advance_readiness(
                    self.confirmation.get_role(&context.env),
                    context,
                    self.replicator.exchange(),
                    &self.view,
                    &mut self.readiness,
                )
            }
            Step::UpdateLinks => self.links.advance(
                self.confirmation.get_role(&context.env),
                context,
                self.replicator.subscriptions(),
                &self.readiness,
            ),
            Step::UpdateBacklogFilter => {
                let is_confirmer = context.storage.is_confirmer(&context.env.key());
                let state = match context.peers.local_status().quorum_distance {
                    Some(_) if is_confirmer => QuorumState::Present,
                    Some(_) => {
                        let times = context.peers.iter().map(|(_, peer)| peer.opened_at);
                        QuorumState::Routed {
                            newest_link_at: times.max().unwrap_or_default(),
                        }
                    }
                    None if !is_confirmer => QuorumState::NoRoute,
                    None if self.anchoring.is_quorum_expected(&mut context.env) => {
                        QuorumState::Paused
                    }
                    None => QuorumState::Outage,
                };
                let filter = (self.backlog_visibility).update_filter(state, &mut context.env);
                if let Some(lengths) = self.replicator.exchange_mut().take_uploaded_lengths() {
                    self.view.set_uploaded_lengths(lengths);
                }
                // The answers that a write waits for may follow a hidden backlog.
                let is_sharing = context.peers.is_site_sharing(context.env.now());
                self.view.set_backlog_filter(filter.filter(|_| !is_sharing));
                (self.view).set_unrouted(state == QuorumState::NoRoute && !is_sharing)
            }
            Step::CompareChains => self.divergence.advance(context, &self.view),
            Step::SendMemberUpdates => self
                .member_updates
                .send_member_updates(context, &self.snapshots),
            Step::ExchangeQuorumReports => {
                self.quorum_route.advance(context);
                self.quorum_reports
                    .advance(context, &self.confirmation, &self.rpc)
            }
            Step::SelectCheckpointSources => self.replicator.select_checkpoint_sources(
                &mut context.peers,
                &mut context.env,
                context.storage.checkpoint_count(),
            ),
            Step::ApplyBudget => {
                let own_demand = if self.membership.has_pending_change(&context.storage) {
                    Demand::View
                } else if !self.readiness.is_readable()
                    || self.readiness.pending_loss.is_some()
                    || (self.budgets.site.is_metered() && has_blocking_rows(&self.view))
                {
                    Demand::Confirmation
                } else {
                    Demand::None
                };
                self.budgets.advance(
                    context,
                    self.replicator.subscriptions(),
                    own_demand,
                    |link, count| self.snapshots.estimate_step(link, count),
                );
                for (link, interval) in self.budgets.hub.decision_intervals.iter() {
                    (self.bulletins.publisher).set_unawaited_interval(*link, *interval);
                }
            }
            Step::ReattachEntries => self.replicator.reattach_entries(context),
            Step::ExchangeEntries => self.replicator.exchange_entries(context, &self.writer),
            Step::UploadAsRemovedMember => {
                self.revocations
                    .advance(context, &self.view, &mut self.writer);
                self.removed_upload.advance(context, &self.writer)
            }
            Step::InstallSnapshot => self.snapshots.install_snapshot(
                context,
                self.replicator.subscriptions(),
                &self.member_updates,
            ),
            Step::RequestSteps if self.is_observer => {}
            Step::RequestSteps => self
                .snapshots
                .request_steps(context, self.replicator.subscriptions()),
            Step::StoreSnapshots => self
                .snapshots
                .store_snapshots(context, &self.history_repair),
            Step::CommitEarlyCheckpoints => {
                let target_count = self
                    .snapshots
                    .get_fast_forward_target_count(&context.storage);
                let checkpoint_count = context.storage.checkpoint_count();
                (self.replicator).commit_early_checkpoints(context, target_count, |link| {
                    self.snapshots.find_awaited_count(link, checkpoint_count)
                })
            }
            Step::SupplySnapshots => {
                let is_quorum_expected = self.anchoring.is_quorum_expected(&mut context.env);
                (self.snapshots).report_replication_state(context, is_quorum_expected);
                let links = self.snapshots.supply_snapshots(
                    context,
                    (self.replicator.subscriptions(), self.replicator.exchange()),
                    &self.member_updates,
                );
                self.replicator.set_paused_subscribers(links);
            }
            Step::RepairOutcomes => {
                // A leader reconciles counts, which needs every outcome.
                let is_incomplete = self.snapshots.repair_outcomes(context);
                self.confirmation.set_stands_last(is_incomplete);
            }
            Step::SupplyCheckpoints => self
                .replicator
                .supply_checkpoints(self.confirmation.get_role(&context.env), context),
            Step::ExchangeBulletins => self.bulletins.advance(
                context,
                self.readiness.is_readable(),
                &mut self.member_updates,
                self.replicator.subscriptions(),
            ),
            Step::RecoverRetiredLogs => self.retired_logs.advance(
                context,
                (self.replicator.exchange(), &self.history_repair),
                self.snapshots.next_chain(),
            ),
            Step::ReportLag => self
                .lag
                .advance(context, |link| self.snapshots.is_withheld(link)),
            Step::SampleProgress => {
                self.stalls
                    .sample_progress(&context.storage, &self.view, &mut context.env)
            }
            Step::ReportFleet => {
                self.fleet
                    .advance(context, self.replicator.exchange(), &self.snapshots)
            }
            Step::ReportHubHealth => {
                if (self.hub_health).is_update_due(
                    &context.storage,
                    &context.peers,
                    &mut context.env,
                ) {
                    let own_health = self.get_status().get_own_health(&self.context.storage);
                    let context = &mut self.context;
                    let sources = (&context.storage, &mut context.peers, &mut context.env);
                    (self.hub_health).update_report(
                        own_health,
                        sources,
                        self.replicator.subscriptions(),
                    );
                }
            }
            Step::ReportRecovery => {
                let is_candidate = self.snapshots.catalog().is_candidate(&context.env);
                self.member_updates.record_candidacy(context, is_candidate);
                let is_current = (self.confirmation.machine()).is_some_and(Confirmer::is_current);
                let is_recovering = !is_current || !self.readiness.is_readable();
                (self.member_updates).record_recovery(
                    &context.storage,
                    is_recovering,
                    &mut context.env,
                )
            }
            Step::RepairHistory => self.history_repair.advance(
                self.confirmation.get_role(&context.env),
                context,
                &self.view,
                self.snapshots.catalog(),
            ),
        }
    }
}
