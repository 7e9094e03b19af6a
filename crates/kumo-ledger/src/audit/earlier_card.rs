//! Replays one item at one site under rules versions 1 to 4, whose entries do not state their own effects.

use std::ops::Range;

use kumo_ledger_frozen::audit::{Movement, ReplayScope, StockCard};
use kumo_view::{Context, RowVisitor, Rows, SearchContext, ViewError, ViewReader, Writer};

use super::card_index::{CardEntry, CardIndex, list_segments};
use super::postings::{RowMap, encode_key_range, trim_row};
use crate::rows::{StockRow, decode_key};
use crate::{RULES_VERSION, has_earlier_rules};

/// Receives the movements of a replay. A replay that starts again uses a new clone.
pub trait MovementSink: Clone {
    /// Whether later movements are not needed.
    fn is_full(&self) -> bool;

    fn add_movement(&mut self, reader: &ViewReader, entry: &CardEntry<'_>, movement: &Movement);
}

/// A replay of the entries at `positions`.
pub struct EarlierReplay<'a> {
    pub site: &'a str,
    pub item: &'a str,
    pub positions: Range<u64>,
    pub context: SearchContext<'a>,
    /// The rows before `positions`, unless those start at 0.
    pub initial_rows: Option<&'a ViewReader>,
    /// The rows after `positions`, if the node has them.
    pub final_rows: Option<&'a ViewReader>,
}

/// Returns the first position below `end` that rules version 5 applies to, or `end`.
pub fn find_raise_position(reader: &ViewReader, end: u64) -> Result<u64, ViewError> {
    let is_earlier = |checkpoint_count| {
        reader
            .chain()
            .membership()
            .get_rules_version_at(checkpoint_count)
            < RULES_VERSION
    };
    let mut positions = if has_earlier_rules(reader) {
        end..end
    } else {
        0..end
    };
    while is_earlier(0) && !positions.is_empty() {
        let middle = positions.start.midpoint(positions.end);
        match is_earlier(reader.read_history(middle, 1)?[0].checkpoint_index) {
            true => positions.start = middle + 1,
            false => positions.end = middle,
        }
    }
    Ok(positions.start)
}

impl<'a> EarlierReplay<'a> {
    pub fn new(
        site: &'a str,
        item: &'a str,
        positions: Range<u64>,
        context: SearchContext<'a>,
    ) -> Self {
        Self {
            site,
            item,
            positions,
            context,
            initial_rows: None,
            final_rows: None,
        }
    }

    /// Continues `sink` with the item's entries or, if those do not suffice, with a wider scope. Also returns the rows
    /// that the replay has kept. It fails if the last balances differ from `final_rows`.
    pub fn replay_into<S: MovementSink>(&self, sink: &S) -> Result<(S, RowMap), ViewError> {
        let Self { site, item, .. } = self;
        let mut next_scope = Some(ReplayScope::default());
        while let Some(scope) = next_scope {
            let card = match self.initial_rows {
                Some(rows) => StockCard::resume(site, item, rows)?,
                None => StockCard::new(site, item),
            };
            let (mut card, mut sink) = (card.with_scope(scope), sink.clone());
            self.replay_entries(&mut card, &mut sink)?;
            let is_valid = match self.final_rows {
                _ if card.needs_wider_scope() => false,
                Some(rows) if !sink.is_full() && !self.context.is_cancelled() => {
                    card.matches_rows(rows)?
                }
                _ => true,
            };
            next_scope = card.build_wider_scope();
            let rows = std::mem::take(&mut card.rows);
            card.finish()?;
            if is_valid {
                return Ok((sink, rows));
            }
        }
        Err(ViewError::Load(format!(
            "the stock card of {item:?} at {site:?} does not end at the view's quantities"
        )))
    }

    /// Converts the `rows` of a replay that ends at the raise. That makes a shortfall a negative balance, which
    /// `add_shortfall` gets as a movement of the last entry.
    pub fn migrate_rows(
        &self,
        rows: RowMap,
        mut add_shortfall: impl FnMut(&CardEntry<'_>, &Movement),
    ) -> Result<RowMap, ViewError> {
        let (keys, mut migrated) = (encode_key_range(&[self.site, self.item]), rows.clone());
        crate::migration::migrate_rows(&ReplayedRows(rows), &mut |key, value| {
            drop(migrated.insert(key.to_vec(), value.map(<[u8]>::to_vec)))
        })?;
        migrated.retain(|key, value| trim_row(&keys, key, value) && value.is_some());
        for (key, value) in migrated.range(keys) {
            let ([_, _, lot], change) = (
                decode_key(key)?,
                StockRow::decode(value.as_deref().unwrap_or_default())?.balance,
            );
            if change < 0 {
                let last_items = self
                    .context
                    .reader
                    .read_history(self.positions.end - 1, 1)?;
                let movement = Movement {
                    operation_type: "stock.adjust",
                    lot,
                    other_site: None,
                    change,
                    lot_balance: change,
                    balance: change,
                    operation_index: 0,
                };
                add_shortfall(
                    &CardEntry {
                        operation: &[],
                        ..CardEntry::from_item(&last_items[0])
                    },
                    &movement,
                );
            }
        }
        Ok(migrated)
    }

    fn replay_entries(
        &self,
        card: &mut StockCard<'a>,
        sink: &mut impl MovementSink,
    ) -> Result<(), ViewError> {
        let (index, reader) = (
            CardIndex::new(self.context.data_directory),
            self.context.reader,
        );
        for positions in list_segments(self.positions.clone()) {
            // Later rules continue from the last rows.
            if (sink.is_full() && has_earlier_rules(reader))
                || card.needs_site_entries()
                || self.context.is_cancelled()
            {
                break;
            }
            let items = card
                .list_items()
                .map(|items| items.map(<[u8]>::to_vec).collect());
            index.visit_entries(reader, positions, items, |entry| {
                let reason = entry.get_reason();
                if (reason.is_none() || entry.is_applied_by_writer)
                    && card.is_relevant(entry.operation)
                {
                    let writer = Writer::from_membership(
                        reader.chain().membership(),
                        entry.writer,
                        entry.checkpoint_index,
                    );
                    // The view has checked the writer's roles.
                    let writer = Writer {
                        is_admin: true,
                        is_revoked: false,
                        ..writer
                    };
                    let context = Context::new(entry.id, &writer);
                    match reason {
                        Some(reason) => card.record_rejection(&context, entry.operation, reason),
                        None => card
                            .record_operation(&context, entry.operation)
                            .iter()
                            .for_each(|movement| sink.add_movement(reader, entry, movement)),
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

struct ReplayedRows(RowMap);

impl Rows for ReplayedRows {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.0.get(key).cloned().flatten())
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let _ = (self.0.range(start.to_vec()..))
            .take_while(|(key, _)| end.is_none_or(|end| key.as_slice() < end))
            .filter_map(|(key, value)| Some((key, value.as_ref()?)))
            .try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}
