//! Carries out what a hub's operator requests beyond the fault model, on that hub and on the others.
//!
//! A request counts only if it comes from this node's client, or directly from a confirmer of this chain.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{ChainState, Change, ChangeError, Member, Role};
use kumo_log::{PublicKey, codec};
use kumo_order::{
    Proposal,
    recovery::{Author, LostEntries, build_membership_checkpoint},
};
use kumo_store::{ChosenCheckpoint, StoreError};
use kumo_sync::{
    replication::{Peers, Topic, TopicMessage},
    topology::{Lane, LinkId},
};
use serde::{Deserialize, Serialize};

use super::ConfirmationDriver;
use crate::{
    Reply, RequestError,
    context::{Context, environment::Environment, records::RecordKind, storage::ChainStorage},
};

/// How long a hub's approval of a new admin waits for those of a majority.
const APPROVAL_LIFETIME: Duration = Duration::from_secs(3600);

/// A decision of a confirmer's operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Keeps this chain although another one exists.
    ChooseChain,
    /// Has the leader confirm another chain's entries. Repeat it until they are confirmed.
    ConfirmEntries(LostEntries),
    /// Approves the member with this name as an admin. Answered with [`Reply::MissingApprovals`].
    ApproveAdmin(String),
    /// A hub's earlier approval, and its age in milliseconds. Hubs send it on each new link.
    RepeatApproval(ApprovedMember, u64),
    /// The index of the first checkpoint in which this chain differs from the abandoned one.
    RecordChosenIndex(u64),
}

impl TopicMessage for OperatorRequest {
    const TOPIC: Topic = Topic::OPERATOR_REQUEST;

    fn lane(&self) -> Lane {
        Lane::Bulk
    }
}

/// A member's key, and the number of changes that had named it. Any later change ends the approval.
type ApprovedMember = (PublicKey, usize);

/// The requests that wait for a checkpoint.
#[derive(Default)]
pub(super) struct PendingRequests {
    entries: Option<LostEntries>,
    /// The member that each hub approved, and when that approval expires.
    approvals: BTreeMap<PublicKey, (ApprovedMember, Duration)>,
    /// Whether this process has read [`RecordKind::AdminApproval`].
    is_approval_restored: bool,
    /// The links on which this hub has repeated its approval.
    informed_links: BTreeSet<LinkId>,
    /// The links on which this hub has repeated the choice of its chain.
    choice_links: BTreeSet<LinkId>,
    /// The index of a [`ChosenCheckpoint`] to store once the chain has it.
    chosen_index: Option<u64>,
    /// Whether this process has read the choice record.
    is_choice_restored: bool,
    /// Whether it has also compared that record with the chain.
    is_choice_compared: bool,
}

impl PendingRequests {
    fn insert_approval(
        &mut self,
        now: Duration,
        hub: PublicKey,
        member: ApprovedMember,
        age_ms: u64,
    ) {
        let lifetime = APPROVAL_LIFETIME.saturating_sub(Duration::from_millis(age_ms));
        self.approvals.insert(hub, (member, now + lifetime));
    }

    /// Drops the approvals that have expired or taken effect, and those of changed members or former hubs.
    pub fn discard_obsolete(&mut self, now: Duration, chain: &ChainState) {
        self.approvals
            .retain(|hub, ((key, change_count), expires_at)| {
                let roles = chain.membership().get_roles(key);
                now < *expires_at
                    && chain.membership().count_changes(key) <= *change_count
                    && chain.confirmers().find_index(hub).is_some()
                    && !(roles.is_empty() || roles.contains(Role::Admin))
            });
    }

    fn count_missing_approvals(&self, chain: &ChainState, key: &PublicKey) -> usize {
        let approvals = self
            .approvals
            .values()
            .filter(|((other, _), _)| other == key);
        chain
            .confirmers()
            .majority()
            .saturating_sub(approvals.count())
    }

    /// The recovery checkpoint that follows `base`, if one is requested. No checkpoint continues its term.
    pub fn take_proposal(&mut self, base: &ChainState, env: &Environment) -> Option<Proposal> {
        let mut proposal = self.build_proposal(base, env)?;
        proposal.checkpoint.start_term(0);
        Some(proposal)
    }

    fn build_proposal(&mut self, base: &ChainState, env: &Environment) -> Option<Proposal> {
        let author = Author {
            key: env.key(),
            timestamp_ms: env.time().compute_timestamp_ms(),
        };
        if let Some(entries) = self.entries.take() {
            let result = entries.build_checkpoint(base, author);
            return result
                .inspect_err(|error| {
                    tracing::error!("cannot confirm a lost chain's entries: {error}")
                })
                .ok()?;
        }
        self.discard_obsolete(env.now(), base);
        let mut keys = self.approvals.values().map(|((key, _), _)| key);
        let key = keys.find(|key| self.count_missing_approvals(base, key) == 0)?;
        let member = base.membership().get_member(key)?;
        let change = Change::Put(Member {
            roles: member.roles.iter().chain([Role::Admin]).collect(),
            ..member.clone()
        });
        build_membership_checkpoint(base, author, vec![change]).ok()
    }
}

/// Records that an operator has chosen the chain of `storage`, so that no certificate of another one halts its hub.
pub fn record_chain_choice(storage: &mut kumo_store::Storage) -> Result<(), StoreError> {
    RecordKind::ChosenChain.set_present(storage, true)?;
    RecordKind::Conflict.set_present(storage, false)
}

impl ConfirmationDriver {
    /// Repeats the operator's choice to each hub that has caught up with this chain. One that lost the record with its
    /// disk would halt at the abandoned chain's certificate.
    fn repeat_chain_choice(&mut self, storage: &ChainStorage, peers: &mut Peers) {
        if peers.local_status().quorum_distance != Some(0)
            || !RecordKind::ChosenChain.is_present(storage)
        {
            return;
        }
        let hubs = peers.iter().filter(|(_, peer)| {
            storage.is_confirmer(&peer.key)
                && peer.is_compatible()
                && peer.status.is_some_and(|status| !status.is_catching_up)
        });
        let links = BTreeSet::from_iter(hubs.map(|(link, _)| link));
        for link in links.difference(&self.pending_requests.choice_links) {
            let request = OperatorRequest::ChooseChain;
            peers.send(*link, &request.to_message());
            if let Some(chosen) = &storage.chosen_checkpoint {
                let request = OperatorRequest::RecordChosenIndex(chosen.index());
                peers.send(*link, &request.to_message());
            }
        }
        self.pending_requests.choice_links = links;
    }

    /// Stores a requested [`ChosenCheckpoint`]. Deletes it once this hub votes without it, or has another at its index.
    fn update_choice_record(&mut self, storage: &mut ChainStorage) {
        let is_current =
            self.is_confirmer && self.machine().is_some_and(|machine| machine.is_current());
        let (requests, count) = (&mut self.pending_requests, storage.checkpoint_count());
        if !std::mem::replace(&mut requests.is_choice_restored, true) {
            storage.chosen_checkpoint = self.marker.read_chosen_checkpoint();
        }
        let is_obsolete =
            storage
                .chosen_checkpoint
                .as_ref()
                .is_some_and(|chosen| match chosen.index() < count {
                    true => {
                        !std::mem::replace(&mut requests.is_choice_compared, true)
                            && chosen.contradicts_storage(storage)
                    }
                    false => is_current,
                });
        let requested = (requests.chosen_index.take_if(|index| *index < count))
            .and_then(|index| ChosenCheckpoint::read(storage, index));
        if (is_obsolete || requested.is_some()) && requested != storage.chosen_checkpoint {
            self.marker.write_chosen_checkpoint(&requested);
            storage.chosen_checkpoint = requested;
        }
    }

    /// Restores this hub's approval of an admin, repeats it to hubs that connect, and deletes it once obsolete.
    pub(super) fn advance_own_approval(&mut self, context: &mut Context) {
        self.update_choice_record(&mut context.storage);
        self.repeat_chain_choice(&context.storage, &mut context.peers);
        let requests = &mut self.pending_requests;
        if !std::mem::replace(&mut requests.is_approval_restored, true)
            && let Some((member, approved_at_ms)) =
                RecordKind::AdminApproval.read(&context.storage, &[])
        {
            let age_ms = context.env.time().wall_clock_ms.abs_diff(approved_at_ms);
            requests.insert_approval(context.env.now(), context.env.key(), member, age_ms);
        }
        requests.discard_obsolete(context.env.now(), context.storage.chain());
        let Some(&(member, expires_at)) = requests.approvals.get(&context.env.key()) else {
            if let Err(error) = RecordKind::AdminApproval.set_present(&mut context.storage, false) {
                tracing::debug!("cannot delete the obsolete approval of an admin: {error}");
            }
            return requests.informed_links.clear();
        };
        let hubs = context.peers.iter().filter(|(_, peer)| {
            context.storage.is_confirmer(&peer.key) && peer.status.is_some() && !peer.is_diverged()
        });
        let links = BTreeSet::from_iter(hubs.map(|(link, _)| link));
        for link in links.difference(&requests.informed_links) {
            let age = APPROVAL_LIFETIME.saturating_sub(expires_at - context.env.now());
            let request = OperatorRequest::RepeatApproval(member, age.as_millis() as u64);
            context.peers.send(*link, &request.to_message());
        }
        requests.informed_links = links;
    }

    /// Handles a request of this node's operator, and passes it to the confirmers that it concerns.
    pub fn submit_operator_request(
        &mut self,
        context: &mut Context,
        request: OperatorRequest,
    ) -> Result<Reply, RequestError> {
        let (chain, key) = (context.storage.chain().clone(), context.env.key());
        let (mut recipients, mut admin) = (chain.confirmers().keys.clone(), None);
        match &request {
            _ if !context.storage.is_confirmer(&key) => {
                return Err(RequestError::NotConfirmer(
                    context.storage.find_name(&key).unwrap_or_default(),
                ));
            }
            OperatorRequest::ChooseChain
            | OperatorRequest::RepeatApproval(..)
            | OperatorRequest::RecordChosenIndex(_) => {}
            _ if !self.has_quorum(context.env.now()) => return Err(RequestError::NoQuorum),
            OperatorRequest::ConfirmEntries(_) => {
                recipients = vec![self.get_leader().ok_or(RequestError::NoQuorum)?]
            }
            OperatorRequest::ApproveAdmin(name) => {
                let member = chain.membership().find_member(name);
                admin = Some(member.ok_or_else(|| ChangeError::NotFound(name.clone()))?);
            }
        }
        let message = request.to_message();
        for link in Vec::from_iter(
            recipients
                .iter()
                .filter_map(|key| context.peers.find_link(key)),
        ) {
            if context.peers.get(link).is_some_and(|peer| {
                let is_small = !matches!(request, OperatorRequest::ConfirmEntries(_));
                !peer.is_diverged() && (is_small || peer.has_bulk_capacity())
            }) {
                context.peers.send(link, &message);
            }
        }
        self.apply_operator_request(context, key, request)?;
        Ok(admin.map_or(Reply::Done, |member| {
            Reply::MissingApprovals(
                self.pending_requests
                    .count_missing_approvals(&chain, &member.key),
            )
        }))
    }

    /// Handles a request from the member `sender`, which has this node's chain.
    pub fn handle_operator_request(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        request: OperatorRequest,
    ) {
        if context.storage.is_confirmer(&sender)
            && let Err(error) = self.apply_operator_request(context, sender, request)
        {
            tracing::error!("cannot store the choice of this chain: {error}");
        }
    }

    fn apply_operator_request(
        &mut self,
        context: &mut Context,
        hub: PublicKey,
        request: OperatorRequest,
    ) -> Result<(), StoreError> {
        self.has_new_entries = true;
        (self.pending_requests).discard_obsolete(context.env.now(), context.storage.chain());
        match request {
            OperatorRequest::ChooseChain => {
                record_chain_choice(&mut context.storage)?;
                self.with_confirmer(context, |confirmer| confirmer.resume());
            }
            OperatorRequest::RecordChosenIndex(index) => {
                self.pending_requests.chosen_index = Some(index);
                self.update_choice_record(&mut context.storage);
            }
            OperatorRequest::ConfirmEntries(entries) => {
                self.pending_requests.entries =
                    Some(entries).filter(|_| self.get_role(&context.env).is_leader);
            }
            OperatorRequest::ApproveAdmin(name) => {
                let member = context.storage.chain().membership().find_member(&name);
                if let Some(key) = member.map(|member| member.key) {
                    let member = (
                        key,
                        context.storage.chain().membership().count_changes(&key),
                    );
                    if hub == context.env.key() {
                        let value = codec::encode(&(member, context.env.time().wall_clock_ms));
                        context
                            .storage
                            .put_record(&RecordKind::AdminApproval.build_key(&[]), value)?;
                        context.storage.sync_files()?;
                    }
                    (self.pending_requests).insert_approval(context.env.now(), hub, member, 0);
                }
            }
            OperatorRequest::RepeatApproval(member, age_ms) => {
                (self.pending_requests).insert_approval(context.env.now(), hub, member, age_ms);
            }
        }
        Ok(())
    }
}
