//! Routes peers' messages.

use bytes::Bytes;
use kumo_log::{
    DecodeError,
    codec::{self, MemoryLimit},
};
use kumo_sync::{
    replication::{Access, Message, SharingRequest, Topic, TopicMessage},
    snapshot::SnapshotMessage,
    topology::LinkId,
};

use super::Replica;
use crate::{
    context::records::RecordKind, fleet::links::handle_genesis,
    replication::history_repair::is_history_source,
};

/// The body of a [`Message::Topic`], with the memory limit of its sender.
struct TopicBody {
    bytes: Bytes,
    limit: MemoryLimit,
}

impl TopicBody {
    fn decode<T: TopicMessage>(&self) -> Result<T, DecodeError> {
        codec::decode_within("topic message", &self.bytes, self.limit)
    }
}

impl Replica {
    /// Any peer may supply what verifies itself. Everything else is taken from members only.
    pub(super) fn decode_message(
        &self,
        link: LinkId,
        bytes: &[u8],
    ) -> Result<Message, DecodeError> {
        Message::decode_within(bytes, self.get_link_memory_limit(link))
    }

    fn get_link_memory_limit(&self, link: LinkId) -> MemoryLimit {
        match self.context.peers.get(link) {
            Some(peer) if peer.access == Access::Member => self.get_memory_limit(),
            _ => MemoryLimit::NonMember,
        }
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
            Message::Confirmer(_) | Message::Probe(_) if self.is_observer => {}
            Message::Genesis(genesis) => {
                handle_genesis(&mut context.storage, &mut context.env, link, genesis)
            }
            Message::Topic { topic, body, .. } => {
                if let Err(error) = self.route_topic(link, topic, body) {
                    self.context.env.close_link(link, &error);
                }
            }
            message if !has_chain => self.replicator.handle_without_chain(
                &mut context.peers,
                &mut context.env,
                link,
                message,
            ),

            Message::Have(_) | Message::Snapshot(_) if is_diverged => {}
            Message::Confirmer(_)
                if is_diverged && RecordKind::ChosenChain.is_present(&context.storage) => {}
            Message::Snapshot(SnapshotMessage::Members(update)) => self
                .member_updates
                .handle_member_update(&mut context.storage, &mut context.env, link, key, update),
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
            Message::Pack(pack) if is_member => self.confirmation.handle_pack(pack),
            Message::HistoryRequest(indexes) if is_member => self
                .history_repair
                .handle_history_request(context, link, indexes),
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
                self.membership.handle_probe_reply(context, reply)
            }
            Message::Probe(_) | Message::ProbeReply(_) => {}
            message => self
                .replicator
                .handle_message(context, &self.writer, (link, message)),
        }
    }

    /// A confirmer confirms the entries of its devices instead.
    pub(super) fn share_site_entries(&mut self, source: Option<LinkId>, request: SharingRequest) {
        let context = &mut self.context;
        if context.storage.has_chain()
            && let confirmers = &context.storage.chain().confirmers().keys
            && !confirmers.contains(&context.env.key())
        {
            (context.peers).share_site_entries(context.env.now(), source, request, confirmers);
            context.env.wake_now();
        }
    }

    fn route_topic(&mut self, link: LinkId, topic: Topic, body: Bytes) -> Result<(), DecodeError> {
        let limit = self.get_link_memory_limit(link);
        let context = &mut self.context;
        let Some(peer) = context.peers.get(link) else {
            return Ok(());
        };
        let (key, is_member) = (peer.key, peer.access == Access::Member);
        let is_participant = is_member && !peer.is_diverged() && !self.is_observer;
        let body = TopicBody { bytes: body, limit };
        match topic {
            Topic::FLEET => self.fleet.handle_message(context, link, body.decode()?),
            Topic::BUDGET => self.budgets.handle_message(context, link, body.decode()?),
            Topic::IMPORT_NOTICE => self.import_notices.handle_link_notice(link, body.decode()?),
            _ if !context.storage.has_chain() => {}
            Topic::RPC if is_member => self.route_rpc_message(link, body.decode()?),
            Topic::CHAIN_COMPARISON => self.divergence.handle_comparison(
                &context.storage,
                &mut context.peers,
                link,
                body.decode()?,
            ),
            Topic::REVOCATION => {
                self.revocations
                    .handle_message(context, &self.view, link, body.decode()?)
            }
            Topic::MEMBERSHIP_PROOF => {
                (self.member_updates.proofs).handle_message(context, link, body.decode()?)
            }
            Topic::ADMISSION if is_member => {
                (self.replicator).handle_admission_message(context, link, body.decode()?)
            }
            Topic::HUB_REPORT if is_member && context.storage.is_confirmer(&key) => {
                let sources = (&mut context.storage, &context.env);
                self.hub_health.handle_report(sources, link, body.decode()?)
            }
            Topic::STEPS if is_participant => {
                (self.snapshots).handle_step_message(context, link, body.decode()?)
            }
            Topic::UPLOAD_REPORT if is_participant => (self.replicator.exchange_mut())
                .handle_upload_report(&context.peers, link, body.decode()?),
            Topic::HANDOVER if is_participant && context.storage.is_confirmer(&key) => {
                (self.replicator).handle_handover_message(link, body.decode()?)
            }
            Topic::UNCERTIFIED_END if is_participant => {
                self.replicator
                    .handle_uncertified_end(&context.storage, link, body.decode()?)
            }
            Topic::BULLETIN if is_participant => {
                self.bulletins.handle_message(context, link, body.decode()?)
            }
            Topic::SITE_SHARING if is_participant => {
                self.share_site_entries(Some(link), body.decode()?)
            }
            Topic::HISTORY_GAP if is_participant => {
                self.history_repair
                    .handle_gap_message(context, link, body.decode()?)
            }
            Topic::OPERATOR_REQUEST if is_participant => {
                self.confirmation
                    .handle_operator_request(context, key, body.decode()?)
            }
            // An unknown topic is an optional message of a later release.
            _ => {}
        }
        Ok(())
    }
}
