//! Routes local requests.

use super::Replica;
use crate::context::calls::RpcCommand;
use crate::{
    Reply, Request, RequestError, RequestId,
    confirmation::disk_trust::DiskTrust,
    context::{group_commit::Waiter, records::RecordKind},
    local_log::{
        idempotency::{
            records::find_write,
            repeats::{forget_repeated_write, list_repeated_writes},
        },
        refusals::qualify_refusal,
        tentative_decisions::{forget_tentative_decision, list_tentative_decisions},
        writer::Write,
    },
    membership::ChangeRequest,
    replication::{
        bundle::{
            BundleRecord, ExportStart, check_export, export_records,
            import::{backfill_record, finish_import, import_record, store_required_count},
            to_invalid_record,
            view::ViewRecord,
        },
        missing_logs::EntrySources,
    },
};

impl Replica {
    pub(super) fn answer_request(&mut self, id: RequestId, request: Request) {
        // A refusal waits too, since it reveals state, such as the view of a precheck.
        if let Some(reply) = self.route_request(id, request).transpose() {
            (self.context.env).defer_until_durable(&self.context.storage, Waiter::Reply(id, reply));
        }
    }

    /// Returns the reply to send once storage is durable, or `None` if the request is answered otherwise.
    pub(super) fn route_request(
        &mut self,
        id: RequestId,
        request: Request,
    ) -> Result<Option<Reply>, RequestError> {
        let context = &mut self.context;
        let has_chain = context.storage.has_chain();
        let immediate_reply = match request {
            Request::GetStatus => Reply::Status(Box::new(self.get_status())),
            Request::AcknowledgeLoss => {
                crate::local_log::pending_loss::acknowledge_losses(
                    &mut context.storage,
                    &self.view,
                    &mut self.readiness,
                )?;
                self.import_notices.ignore_devices();
                self.bulletins.acknowledge_loss();
                if self
                    .loss_recovery
                    .describe_problem(&self.view, &self.readiness)
                    .is_some()
                {
                    self.loss_recovery.peer_ends.waive_ends(context);
                }
                return Ok(Some(Reply::Done));
            }
            Request::DiscardLegacyRows => {
                self.snapshots.migration.acknowledge_loss(context)?;
                return Ok(Some(Reply::Done));
            }
            Request::RequestDecisions { range, is_awaited } => {
                if has_chain {
                    self.bulletins.request_decisions(context, range, is_awaited);
                }
                Reply::Done
            }
            Request::Call(_) if !context.storage.has_chain() => Reply::Answer(None),
            Request::Call(call) => {
                self.route_rpc_command(RpcCommand::SendRequest(call), Some(id));
                return Ok(None);
            }
            Request::ServeQuery(answer) => {
                self.application_queries
                    .serve_query(&mut context.env, id, answer);
                return Ok(None);
            }
            Request::ImportRecord(record) => {
                let result = self.import_record(&record);
                if let Err(RequestError::InvalidRecord(_)) = result {
                    self.readiness.discard_stated_count();
                    let own_count = self.context.storage.history().checkpoint_count();
                    let count = self.readiness.find_required_count();
                    store_required_count(
                        &mut self.context,
                        count.filter(|count| *count > own_count),
                    );
                }
                return result.map(Some);
            }
            Request::FindWrite(key) => {
                return Ok(Some(
                    find_write(&context.storage, key).unwrap_or(Reply::Done),
                ));
            }
            Request::ShareSiteEntries => {
                self.share_site_entries(None, Default::default());
                Reply::Done
            }
            Request::ListRepeatedWrites => {
                Reply::RepeatedWrites(list_repeated_writes(&context.storage))
            }
            Request::ListTentativeDecisions => {
                Reply::TentativeDecisions(list_tentative_decisions(&context.storage))
            }
            Request::ForgetTentativeDecision(write) => {
                forget_tentative_decision(&mut context.storage, write)?;
                return Ok(Some(Reply::Done));
            }
            Request::ForgetRepeatedWrite(write) => {
                forget_repeated_write(&mut context.storage, write)?;
                return Ok(Some(Reply::Done));
            }
            Request::AnnounceImport => {
                if !self.readiness.has_view() || RecordKind::DataLoss.is_present(&context.storage) {
                    self.readiness.begin_import();
                }
                Reply::Done
            }
            Request::BeginImport => {
                self.readiness.begin_import();
                self.snapshots.begin_import();
                store_required_count(context, self.readiness.find_required_count());
                Reply::Done
            }
            Request::StateImportLength { checkpoint_count } => {
                self.readiness.record_stated_count(checkpoint_count);
                store_required_count(context, self.readiness.find_required_count());
                return Ok(Some(Reply::Done));
            }
            Request::FinishImport { checkpoint_count } => {
                finish_import(context, &mut self.readiness, checkpoint_count)?;
                store_required_count(context, self.readiness.find_required_count());
                return Ok(Some(Reply::Done));
            }
            Request::TrustDisk { accepts_data_loss } => {
                let request = DiskTrust {
                    confirmation: &mut self.confirmation,
                    divergence: &self.divergence,
                    history_repair: &mut self.history_repair,
                    quorum_reports: &self.quorum_reports,
                    readiness: &mut self.readiness,
                };
                request.trust_disk(context, accepts_data_loss)?;
                Reply::Done
            }
            _ if !has_chain => return Err(RequestError::CatchingUp),

            Request::Write {
                operations,
                precheck,
                idempotency,
            } => {
                let write = Write {
                    operations: &operations,
                    precheck,
                    idempotency,
                };
                return self
                    .writer
                    .write_operations(
                        &mut context.storage,
                        &self.readiness,
                        &self.group_commit,
                        &mut context.env,
                        write,
                    )
                    .map_err(|error| {
                        qualify_refusal(
                            context,
                            &mut self.writer,
                            &self.readiness,
                            idempotency,
                            error,
                        )
                    })
                    .map(Some);
            }
            Request::IssueKey {
                operation_count,
                body,
            } => Reply::IssuedKey((self.writer).issue_key(
                context,
                &self.readiness,
                operation_count,
                body,
            )?),
            Request::ChangeMembership(changes, options) => {
                self.membership.start_request(
                    &context.storage,
                    &self.readiness,
                    &context.env,
                    ChangeRequest {
                        id,
                        changes,
                        options,
                        earlier_key_count: None,
                    },
                )?;
                return Ok(None);
            }
            Request::EnrolMember {
                member,
                earlier_key_count,
            } => {
                let request = ChangeRequest {
                    id,
                    changes: vec![kumo_chain::Change::Put(member)],
                    options: Default::default(),
                    earlier_key_count: Some(earlier_key_count),
                };
                (self.membership).start_request(
                    &context.storage,
                    &self.readiness,
                    &context.env,
                    request,
                )?;
                return Ok(None);
            }
            Request::WaiveLogs(waiver) => {
                return self
                    .missing_logs
                    .write_waiver(
                        context,
                        &mut self.writer,
                        &EntrySources {
                            fleet: &self.fleet,
                            exchange: self.replicator.exchange(),
                            forks: &self.forks,
                        },
                        waiver,
                    )
                    .map(Some);
            }
            Request::ExportRecords {
                cursor,
                first_checkpoint,
                starts_at_view,
            } => {
                let start = match cursor {
                    Some(_) => ExportStart::default(),
                    None => self.start_export(first_checkpoint, starts_at_view)?,
                };
                let context = &mut self.context;
                return export_records(
                    &mut context.storage,
                    self.replicator.exchange(),
                    &context.env.key(),
                    cursor,
                    start,
                    |hash| self.snapshots.read_exported_chunk(hash),
                )
                .map(Some);
            }
            Request::ListRemovedWriters { start_ms } => Reply::Fleet(
                self.fleet
                    .list_removed_writers(start_ms, &context.storage, &context.env),
            ),
            Request::RecordBackup => {
                let time_ms = context.env.time().wall_clock_ms;
                crate::fleet::hub_health::store_backup_time(&mut context.storage, time_ms)?;
                return Ok(Some(Reply::Done));
            }
            Request::ListFleet => {
                let mut members = self.fleet.list_fleet(context, self.links.outdated_keys());
                self.budgets.add_reports(context, &mut members);
                Reply::Fleet(members)
            }
            Request::TrustHubs(names) => {
                self.quorum_reports
                    .trust_hubs(context, &self.confirmation, &names)?;
                Reply::Done
            }
            Request::Recover(request) => {
                return (self.confirmation)
                    .submit_operator_request(context, request)
                    .map(Some);
            }
            Request::BackfillRecord(record) => {
                backfill_record(context, &record)?;
                return Ok(Some(Reply::Done));
            }
        };
        self.context.env.send_reply(id, Ok(immediate_reply));
        Ok(None)
    }

    /// Checks that the node can export a bundle, and selects what that starts with.
    fn start_export(
        &mut self,
        mut first_checkpoint: Option<u64>,
        starts_at_view: bool,
    ) -> Result<ExportStart, RequestError> {
        let context = &self.context;
        let snapshot = (first_checkpoint.is_none())
            .then(|| self.snapshots.pin_snapshot())
            .flatten();
        if let Some(snapshot) = snapshot.as_ref().filter(|_| starts_at_view) {
            first_checkpoint = Some(snapshot.manifest.checkpoint_count);
        }
        if !self.is_observer {
            let has_final_rows = self.snapshots.migration.has_final_rows(context);
            first_checkpoint =
                check_export(context, &self.readiness, has_final_rows, first_checkpoint)?;
        }
        Ok(ExportStart {
            first_checkpoint,
            legacy_pages: self.snapshots.migration.export_pages(context),
            snapshot,
        })
    }

    /// Routes one record of a bundle as it would a peer's message.
    fn import_record(&mut self, record: &[u8]) -> Result<Reply, RequestError> {
        let record =
            BundleRecord::decode(record, self.context.env.database(), self.get_memory_limit())?;
        let record = match record {
            BundleRecord::View(record) => return self.import_view_record(record),
            record => record,
        };
        let mut reply = import_record(
            &mut self.context,
            (&mut self.replicator, &mut self.readiness),
            |env, page| {
                self.snapshots
                    .migration
                    .import_page(env, page)
                    .map_err(to_invalid_record)
            },
            record,
        )?;
        if let Reply::Imported {
            checkpoint_count,
            needs_backfill,
        } = &mut reply
        {
            *needs_backfill &=
                !(self.snapshots).is_replaced_by_view(&self.context, *checkpoint_count);
        }
        // The reply must also wait for the fork evidence that the events store.
        self.route_events();
        Ok(reply)
    }

    fn import_view_record(&mut self, record: ViewRecord) -> Result<Reply, RequestError> {
        if !self.context.storage.has_chain() {
            return Err(to_invalid_record(kumo_store::StoreError::NoGenesis));
        }
        let reply = self
            .snapshots
            .import_view_record(&mut self.context, record)?;
        if let Reply::Imported {
            checkpoint_count: count @ 1..,
            ..
        } = reply
        {
            self.readiness.record_imported_checkpoints(count);
        }
        Ok(reply)
    }
}
