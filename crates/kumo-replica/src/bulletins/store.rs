//! The bulletins that this node has received, from their verification until its view reaches them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kumo_log::{EntryId, Head, PublicKey, Signature, codec};
use kumo_store::RecordChange;
use kumo_sync::{
    bulletin::{Bulletin, DecidedRange, SignedBulletin, truncate_hash},
    replication::LogRange,
    topology::LinkId,
};
use kumo_view::{Bulletins, ConfirmedOutcome, Event, OutcomeCode, ViewHandle, ViewReader};

use crate::{
    context::{Context, records::RecordKind, storage::ChainStorage},
    membership::signed_revocation::find_stored_hash,
    rpc::confirmer_proofs::verify_confirmer,
};

/// The most bulletins that a node keeps. It then drops the oldest decisions, which a client can request again.
const MAX_BULLETIN_COUNT: usize = 4096;
/// How long a node keeps a bulletin that it does not need, for the nodes behind it.
const RELAY_DURATION: Duration = Duration::from_secs(30);
/// The first byte of a stored bulletin.
const RECORD_VERSION: u8 = 1;

/// Orders bulletins by priority: whether one has restrictions, its checkpoint count, and its signature.
pub(super) type BulletinId = (bool, u64, Signature);

fn get_id(signed: &SignedBulletin) -> BulletinId {
    let content = &signed.content;
    (
        content.has_restrictions(),
        content.checkpoint_count,
        signed.signature,
    )
}

struct Item {
    signed: Arc<SignedBulletin>,
    /// Whether it has a record in storage.
    is_stored: bool,
    /// Whether it is durable, or needs no record.
    is_published: bool,
    kept_until: Duration,
}

/// What one call of [`BulletinStore::advance`] has changed.
#[derive(Default)]
pub(super) struct StoreChanges {
    /// The bulletins to pass on, each with the link that it came from.
    pub added: Vec<(BulletinId, Option<LinkId>)>,
    pub has_new_restrictions: bool,
    /// The removed keys with the checkpoint counts of their bulletins, if those have changed.
    pub removals: Option<BTreeMap<PublicKey, u64>>,
}

#[derive(Default)]
pub(super) struct BulletinStore {
    is_loaded: bool,
    items: BTreeMap<BulletinId, Item>,
    /// The new bulletins, each with the storage sequence number that must be durable first, and its link.
    pending: VecDeque<(u64, BulletinId, Option<LinkId>)>,
    /// What the view has been given.
    content: Bulletins,
    removals: BTreeMap<PublicKey, u64>,
    /// The checkpoint count of the view.
    view_count: u64,
    covered_count: u64,
    /// When the next bulletin that the node does not need is dropped.
    expire_at: Option<Duration>,
    /// Whether this run has dropped bulletins whose checkpoints the hubs have lost.
    pub has_void_bulletins: bool,
}

impl BulletinStore {
    /// The checkpoint count up to which the view and the bulletins together have every restriction.
    pub fn covered_count(&self) -> u64 {
        self.covered_count
    }

    pub fn get_bulletin(&self, id: &BulletinId) -> Option<&Arc<SignedBulletin>> {
        Some(&self.items.get(id)?.signed)
    }

    pub fn iter_published(&self) -> impl Iterator<Item = BulletinId> {
        (self.items.iter()).filter_map(|(id, item)| item.is_published.then_some(*id))
    }

    /// The first entry of `range` that is neither confirmed nor decided, or else its end.
    pub fn find_undecided_index(&self, context: &Context, range: &LogRange) -> u64 {
        let LogRange { log, indexes } = range.clone();
        let start = (indexes.start).max(context.storage.chain().get_log_length(&log));
        let mut unconfirmed = start..indexes.end;
        (unconfirmed.find(|&index| !self.content.decisions.contains_key(&EntryId { log, index })))
            .unwrap_or(indexes.end)
    }

    /// Verifies and stores `signed`. One that this node does not need is kept only if it `is_requested`.
    pub fn add_bulletin(
        &mut self,
        context: &mut Context,
        signed: SignedBulletin,
        link: LinkId,
        is_requested: bool,
    ) {
        let (id, content) = (get_id(&signed), &signed.content);
        let has_stored_entry = |range: &DecidedRange| {
            let lengths = context.storage.graph().get_lengths(&range.log);
            lengths.confirmed < range.log_length && range.log_length <= lengths.stored
        };
        let is_needed = content.checkpoint_count > self.view_count
            && (content.has_restrictions() || content.decisions.iter().any(has_stored_entry));
        let is_full = self.items.len() >= MAX_BULLETIN_COUNT;
        if !(is_needed || is_requested)
            || self.items.contains_key(&id)
            || (is_full && self.items.keys().next() > Some(&id))
            || context.storage.is_confirmer(&context.env.key())
            || is_of_other_chain(&context.storage, content)
            || !verify_bulletin(context, &signed)
        {
            return;
        }
        if is_full && let Some((oldest_id, _)) = self.items.pop_first() {
            delete_records(&mut context.storage, &[oldest_id]);
        }
        let is_stored = is_needed
            && (context.storage)
                .put_record(&build_key(&id), codec::encode(&(RECORD_VERSION, &signed)))
                .inspect_err(|error| tracing::debug!("cannot store a bulletin: {error}"))
                .is_ok();
        let kept_until = context.env.now() + RELAY_DURATION;
        self.insert_item(signed, is_stored, kept_until);
        let sequence = is_stored.then(|| context.storage.sequence());
        (self.pending).push_back((sequence.unwrap_or(0), id, Some(link)));
        self.expire_at.get_or_insert(kept_until);
    }

    fn insert_item(&mut self, signed: SignedBulletin, is_stored: bool, kept_until: Duration) {
        let item = Item {
            signed: Arc::new(signed),
            is_stored,
            is_published: false,
            kept_until,
        };
        self.items.insert(get_id(&item.signed), item);
    }

    fn load_bulletins(&mut self, storage: &ChainStorage) {
        for (_, record) in RecordKind::Bulletin.read_all::<(u8, SignedBulletin)>(storage) {
            if let (RECORD_VERSION, signed) = record {
                self.pending.push_back((0, get_id(&signed), None));
                self.insert_item(signed, true, Duration::ZERO);
            }
        }
    }

    /// Gives `view` the bulletins that have become durable, and ends those that its confirmed view `reader` has reached.
    pub fn advance(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        reader: Option<&ViewReader>,
    ) -> StoreChanges {
        if !std::mem::replace(&mut self.is_loaded, true) {
            self.load_bulletins(&context.storage);
        }
        let view_count = reader.map_or(0, |reader| reader.chain().checkpoint_count());
        let has_new_view = std::mem::replace(&mut self.view_count, view_count) != view_count;
        let (mut changes, mut events) = (StoreChanges::default(), Vec::new());
        let durable_sequence = context.storage.durable_sequence();
        while let Some((_, id, link)) =
            (self.pending).pop_front_if(|item| item.0 <= durable_sequence)
        {
            if self.publish_bulletin(&context.storage, &id, &mut events) {
                changes.added.push((id, link));
                changes.has_new_restrictions |= id.0;
            }
        }
        let is_expiry_due = self.expire_at.is_some_and(|time| context.env.is_due(time));
        if self.items.is_empty() {
            self.covered_count = view_count;
        } else if has_new_view || is_expiry_due || !changes.added.is_empty() {
            let has_lost_restrictions = self.remove_ended_bulletins(context);
            if let Some(reader) = reader.filter(|_| has_new_view) {
                self.content.remove_reached(reader.chain());
            }
            if has_lost_restrictions || changes.has_new_restrictions {
                changes.removals = self.collect_restrictions(&mut events);
            }
            self.covered_count = self.compute_covered_count();
            view.set_bulletins(self.content.clone(), events);
        }
        changes
    }

    /// Returns whether the bulletin `id` is still there.
    fn publish_bulletin(
        &mut self,
        storage: &ChainStorage,
        id: &BulletinId,
        events: &mut Vec<Event>,
    ) -> bool {
        let Some(item) = self.items.get_mut(id) else {
            return false;
        };
        item.is_published = true;
        let content = &item.signed.content;
        self.content.confirmed_length = content.confirmed_length.max(self.content.confirmed_length);
        // A client is shown only what is durable.
        for range in content.decisions.iter().filter(|_| item.is_stored) {
            add_decisions(storage, range, &mut self.content, events);
        }
        true
    }

    /// Deletes the records of the bulletins that the view has reached. Returns whether one of them had restrictions.
    fn remove_ended_bulletins(&mut self, context: &mut Context) -> bool {
        let (now, mut ended_ids, mut has_other_chain) = (context.env.now(), Vec::new(), false);
        let mut has_lost_restrictions = false;
        self.expire_at = None;
        self.items.retain(|id, item| {
            let is_reached = id.1 <= self.view_count;
            if is_reached && std::mem::take(&mut item.is_stored) {
                has_other_chain |= is_of_other_chain(&context.storage, &item.signed.content);
                has_lost_restrictions |= id.0;
                ended_ids.push(*id);
            }
            // Restrictions also apply if a full disk has refused their record.
            let is_needed = item.is_stored || (id.0 && !is_reached);
            if !is_needed && now < item.kept_until {
                self.expire_at = Some(item.kept_until.min(self.expire_at.unwrap_or(Duration::MAX)));
            }
            has_lost_restrictions |= id.0 && !is_needed && now >= item.kept_until;
            is_needed || now < item.kept_until
        });
        if has_other_chain {
            tracing::warn!(
                "the hubs have lost the checkpoints of a bulletin, so its decisions are void"
            );
            ended_ids.extend(std::mem::take(&mut self.items).into_keys());
            (self.content, has_lost_restrictions) = (Bulletins::default(), true);
            self.has_void_bulletins = true;
        }
        if self.items.is_empty() {
            self.content.decisions.clear();
        }
        delete_records(&mut context.storage, &ended_ids);
        self.expire_at.inspect(|time| context.env.wake_at(*time));
        has_lost_restrictions
    }

    /// Replaces the rows of `content`. Returns the removals if they have changed.
    fn collect_restrictions(
        &mut self,
        events: &mut Vec<Event>,
    ) -> Option<BTreeMap<PublicKey, u64>> {
        let (previous_rows, mut removals) =
            (std::mem::take(&mut self.content.rows), BTreeMap::new());
        let first_id = (true, self.view_count + 1, Signature::default());
        // A later bulletin replaces the rows of an earlier one.
        for ((_, count, _), item) in self
            .items
            .range(first_id..)
            .filter(|(_, item)| item.is_published)
        {
            let content = &item.signed.content;
            for (key, value) in &content.rows {
                (self.content.rows).insert(key.to_vec(), (*count, Arc::from(&value[..])));
            }
            removals.extend(content.removed_keys.iter().map(|key| (*key, *count)));
        }
        if (self.content.rows.keys()).any(|key| !previous_rows.contains_key(key)) {
            events.push(Event::UrgentRowsReported);
        }
        (removals != self.removals).then(|| {
            self.removals.clone_from(&removals);
            removals
        })
    }

    fn compute_covered_count(&self) -> u64 {
        let published = self.items.values().filter(|item| item.is_published);
        let contents = published.map(|item| &item.signed.content);
        let mut ranges = Vec::from_iter(
            contents
                .filter(|content| content.covered_counts.end > self.view_count)
                .filter(|content| self.has_earlier_parts(content))
                .map(|content| (content.covered_counts.start, content.covered_counts.end)),
        );
        ranges.sort_unstable();
        (ranges.iter()).fold(self.view_count, |count, &(start, end)| {
            match start <= count {
                true => count.max(end),
                false => count,
            }
        })
    }

    /// Whether this node has every bulletin that `content` continues.
    fn has_earlier_parts<'a>(&'a self, mut content: &'a Bulletin) -> bool {
        while let Some((count, signature)) = content.previous_part {
            match self.items.get(&(true, count, signature)) {
                _ if count <= self.view_count => break,
                Some(item) if item.is_published => content = &item.signed.content,
                _ => return false,
            }
        }
        true
    }
}

fn build_key(id: &BulletinId) -> Vec<u8> {
    RecordKind::Bulletin.build_key(&codec::encode(&id.2)[..16])
}

fn delete_records(storage: &mut ChainStorage, ids: &[BulletinId]) {
    let changes = Vec::from_iter(ids.iter().map(|id| RecordChange::delete(&build_key(id))));
    if !changes.is_empty()
        && let Err(error) = storage.change_records(changes)
    {
        tracing::debug!("cannot delete ended bulletins: {error}");
    }
}

fn is_of_other_chain(storage: &ChainStorage, content: &Bulletin) -> bool {
    (storage.chain()).compare_term(content.checkpoint_count, content.term) == Some(false)
}

/// Whether a known or a proven confirmer has signed it.
fn verify_bulletin(context: &Context, signed: &SignedBulletin) -> bool {
    (context.storage.is_verified_confirmer(&signed.signer)
        || verify_confirmer(context, &signed.proofs, &signed.signer).is_some())
        && signed.verify(&context.env.database())
}

/// Adds the new decisions of `range` to `content`, if the stored entries are the confirmed ones.
fn add_decisions(
    storage: &ChainStorage,
    range: &DecidedRange,
    content: &mut Bulletins,
    events: &mut Vec<Event>,
) {
    let (log, length) = (range.log, range.log_length);
    if find_stored_hash(storage, Head { log, length }).map(truncate_hash) != Some(range.log_hash) {
        return;
    }
    for (id, position, code) in range.iter_decisions() {
        let decision = ConfirmedOutcome {
            position,
            outcome: OutcomeCode(code),
        };
        if content.decisions.insert(id, decision).is_some() {
            continue;
        }
        match events.last_mut() {
            Some(Event::Decided { first, entry_count })
                if (first.log, first.index + *entry_count) == (id.log, id.index) =>
            {
                *entry_count += 1
            }
            _ => events.push(Event::Decided {
                first: id,
                entry_count: 1,
            }),
        }
    }
}
