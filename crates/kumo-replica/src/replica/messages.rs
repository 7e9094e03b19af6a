//! Routes peers' messages.

use kumo_log::codec::MemoryLimit;
use kumo_sync::{
    replication::{Access, Message},
    snapshot::SnapshotMessage,
    topology::LinkId,
};

use super::Replica;
use crate::{
    context::records::RecordKind,
    fleet::links::handle_genesis,
    membership::revocations::deliver_revocation,
    replication::{
        history_repair::{handle_history_request, is_history_source},
        missing_logs::EntrySources,
    },
    rpc::routed_messages::{MessageBody, receive_message},
};

impl Replica {
    /// Any peer may supply what verifies itself. Everything else is taken from members only.
    pub(super) fn decode_message(
        &self,
        link: LinkId,
        bytes: &[u8],
    ) -> Result<Message, kumo_log::DecodeError> {
        let limit = match self.context.peers.get(link) {
            Some(peer) if peer.access == Access::Member => self.get_memory_limit(),
            _ => MemoryLimit::NonMember,
        };
        Message::decode_within(bytes, limit)
    }

    /// The limit for decoding a member's message or a bundle's record.
    pub(super) fn get_memory_limit(&self) -> MemoryLimit {
        self.storage()
            .chain()
            .map_or(MemoryLimit::Default, |chain| {
                chain.membership().get_memory_limit()
            })
    }

    pub(super) fn route_message(&mut self, link: LinkId, message: Message) {
        let context = &mut self.context;
        let Some((key, access)) = context.peers.get(link).map(|peer| (peer.key, peer.access))
        else {
            return;
        };
        context.peers.record_message(link, message.lane());
        let is_member = access == Access::Member;
        let is_diverged = context
            .peers
            .get(link)
            .is_some_and(|peer| peer.is_diverged());
        let has_chain = context.storage.has_chain();
        match message {
            Message::Status(status) => context.peers.handle_status(link, status),
            Message::Confirmer(_)
            | Message::OperatorRequest(_)
            | Message::Probe(_)
            | Message::Recovery(_)
                if self.is_observer => {}
            Message::Genesis(genesis) => {
                handle_genesis(&mut context.storage, &mut context.env, link, genesis)
            }
            Message::Fleet(bytes) => self.fleet.handle_message(context, link, &bytes),
            Message::Recovery(bytes) if !has_chain => {
                self.recovery.handle_before_genesis(link, bytes)
            }
            message if !has_chain => self.replicator.handle_without_chain(
                &mut context.peers,
                &mut context.env,
                link,
                message,
            ),

            Message::Have(_) | Message::Snapshot(_) | Message::OperatorRequest(_)
                if is_diverged => {}
            Message::Confirmer(_)
                if is_diverged && RecordKind::ChosenChain.is_present(&context.storage) => {}
            Message::ChainComparison(bytes) => {
                self.divergence.handle_comparison(
                    &context.storage,
                    &mut context.peers,
                    link,
                    &bytes,
                );
                self.revocations.handle_comparison(
                    context,
                    &self.fleet,
                    &self.view,
                    (link, &bytes),
                );
                if is_member && !is_diverged && !self.is_observer {
                    self.replicator
                        .handle_comparison(&context.storage, link, &bytes);
                    self.history_repair.handle_comparison(context, link, &bytes);
                    self.forks.handle_comparison(context, link, &bytes);
                    if let Some((sender, body)) =
                        receive_message(context, &self.fleet, link, &bytes)
                    {
                        self.route_signed_body(sender, body);
                    }
                }
            }
            Message::OperatorRequest(bytes) if is_member => self
                .confirmation
                .handle_operator_request(context, key, &bytes),
            Message::Recovery(bytes) => self.recovery.handle_recovery(context, link, bytes),
            Message::Snapshot(SnapshotMessage::Members(update)) => self
                .member_updates
                .handle_member_update(&context.storage, &mut context.env, link, key, update),
            Message::Snapshot(message) => {
                self.snapshots
                    .handle_message(context, &self.member_updates, link, message)
            }
            Message::Confirmer(envelope) if is_member => {
                if let Some(envelope) = self.confirmation.open_envelope(context, key, envelope) {
                    self.confirmation.handle_envelope(
                        context,
                        &self.writer,
                        &self.readiness,
                        envelope,
                    );
                }
            }
            Message::PackRequest(hash) if is_member => {
                self.confirmation
                    .handle_pack_request(&mut context.peers, &self.writer, link, hash)
            }
            Message::Query(query) if is_member => {
                if let Some(query) = (self.hub_queries).handle_query(
                    context.storage.chain(),
                    &mut context.peers,
                    &mut context.env,
                    link,
                    query,
                ) {
                    (self.forks).handle_branch_query(context, link, query);
                }
            }
            Message::Answer { nonce, answer } => {
                if let Some((query, answer)) = (self.hub_queries).handle_answer(
                    context.storage.chain(),
                    &mut context.peers,
                    &mut context.env,
                    link,
                    nonce,
                    answer,
                ) {
                    (self.forks).handle_branch_answer(
                        &mut context.storage,
                        &self.view,
                        &mut context.env,
                        &query,
                        &answer,
                    );
                }
            }
            Message::Pack(pack) if is_member => self.confirmation.handle_pack(pack),
            Message::HistoryRequest(indexes) if is_member => {
                handle_history_request(&context.storage, &mut context.peers, link, indexes)
            }
            Message::History(items) if self.divergence.awaits_history(link) => self
                .divergence
                .handle_history(&context.storage, &mut context.peers, link, &items),
            Message::History(items)
                if (context.peers.get(link)).is_some_and(|peer| {
                    is_history_source(&context.storage, peer, &context.env.key())
                }) =>
            {
                self.history_repair.handle_history(
                    &mut context.storage,
                    &self.view,
                    self.snapshots.catalog(),
                    &mut context.env,
                    link,
                    items,
                )
            }
            Message::UpstreamCheckpointCount(count) if is_member => {
                context.peers.handle_upstream_count(link, count)
            }
            Message::Probe(probe) if is_member => self.membership.handle_probe(
                &mut context.peers,
                &mut context.env,
                Some(link),
                probe,
            ),
            Message::ProbeReply(reply) if is_member => {
                (self.member_updates.proofs).handle_quorum_reply(
                    &context.storage,
                    &mut context.env,
                    &reply,
                );
                self.membership.handle_probe_reply(context, reply)
            }
            Message::Probe(probe) => self.member_updates.proofs.handle_request(link, probe),
            Message::ProbeReply(reply) => self.member_updates.proofs.handle_proof(
                &context.peers,
                &mut context.env,
                link,
                reply,
            ),
            message => self.replicator.handle_message(
                self.confirmation.get_role(&context.env),
                context,
                &self.writer,
                (link, message),
            ),
        }
    }

    fn route_signed_body(&mut self, sender: kumo_log::PublicKey, body: MessageBody) {
        let context = &mut self.context;
        if !context.storage.has_chain() {
            return;
        }
        match body {
            MessageBody::HolderQuery(ids) => {
                let sources = EntrySources {
                    fleet: &self.fleet,
                    exchange: self.replicator.exchange(),
                    forks: &self.forks,
                };
                (self.missing_logs).answer_query(context, &sources, sender, ids)
            }
            MessageBody::HolderReport(report) => {
                self.missing_logs
                    .record_answers(context.env.now(), sender, report)
            }
            MessageBody::RevocationQuery(writer) => {
                (self.revocations).answer_query(context, &self.fleet, &self.view, (sender, writer))
            }
            MessageBody::Revocation(signed) => deliver_revocation(&mut context.peers, signed),
        }
    }
}
