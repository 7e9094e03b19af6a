//! Extends a snapshot by some of the entries of a later one, so that a view can omit the others.

use std::ops::Range;

use kumo_log::{Entries, LogId, Payload, PublicKey};

use crate::{LoadError, LogSlot, TailSnapshot};

/// The entries of one log that a snapshot stores, and that an earlier one does not hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewEntries {
    /// The log.
    pub log: LogId,
    /// Its slot in the later snapshot.
    pub slot: LogSlot,
    /// Its writer.
    pub writer: PublicKey,
    /// The indexes of the held and the staged entries.
    pub indexes: Range<u64>,
    /// How many of them are held. It is at least 1.
    pub held_count: u64,
}

impl TailSnapshot {
    /// The unconfirmed entries of each log of which this snapshot holds more than `base`.
    pub fn iter_new_entries(&self, base: &Self) -> impl Iterator<Item = NewEntries> {
        let tails = self.iter_tails();
        let tails = tails.filter(|tail| tail.lengths.held > tail.lengths.confirmed);
        tails.filter_map(|tail| {
            let base_length = base.find_tail(&tail.id).map_or(0, |tail| tail.lengths.held);
            let start = base_length.max(tail.lengths.confirmed);
            (start < tail.lengths.held).then(|| NewEntries {
                log: tail.id,
                slot: tail.slot,
                writer: tail.header.writer,
                indexes: start..tail.lengths.held.max(tail.lengths.stored),
                held_count: tail.lengths.held - start,
            })
        })
    }

    /// Whether this snapshot has an unconfirmed anchor that the earlier `base` lacks.
    pub fn has_new_anchor(&self, base: &Self) -> bool {
        (base.anchors.serials().end.max(self.anchors.serials().start)..self.anchors.serials().end)
            .any(|serial| self.anchors.get(serial).is_some())
    }

    /// Adds the entries of `logs` that `later` holds, as loose entries. Each log ends before its first anchor, or its first
    /// entry that depends on an omitted one.
    ///
    /// This snapshot is the result of [`Self::with_checkpoints`] for `later` and its chain.
    pub fn add_entries(&mut self, later: &Self, logs: &[LogId]) -> Result<(), LoadError> {
        let mut cursors = Vec::new();
        for source in logs.iter().filter_map(|log| later.find_tail(log)) {
            let start = self.get_held_length(&source.id);
            if start < source.lengths.held {
                let entries = source.load_slice(start..source.lengths.held)?.entries;
                cursors.push((self.allocate_slot(source.id, source.header), entries, 0));
            }
        }
        self.copy_runs(later);
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            cursors.retain_mut(|(slot, entries, offset)| {
                let added_count = self.hold_entries(*slot, entries, *offset);
                has_grown |= added_count > 0;
                *offset += added_count;
                *offset < entries.len()
            });
        }
        // Not earlier: a local write is held before it is stored, so its log would still look confirmed.
        self.remove_confirmed_logs();
        Ok(())
    }

    /// Takes each log's runs from `later`, which also frees the batches that were confirmed or spilled in between.
    fn copy_runs(&mut self, later: &Self) {
        let sources = self.iter_tails().filter_map(|tail| {
            let source = later.find_tail(&tail.id)?;
            (source.lengths.held >= tail.lengths.held).then_some((tail.slot, source))
        });
        for (slot, source) in Vec::from_iter(sources) {
            let tail = self.get_tail_mut(slot);
            tail.runs = source.runs.clone();
            (tail.lengths.stored, tail.stored_hash) = (source.lengths.stored, source.stored_hash);
        }
    }

    /// Holds the next entries of the log in `slot`, which are `entries` from `offset` on. Returns their number.
    fn hold_entries(&mut self, slot: LogSlot, entries: &Entries, offset: usize) -> usize {
        let (log, length) = (self.get_tail(slot).id, self.get_tail(slot).lengths.held);
        let mut count = 0;
        for entry in (offset..entries.len()).map(|offset| entries.get(offset)) {
            let mut heads = entry.heads;
            if matches!(entry.payload, Payload::Anchor(_))
                || !heads.all(|head| head.log == log || self.is_held(head))
            {
                break;
            }
            (entry.heads).for_each(|head| self.record_reference(slot, head));
            count += 1;
        }
        if count > 0 {
            (self.get_tail_mut(slot)).raise_held_length(length + count as u64);
        }
        count
    }
}
