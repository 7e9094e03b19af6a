//! The expiry dates and holds of all lots, in memory, for a scan of every stock row.

use std::hash::BuildHasher;
use std::ops::{ControlFlow, Range};

use kumo_view::{Rows, ViewError};

use crate::has_earlier_rules;
use crate::postings::get_item_key;
use crate::query::{HeldLots, scan_prefix};
use crate::rows::{LotRow, Table, decode_key, decode_record};

/// The expiry of a lot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LotExpiry {
    /// The last day on which it may be used, in days since 1970.
    pub last_day: u32,
    /// The argument of [`LotTable::get_name`].
    pub lot_index: u32,
}

/// Whether goods of a lot may be issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LotState {
    /// It has a hold, in this or another spelling.
    Held,
    /// It is usable until its expiry, if it has one.
    Usable(Option<LotExpiry>),
}

struct StoredLot {
    /// The range of its encoded name in [`LotTable::names`].
    name: Range<usize>,
    last_day: Option<u32>,
    is_held: bool,
}

/// The lots of one item that have a date or a hold.
#[derive(Clone, Default)]
pub(super) struct ItemLots {
    /// A range of [`LotTable::lots`].
    indexes: Range<usize>,
    has_hold: bool,
}

/// Every lot that has an expiry date or a hold.
#[derive(Default)]
pub struct LotTable {
    /// By the item's encoded name and its separator.
    items: hashbrown::HashMap<Vec<u8>, ItemLots>,
    lots: Vec<StoredLot>,
    names: Vec<u8>,
    /// The indexes of `lots`, by [`Self::hash_lot`].
    indexes: hashbrown::HashTable<u32>,
    held_lots: HeldLots,
}

impl LotTable {
    pub(super) fn load(rows: &dyn Rows) -> Result<Self, ViewError> {
        let mut table = Self {
            held_lots: HeldLots::load(rows, |_| true)?,
            ..Self::default()
        };
        if has_earlier_rules(rows) {
            return Ok(table);
        }
        scan_prefix(rows, &[Table::Lot as u8], &[], |key, value| {
            let (item, lot) = split_lot(&key[1..]);
            let (row, index) = (decode_record::<LotRow>(value)?, table.lots.len());
            let item_lots = table.items.entry_ref(item).or_insert(ItemLots {
                indexes: index..index,
                has_hold: false,
            });
            item_lots.indexes.end = index + 1;
            item_lots.has_hold |= row.hold_count > 0;
            table.lots.push(StoredLot {
                name: table.names.len()..table.names.len() + lot.len(),
                last_day: row.expires_on.and_then(|day| day.try_into().ok()),
                is_held: row.hold_count > 0,
            });
            table.names.extend_from_slice(lot);
            Ok(ControlFlow::Continue(()))
        })?;
        let mut hashes = vec![0; table.lots.len()];
        for item_lots in table.items.values() {
            for index in item_lots.indexes.clone() {
                hashes[index] = table.hash_lot(item_lots, table.get_encoded_name(index));
            }
        }
        table.indexes = hashbrown::HashTable::with_capacity(hashes.len());
        for (index, &hash) in hashes.iter().enumerate() {
            (table.indexes).insert_unique(hash, index as u32, |&index| hashes[index as usize]);
        }
        Ok(table)
    }

    fn hash_lot(&self, item_lots: &ItemLots, lot: &[u8]) -> u64 {
        (self.items.hasher()).hash_one((item_lots.indexes.start, lot))
    }

    fn get_encoded_name(&self, index: usize) -> &[u8] {
        &self.names[self.lots[index].name.clone()]
    }

    /// Returns the name of the lot with a [`LotExpiry::lot_index`].
    pub fn get_name(&self, lot_index: u32) -> Result<String, ViewError> {
        let name = self.get_encoded_name(lot_index as usize);
        let [name] = decode_key(&[&[Table::Lot as u8], name].concat())?;
        Ok(name)
    }

    /// Returns the state of `lot` of `item`. The table must be of `rows`.
    pub fn find_state(
        &self,
        rows: &dyn Rows,
        item: &str,
        lot: &str,
    ) -> Result<LotState, ViewError> {
        let key = Table::Lot.encode_key(&[item, lot].map(str::as_bytes));
        let (item, lot) = split_lot(&key[1..]);
        self.find_encoded_state(rows, &self.find_item_lots(item), [item, lot])
    }

    /// `item` is encoded as in a key, and ends with its separator.
    pub(super) fn find_item_lots(&self, item: &[u8]) -> ItemLots {
        self.items.get(item).cloned().unwrap_or_default()
    }

    /// `item_lots` is the result of [`Self::find_item_lots`] for `item`.
    pub(super) fn find_encoded_state(
        &self,
        rows: &dyn Rows,
        item_lots: &ItemLots,
        [item, lot]: [&[u8]; 2],
    ) -> Result<LotState, ViewError> {
        if item_lots.has_hold {
            let names: [String; 2] = decode_key(&[&[Table::Lot as u8], item, lot].concat())?;
            let [item, lot] = names.each_ref().map(String::as_bytes);
            if (self.held_lots.find_other_spelling(rows, item, lot)?).is_some() {
                return Ok(LotState::Held);
            }
        }
        let is_match = |&index: &u32| {
            item_lots.indexes.contains(&(index as usize))
                && self.get_encoded_name(index as usize) == lot
        };
        let Some(&lot_index) = self.indexes.find(self.hash_lot(item_lots, lot), is_match) else {
            return Ok(LotState::Usable(None));
        };
        Ok(match self.lots[lot_index as usize] {
            StoredLot { is_held: true, .. } => LotState::Held,
            StoredLot { last_day, .. } => LotState::Usable(last_day.map(|last_day| LotExpiry {
                last_day,
                lot_index,
            })),
        })
    }
}

/// Splits a key, or its last names, before the lot.
pub(super) fn split_lot(key: &[u8]) -> (&[u8], &[u8]) {
    key.split_at(get_item_key(key).len())
}
