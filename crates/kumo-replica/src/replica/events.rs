//! Routes events, released waiters and the results of jobs.

use kumo_sync::replication::ProbeCondition;

use super::Replica;
use crate::{
    Output,
    context::{event::Event, group_commit::Waiter, jobs::JobOutput},
    local_log::displaced_entries::record_discarded_range,
    membership::hub_changes::has_required_checkpoints,
};

impl Replica {
    pub(super) fn route_events(&mut self) {
        while let Some(event) = self.context.env.poll_event() {
            self.route_event(event);
        }
    }

    fn route_event(&mut self, event: Event) {
        let context = &mut self.context;
        let has_chain = context.storage.has_chain();
        match event {
            Event::SyncRequired { sequence, waiter } => {
                self.group_commit.add_waiter(sequence, waiter)
            }
            Event::WaiterReleased(waiter) => self.route_waiter(waiter),
            Event::LinkFailed { link, cause } => self.close_link(link, &cause),
            _ if !has_chain => {}

            Event::ChainChanged => {
                self.confirmation
                    .handle_chain_change(&context.storage, &context.env);
                self.readiness.record_chain_change(context.env.now());
                if self.member_updates.record_chain(context.storage.chain()) {
                    self.replicator
                        .set_confirmer(context.storage.is_confirmer(&context.env.key()));
                    self.confirmation
                        .record_growth(&context.storage, &mut context.env);
                    self.member_updates.report_members(context, &self.readiness);
                }
                self.replicator.handle_chain_change();
                context.env.emit_event(Event::EntriesChanged);
            }
            Event::EntriesChanged => {
                self.writer.invalidate_view_target();
                self.confirmation.handle_new_entries();
                context.env.wake_now();
            }
            // The view's snapshot of the graph would keep spilled entries in memory.
            Event::EntriesSpilled => self.writer.invalidate_view_target(),
            Event::LogsLearned => self.replicator.reset_retry_delays(context.env.now()),
            Event::BatchStored => self.confirmation.handle_stored_batch(),
            Event::BatchRefused => self.confirmation.handle_refused_batch(),
            Event::CommitAttempted => self
                .replicator
                .end_auxiliary_subscription(&mut context.peers),
            Event::CertificateConflicted(certificate) => {
                self.confirmation.record_conflict(context, &certificate)
            }
            Event::TakeoverRefused(link, code) => {
                self.divergence.record_refused_takeover(context, link, code)
            }
            Event::SnapshotImported(snapshot) => self.snapshots.import_manifest(context, snapshot),
            Event::BranchesDiscarded(ends) => {
                ends.iter()
                    .for_each(|end| self.replicator.reset_log(end.log));
                self.writer
                    .handle_discarded_branches(&mut context.storage, &ends);
            }
            Event::OwnEntriesDiscarded(range) => {
                record_discarded_range(&mut context.storage, &self.view, &range)
            }
            Event::ForkDetected(runs) => {
                self.forks
                    .record_fork(&mut context.storage, &mut context.env, runs)
            }
            Event::ForkRecorded(log) => self.writer.handle_fork(log),
            Event::MembersChanged => self.member_updates.report_members(context, &self.readiness),
            Event::Rpc(command) => self.route_rpc_command(command, None),
            Event::ProbeArrived(probe)
                if let ProbeCondition::RulesVersion(version) = probe.condition =>
            {
                let snapshots = &self.snapshots;
                if !snapshots.migration.blocks_rules(
                    context.storage.chain(),
                    snapshots.catalog(),
                    version,
                ) {
                    self.membership
                        .answer_rules_probe(context, &self.view, probe, version);
                }
            }
            Event::ProbeArrived(probe) => {
                if probe.candidate == Some(context.env.key())
                    && !context.storage.is_confirmer(&context.env.key())
                {
                    self.snapshots.record_candidacy(&context.env);
                }
                let is_caught_up = self.readiness.is_readable()
                    && has_required_checkpoints(&context.storage, &probe)
                    && self.history_repair.has_complete_history(context);
                self.confirmation.run_probe(context, is_caught_up, probe);
                self.links
                    .check_candidate_link(&context.peers, &mut context.env, probe);
            }
            Event::ProbeSucceeded(probe) => self.membership.answer_probe(context, probe),
            Event::DisksTrusted {
                admin,
                process_nonces,
            } => self.confirmation.handle_trusted_disks(
                context,
                &mut self.readiness,
                admin,
                &process_nonces,
            ),
        }
    }

    fn route_waiter(&mut self, waiter: Waiter) {
        let context = &mut self.context;
        let has_chain = context.storage.has_chain();
        match waiter {
            Waiter::Reply(id, reply) => context.env.send_reply(id, reply),
            waiter if !has_chain => unreachable!("{waiter:?} precedes the genesis record"),
            Waiter::Readable => context.env.push_output(Output::Readable(true)),
            Waiter::OwnEntries(head) => {
                self.writer.record_durable(head);
                self.bulletins.record_own_entries(head);
                self.confirmation.handle_new_entries();
                self.replicator
                    .offer_own_entries(context.env.now(), &context.peers, head.log);
            }
            Waiter::Vote | Waiter::ManifestSignature(_) if self.is_observer => {}
            Waiter::Vote => self.confirmation.handle_durable_vote(context),
            Waiter::GrowthRecord(length) => self.confirmation.write_growth_record(length),
            Waiter::Snapshot => self
                .snapshots
                .commit_pending_snapshot(context, &self.member_updates),
            Waiter::ManifestSignature(hash) => self.snapshots.sign_manifest(&context.env, hash),
        }
    }

    pub(super) fn route_job_output(&mut self, output: JobOutput) {
        let context = &mut self.context;
        if !context.storage.has_chain() {
            return;
        }
        match output {
            JobOutput::Dropped => {}
            JobOutput::Bulletins(output) => {
                (self.bulletins.publisher).finish_round(context, output.into_inner())
            }
            JobOutput::BranchComparison(result) => {
                (self.forks).finish_comparison(context, &self.view, result)
            }
            JobOutput::HistoryCompaction(result) => {
                (self.maintenance).finish_compaction(&mut context.storage, &mut context.env, result)
            }
            JobOutput::HistoryReply(link, items) => {
                self.history_repair
                    .send_history_reply(&mut context.peers, link, items)
            }
            JobOutput::Spill(result) => {
                self.maintenance
                    .finish_spill(&mut context.storage, &mut context.env, result)
            }
            JobOutput::Backfill(link, result) => self.history_repair.finish_backfill(
                &mut context.storage,
                &context.env,
                link,
                result,
            ),
            JobOutput::RequestTags(page) => (self.key_reload).finish_job(
                context,
                self.writer.idempotency_records_mut(),
                page.into_inner(),
            ),
            JobOutput::Pack(slot, pack) => self.confirmation.finish_pack_job(slot, pack),
            JobOutput::Replication(output) => {
                self.replicator.finish_job(context, output.into_inner())
            }
            JobOutput::RetiredLogs(output) => self.retired_logs.finish_job(
                context,
                self.snapshots.next_chain().is_some(),
                output.into_inner(),
            ),
            JobOutput::Revocation(result) => (self.revocations).finish_job(context, result),
            JobOutput::Snapshot(output) => self.snapshots.finish_job(context, output.into_inner()),
        }
    }
}
