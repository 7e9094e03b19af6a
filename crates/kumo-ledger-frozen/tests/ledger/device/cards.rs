//! Reads a device's stock cards from the production posting index.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use kumo_ledger::postings::{IndexRequest, PostingIndex, RunLengths, encode_key_range};
use kumo_ledger_frozen::Ledger;
use kumo_log::{EntryId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Context, EntryVisitor, OrderedEntry, OrderedHistory, ViewError, Writer};

use super::Device;

/// Each entry has a checkpoint of its own, and its position as its timestamp in seconds.
impl OrderedHistory for Device {
    fn length(&self) -> u64 {
        self.order.len() as u64
    }

    fn rules_version(&self) -> u32 {
        self.rules_version
    }

    fn visit_entries(
        &self,
        mut positions: Range<u64>,
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), ViewError> {
        positions.try_for_each(|position| {
            let (entry, writer, outcome) = &self.order[position as usize];
            visit(&OrderedEntry {
                position,
                checkpoint_index: position,
                rules_version: writer.rules_version,
                id: entry.id,
                writer: writer.key,
                outcome: *outcome,
                timestamp_ms: 1000 * position as i64,
                checkpoint_count: 0,
                operation: &entry.bytes,
                is_applied_by_writer: entry.writer_applied,
                request: None,
            })
        })
    }

    fn describe_writer(&self, _: PublicKey, checkpoint_index: u64) -> Writer {
        Writer::clone(&self.order[checkpoint_index as usize].1)
    }

    fn find_timestamp_ms(&self, id: EntryId) -> Result<Option<i64>, ViewError> {
        let position = self.order.iter().position(|(entry, ..)| entry.id == id);
        Ok(position.map(|position| 1000 * position as i64))
    }

    fn read_row(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.replay.rows().get(key).cloned())
    }
}

/// Returns the changes of the item with `item_key`, by position.
fn list_changes(
    index: &PostingIndex<'_>,
    item_key: &[u8],
) -> Result<BTreeMap<usize, Vec<i64>>, ViewError> {
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    index.visit_totals(&(0..i64::MAX), |key, parts| {
        for (time_ms, totals) in parts.iter().filter(|_| key == item_key) {
            changes
                .entry(*time_ms as usize / 1000)
                .or_default()
                .push(totals.net_change());
        }
        true
    })?;
    Ok(changes)
}

impl Device {
    /// Returns the sum of the changes on the stock card. Checks that the card has the same lines in an index of all
    /// items, and after each of up to 16 confirmed prefixes.
    pub fn compute_card_balance(&self, site: &str, item: &str) -> i64 {
        self.check_card(site, item, 1)
    }

    /// Like [`Self::compute_card_balance`] with 2 prefixes, for the models that read thousands of cards.
    pub fn sample_card_balance(&self, site: &str, item: &str) -> i64 {
        self.check_card(site, item, 8)
    }

    fn check_card(&self, site: &str, item: &str, prefix_step: usize) -> i64 {
        let request = IndexRequest {
            history: self,
            data_directory: Path::new(concat!(env!("CARGO_TARGET_TMPDIR"), "/no-index")),
            lengths: RunLengths::default(),
            keys: encode_key_range(&[site, item]),
            end: self.length(),
            cancellation: &false.into(),
        };
        let read_card = |index: &PostingIndex<'_>| list_changes(index, &request.keys.start);
        let expected = request.read_index(read_card).unwrap();
        let full_request = IndexRequest {
            keys: encode_key_range(&[]),
            ..request
        };
        assert_eq!(
            full_request.read_index(read_card).unwrap(),
            expected,
            "{site} {item}"
        );
        let mut confirmed = Replay::new(&Ledger);
        for (position, (entry, writer, _)) in self.order.iter().enumerate() {
            let step = prefix_step * (1 + self.order.len() / 16);
            if position % step == site.len() * self.order.len() % step {
                let tail = request
                    .replay_suffix(position as u64, &confirmed, None)
                    .unwrap();
                let expected_tail = expected.clone().split_off(&position);
                assert_eq!(
                    read_card(&tail).unwrap(),
                    expected_tail,
                    "{site} {item} from {position}"
                );
            }
            confirmed.apply_operation(
                &Context::new(entry.id, writer),
                &entry.bytes,
                entry.writer_applied,
            );
        }
        expected.values().flatten().sum()
    }
}
