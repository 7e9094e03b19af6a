//! A confirmer's urgent rows and removals, in the order in which it has seen them.

use std::{collections::BTreeMap, ops::Bound};

use bytes::Bytes;
use kumo_log::{PublicKey, Signature, codec};
use kumo_store::{RecordChange, Storage};
use kumo_sync::bulletin::{Bulletin, SignedBulletin};
use kumo_view::{ViewError, ViewReader};

use crate::context::records::RecordKind;

/// A bulletin takes no further restriction once it has this many bytes of them.
const MAX_BULLETIN_BYTES: usize = 2048;

/// What a node must know as soon as possible.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(super) enum Restriction {
    /// A key, and the number of its changes, which tells a second removal from the first.
    Removal(PublicKey, usize),
    Row(Bytes, Bytes),
}

/// What has been sent on one link.
#[derive(Clone, Debug, Default)]
pub(super) struct RestrictionCursor {
    /// The checkpoint count up to which the receivers have every restriction.
    pub covered_count: u64,
    /// The last sent restriction, if others with the same checkpoint count remain.
    partial_end: Option<(u64, Restriction)>,
    /// The checkpoint count and the signature of the last bulletin.
    last_bulletin: (u64, Signature),
}

impl RestrictionCursor {
    pub fn new(covered_count: u64) -> Self {
        Self {
            covered_count,
            ..Self::default()
        }
    }

    pub fn record_bulletin(&mut self, signed: &SignedBulletin) {
        self.last_bulletin = (signed.content.checkpoint_count, signed.signature);
    }
}

/// Each restriction has the checkpoint count of the first scanned view with it, so every later view has it too.
#[derive(Clone, Debug, Default)]
pub(super) struct Restrictions {
    counts: BTreeMap<Restriction, u64>,
    by_count: std::collections::BTreeSet<(u64, Restriction)>,
}

impl Restrictions {
    fn from_counts(counts: BTreeMap<Restriction, u64>) -> Self {
        let by_count = (counts.iter()).map(|(restriction, count)| (*count, restriction.clone()));
        Self {
            by_count: by_count.collect(),
            counts,
        }
    }

    /// Reads those of an earlier process.
    pub fn read(storage: &Storage) -> Self {
        let records = RecordKind::UrgentRestriction.read_all(storage).into_iter();
        Self::from_counts(records.map(|(_, record)| record).collect())
    }

    pub fn len(&self) -> usize {
        self.counts.len()
    }

    /// The checkpoint count of the newest one.
    pub fn get_last_count(&self) -> u64 {
        self.by_count.last().map_or(0, |(count, _)| *count)
    }

    /// The checkpoint count of the urgent row `key`.
    pub fn find_row_count(&self, key: &Bytes) -> Option<u64> {
        let start = Restriction::Row(key.clone(), Bytes::new());
        match self.counts.range(start..).next()? {
            (Restriction::Row(other, _), count) if other == key => Some(*count),
            _ => None,
        }
    }

    /// Returns the restrictions of the confirmed view `reader`, unless they are these.
    pub fn scan_view(&self, reader: &ViewReader) -> Result<Option<Self>, ViewError> {
        let rows = reader.application().list_urgent_rows(reader)?.into_iter();
        let membership = reader.chain().membership();
        let removals = (membership.all_members())
            .filter(|member| member.roles.is_empty())
            .map(|member| Restriction::Removal(member.key, membership.count_changes(&member.key)));
        let view_count = reader.chain().checkpoint_count();
        let counts = BTreeMap::from_iter(
            rows.map(|(key, value)| Restriction::Row(key.into(), value.into()))
                .chain(removals)
                .map(|restriction| {
                    let count = self.counts.get(&restriction).copied();
                    (restriction, count.unwrap_or(view_count).min(view_count))
                }),
        );
        Ok((counts != self.counts).then(|| Self::from_counts(counts)))
    }

    /// Returns the changes of the stored records from `previous` to these.
    pub fn list_record_changes(&self, previous: &Self) -> Vec<RecordChange> {
        let build_key = |restriction: &Restriction| {
            let hash =
                kumo_log::Hash::compute("kumo restriction 1", &[&codec::encode(restriction)]);
            RecordKind::UrgentRestriction.build_key(&hash.0[..16])
        };
        let removed = (previous.counts.keys()).filter(|old| !self.counts.contains_key(old));
        let added = self.by_count.difference(&previous.by_count);
        (removed.map(|restriction| RecordChange::delete(&build_key(restriction))))
            .chain(added.map(|(count, restriction)| {
                RecordChange::put(
                    &build_key(restriction),
                    codec::encode(&(restriction, count)),
                )
            }))
            .collect()
    }

    /// Adds the next restrictions after `cursor` to `bulletin`, whose view has exactly these, and advances `cursor`.
    pub fn fill_bulletin(&self, bulletin: &mut Bulletin, cursor: &mut RestrictionCursor) {
        let first_count = cursor.covered_count;
        bulletin.previous_part = cursor.partial_end.is_some().then_some(cursor.last_bulletin);
        let start = match cursor.partial_end.take() {
            Some(end) => Bound::Excluded(end),
            None => Bound::Included((
                first_count.saturating_add(1),
                Restriction::Removal(PublicKey::default(), 0),
            )),
        };
        let (mut byte_count, mut end_count) = (0, bulletin.checkpoint_count);
        let mut items = self.by_count.range((start, Bound::Unbounded)).peekable();
        while let Some(item) = items.next() {
            byte_count += match &item.1 {
                Restriction::Removal(key, _) => {
                    bulletin.removed_keys.push(*key);
                    key.0.len()
                }
                Restriction::Row(key, value) => {
                    bulletin.rows.push((key.clone(), value.clone()));
                    key.len() + value.len()
                }
            };
            if let Some((next_count, _)) = items.peek().filter(|_| byte_count >= MAX_BULLETIN_BYTES)
            {
                (end_count, cursor.partial_end) = (next_count - 1, Some(item.clone()));
                break;
            }
        }
        cursor.covered_count = first_count.max(end_count);
        bulletin.covered_counts = first_count.min(self.get_last_count())..end_count;
    }
}
