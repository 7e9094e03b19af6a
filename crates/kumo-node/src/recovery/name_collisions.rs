//! Finds the merged operations that would apply to another member than the one that their writer named.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{ChainState, Change, Checkpoint, MembershipEntry, Role, iter_effective_changes};
use kumo_log::batch::Batch;
use kumo_log::{EntryId, Payload, PublicKey, Slice, pack};
use kumo_order::recovery::{ChainPosition, LostChainError, append_key_suffix};
use kumo_replica::{is_legacy_page, is_snapshot_record};
use kumo_sync::replication::Message;
use kumo_view::{Application, ViewKind, ViewReader};
use tokio::io::AsyncRead;

use super::RecoveryError;
use crate::Node;
use crate::bundle::BundleReader;

/// The member names in a lost chain's bundle. An operation may precede the enrolment of the member that it names.
#[derive(Default)]
struct NameUses {
    /// The names that the two chains have given to different keys.
    colliding_names: BTreeSet<String>,
    /// The keys that the merge removes before it reaches the next effect, which frees their names.
    removed_keys: BTreeSet<PublicKey>,
    /// For each present member of the chosen chain, the first unmerged entry that has its name.
    first_entries: BTreeMap<String, EntryId>,
}

impl NameUses {
    fn add_record(&mut self, view: &ViewReader, record: &[u8]) -> Result<(), LostChainError> {
        let (chain, application) = (view.chain(), view.application());
        match Message::decode_within(record, chain.membership().get_memory_limit())? {
            Message::Checkpoints(items) => {
                for item in items {
                    let mut updates = item.checkpoint.logs.iter();
                    let is_merged =
                        updates.all(|update| update.length <= chain.get_log_length(&update.log));
                    let slices = match is_merged {
                        true => Vec::new(),
                        false => pack::decode(&item.pack)?,
                    };
                    self.add_effects(chain, &item.checkpoint, &slices);
                    for slice in &slices {
                        self.add_operations(chain, application, slice);
                    }
                }
            }
            Message::Batch(bytes)
                if !is_legacy_page(&bytes)
                    && !is_snapshot_record(&bytes)
                    && ChainPosition::decode_batch(&bytes).is_none() =>
            {
                for run in Batch::decode(bytes)?.runs() {
                    self.add_operations(chain, application, &run.slice);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn add_effects(&mut self, chain: &ChainState, checkpoint: &Checkpoint, slices: &[Slice]) {
        let membership = chain.membership();
        for effect in &checkpoint.effects {
            let mut removed_keys = Vec::new();
            for change in iter_effective_changes(&effect.changes) {
                let holder = (change.member_name()).and_then(|name| membership.find_member(name));
                let Some(holder) = holder.filter(|holder| !self.removed_keys.contains(&holder.key))
                else {
                    continue;
                };
                match change {
                    Change::Put(member)
                        if (membership.get_member(&member.key))
                            .is_none_or(|own| own.name != member.name) =>
                    {
                        self.colliding_names.insert(member.name.clone());
                    }
                    // The chosen chain keeps its hubs.
                    Change::Remove(_)
                        if !holder.roles.contains(Role::Confirmer)
                            && decode_unmerged_change(chain, slices, effect.entry)
                                .is_some_and(|entry| entry.removed_keys.contains(&holder.key)) =>
                    {
                        removed_keys.push(holder.key);
                    }
                    _ => {}
                }
            }
            // The merge may reorder the changes of one effect.
            self.removed_keys.extend(removed_keys);
        }
    }

    fn add_operations(&mut self, chain: &ChainState, application: &dyn Application, slice: &Slice) {
        let merged_count = chain.get_log_length(&slice.log).saturating_sub(slice.start);
        for (offset, entry) in slice.entries.iter().enumerate().skip(merged_count as usize) {
            let Payload::Operation { bytes, .. } = entry.payload else {
                continue;
            };
            for name in application.list_member_names(bytes) {
                if chain.membership().find_member(&name).is_some() {
                    (self.first_entries.entry(name)).or_insert_with(|| slice.get_id(offset));
                }
            }
        }
    }
}

/// Returns the membership entry `id` of `slices`, unless `chain` has confirmed it.
fn decode_unmerged_change(
    chain: &ChainState,
    slices: &[Slice],
    id: EntryId,
) -> Option<MembershipEntry> {
    let slice = slices.iter().find(|slice| {
        let start = slice.start.max(chain.get_log_length(&id.log));
        slice.log == id.log && (start..slice.end()).contains(&id.index)
    })?;
    match slice.entries.get((id.index - slice.start) as usize).payload {
        Payload::Membership(body) => MembershipEntry::decode_any_format(body).ok(),
        _ => None,
    }
}

impl Node {
    /// Fails if an unmerged operation of the bundle in `input` names a member whose name belongs to another key on
    /// this chain. The operation is signed, so the merge cannot rename the member in it.
    pub(super) async fn check_name_collisions(
        &self,
        input: impl AsyncRead + Unpin,
    ) -> Result<(), RecoveryError> {
        let mut bundle = BundleReader::open(input, self).await?;
        let (view, mut uses) = (self.read_view(ViewKind::Confirmed)?, NameUses::default());
        // The merge stops at the same invalid record, and reports it.
        while let Ok(Some(record)) = bundle.read_record().await
            && uses.add_record(&view, &record).is_ok()
        {}
        // The enrolment may have been in an earlier bundle.
        let is_renamed = |name: &str| {
            let mut members = view.chain().membership().all_members();
            members.any(|member| {
                !member.roles.is_empty() && member.name == append_key_suffix(name, &member.key)
            })
        };
        let mut entries = uses.first_entries.into_iter();
        match entries.find(|(name, _)| uses.colliding_names.contains(name) || is_renamed(name)) {
            Some((name, id)) => Err(RecoveryError::AmbiguousName { id, name }),
            None => Ok(()),
        }
    }
}
