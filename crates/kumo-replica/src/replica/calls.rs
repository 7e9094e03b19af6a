//! Routes members' requests, and the responses to this node's, by their method.

use kumo_log::codec;
use kumo_sync::{
    rpc::{OutgoingCall, RpcMessage},
    topology::LinkId,
};

use super::Replica;
use crate::{
    RequestId,
    confirmation::quorum_requests::answer_trust_request,
    context::calls::RpcCommand,
    local_log::peer_log_ends::answer_log_ends_request,
    membership::{
        proofs::answer_attestation_request,
        revocations::{RevocationRequest, deliver_revocation},
    },
    replication::{
        divergence::answer_checkpoint_request, missing_logs::EntrySources,
        retired_logs::knows_all_logs,
    },
    rpc::{
        CompletedCall, IncomingCall, Method,
        ping::{answer_clock_step, answer_ping},
        router::Delivery,
    },
};

impl Replica {
    /// `client` is the driver's request that gets the response, unless a component does.
    pub(super) fn route_rpc_command(&mut self, command: RpcCommand, client: Option<RequestId>) {
        let locator = |link, key: &_| self.fleet.is_connected_through(link, key);
        let delivery = match command {
            RpcCommand::SendRequest(call) => {
                self.rpc
                    .send_request(&mut self.context, &locator, call, client)
            }
            RpcCommand::SendResponse(address, body) => {
                self.rpc.send_response(&mut self.context, address, body)
            }
        };
        self.route_delivery(delivery);
    }

    pub(super) fn route_rpc_message(&mut self, link: LinkId, message: RpcMessage) {
        let locator = |link, key: &_| self.fleet.is_connected_through(link, key);
        let delivery = self
            .rpc
            .handle_message(&mut self.context, &locator, link, message);
        self.route_delivery(delivery);
    }

    fn route_delivery(&mut self, delivery: Option<Delivery>) {
        match delivery {
            Some(Delivery::Request(call)) => self.route_call(call),
            Some(Delivery::Response(call)) => self.route_response(&call),
            Some(Delivery::Failure(call)) => self.route_failure(&call),
            None => None,
        };
    }

    /// Returns `None` if the request does not decode.
    fn route_call(&mut self, call: IncomingCall) -> Option<()> {
        let context = &mut self.context;
        let knows_all_logs = knows_all_logs(context, &self.history_repair);
        let env = &mut context.env;
        let sources = EntrySources {
            fleet: &self.fleet,
            exchange: self.replicator.exchange(),
            forks: &self.forks,
        };
        match call.method {
            _ if self.is_observer => call.send_failure(env),
            Method::PING => answer_ping(call.decode(env)?, context),
            Method::CLOCK_STEP => answer_clock_step(call.decode(env)?, env),
            Method::VIEW_DEMAND => self.budgets.site.answer_demand(call.decode(env)?, env),
            Method::REQUEST_TAGS => self.key_reload.answer_request(call.decode(env)?, context),
            Method::APPLICATION_QUERY => self
                .application_queries
                .enqueue_query(call.decode(env)?, env),
            Method::BRANCH_COMPARISON => {
                self.forks.answer_branch_request(call.decode(env)?, context)
            }
            Method::ENTRY_HOLDERS => {
                self.missing_logs
                    .answer_holder_request(call.decode(env)?, context, &sources)
            }
            Method::MISSING_LOGS => {
                self.missing_logs
                    .answer_missing_logs_request(call.decode(env)?, context, &sources)
            }
            Method::ATTESTATION => {
                answer_attestation_request(call.decode(env)?, context, &self.confirmation)
            }
            // A revocation counts each log that it omits as unconfirmed.
            Method::REVOCATION if !knows_all_logs => call.send_failure(env),
            Method::REVOCATION => {
                self.revocations
                    .answer_request(call.decode(env)?, context, &self.view)
            }
            Method::OUTCOMES => self
                .snapshots
                .answer_outcome_request(call.decode(env)?, context),
            Method::LEGACY_ROWS => self
                .snapshots
                .migration
                .answer_request(call.decode(env)?, context),
            Method::QUORUM_REPORT => self.quorum_reports.add_call(call.decode(env)?, env),
            Method::RETIRED_LOGS => self.retired_logs.answer_request(call.decode(env)?, context),
            Method::CHECKPOINT_COMPARISON => answer_checkpoint_request(call.decode(env)?, context),
            Method::LOG_ENDS => answer_log_ends_request(call.decode(env)?, context),
            Method::IMPORT_NOTICE => self
                .import_notices
                .answer_request(call.decode(env)?, context),
            Method::TRUST_DISK => answer_trust_request(call.decode(env)?, context),
            Method::QUORUM_ROUTE => self.quorum_route.answer_request(call.decode(env)?, context),
            Method::RECIPIENTS => {
                (self.bulletins.recipient_requests).add_call(call.decode(env)?, context)
            }
            Method::MEMBER_SITES => {
                (self.fleet).answer_member_sites_request(call.decode(env)?, context)
            }
            Method::OLD_MEMBERS => {
                let has_quorum = self.confirmation.has_quorum(env.now());
                (self.fleet).answer_old_members_request(call.decode(env)?, has_quorum, context)
            }
            _ => call.send_failure(env),
        }
        Some(())
    }

    /// Returns `None` if the request does not decode.
    fn route_failure(&mut self, call: &OutgoingCall) -> Option<()> {
        if call.method == Method::LOG_ENDS {
            let request = codec::decode("request", &call.body).ok()?;
            self.loss_recovery.peer_ends.handle_failure(request);
        } else if call.method == Method::CHECKPOINT_COMPARISON {
            let request = codec::decode("request", &call.body).ok()?;
            (self.divergence.pruned_positions).handle_failure(request, &mut self.context.peers);
        }
        Some(())
    }

    /// Returns `None` if the response does not decode.
    fn route_response(&mut self, call: &CompletedCall) -> Option<()> {
        let context = &mut self.context;
        match call.method {
            Method::PING => self
                .snapshots
                .hub_chain_length
                .handle_response(call.decode()?),
            Method::BRANCH_COMPARISON => {
                self.forks
                    .handle_branch_response(call.decode()?, context, &self.view)
            }
            Method::ENTRY_HOLDERS => {
                self.missing_logs
                    .record_answers(call.decode()?, call.signer, context.env.now())
            }
            Method::ATTESTATION => {
                (self.member_updates.proofs).forward_attestation(call.decode()?, context)
            }
            Method::RETIRED_LOGS => self.retired_logs.handle_response(
                call.decode()?,
                context,
                self.snapshots.next_chain(),
            ),
            Method::REVOCATION => {
                deliver_revocation(&mut context.peers, call.decode::<RevocationRequest>()?.1)
            }
            Method::OUTCOMES => self
                .snapshots
                .handle_outcome_response(call.decode()?, context),
            Method::LEGACY_ROWS => self
                .snapshots
                .migration
                .handle_response(call.decode()?, context),
            Method::REQUEST_TAGS => (self.key_reload).store_page(
                call.decode()?,
                context,
                self.writer.idempotency_records_mut(),
            ),
            Method::QUORUM_REPORT => self
                .quorum_reports
                .handle_response(call.decode()?, call.signer),
            Method::QUORUM_ROUTE => self
                .quorum_route
                .handle_response(call.decode()?, &context.peers),
            Method::CHECKPOINT_COMPARISON => (self.divergence.pruned_positions)
                .handle_response(call.decode()?, &mut context.peers),
            Method::LOG_ENDS if self.readiness.pending_loss.is_some() => {
                (self.loss_recovery.peer_ends).handle_response(call.decode()?, context)
            }
            Method::IMPORT_NOTICE => {
                (self.import_notices).handle_response(call.decode()?, call.signer, &context.peers)
            }
            _ => {}
        }
        Some(())
    }
}
