//! Extends each hold to the other spellings of its lot. The rules compare exact names, so only reads and the precheck
//! use this.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_view::{Rows, ViewError};

use super::{convert_text, get_lot, has_earlier_rules, scan_prefix};
use crate::names::fold_lot;
use crate::rows::{HoldRow, Table};

/// The held lots of a view, by item and folded lot.
#[derive(Default)]
pub(crate) struct HeldLots(BTreeMap<(String, String), Vec<String>>);

impl HeldLots {
    /// Reads the holds of the items that `is_selected` accepts.
    pub(crate) fn load(
        rows: &dyn Rows,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<Self, ViewError> {
        let mut held_lots = Self::default();
        if !has_earlier_rules(rows) {
            scan_prefix(rows, &[Table::Hold as u8], &[], |_, value| {
                let HoldRow { item, lot } = HoldRow::decode(value)?;
                if is_selected(item) {
                    let [item, lot] = [item, lot].map(convert_text);
                    let spellings = held_lots.0.entry((item, fold_lot(&lot))).or_default();
                    spellings.push(lot);
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(held_lots)
    }

    /// Returns a held lot of `item` that is another spelling of `lot`. Lots with different expiry dates are distinct.
    pub(crate) fn find_other_spelling(
        &self,
        rows: &dyn Rows,
        item: &[u8],
        lot: &[u8],
    ) -> Result<Option<&str>, ViewError> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let [item, lot] = [item, lot].map(convert_text);
        let read_date =
            |lot| get_lot(rows, &item, lot).map(|row| row.and_then(|row| row.expires_on));
        let spellings = self.0.get(&(item.clone(), fold_lot(&lot)));
        for other in spellings
            .into_iter()
            .flatten()
            .filter(|&other| *other != lot)
        {
            let dates = read_date(&lot)?.zip(read_date(other)?);
            if dates.is_none_or(|(date, other_date)| date == other_date) {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }
}
