//! Refuses the names that a catalogue lacks, and suggests similar ones.

mod look_alikes;

use std::ops::ControlFlow;

use kumo_view::{Slot, ViewError};

use super::Preparer;
use crate::operation::{Movement, MovementKind};
use crate::reason::{UNKNOWN_ITEM, UNKNOWN_SITE};
use crate::rows::{StockKey, Table, decode_key};
use crate::rules::quote_name;

const MAX_SUGGESTION_COUNT: usize = 3;

impl Preparer<'_> {
    /// `transit_slot` has the row of the movement's shipment. Goods that are in transit can always be received, and so
    /// can those on the scanned waybill with `waybill_instance`.
    pub(super) fn check_movement_names(
        &mut self,
        movement: &Movement<'_>,
        transit_slot: Option<Slot>,
        waybill_instance: Option<u64>,
    ) -> Result<(), ViewError> {
        if !self.has_catalogue(Table::Item) && !self.has_catalogue(Table::Site) {
            if !matches!(movement.kind, MovementKind::Receipt(_)) {
                (movement.postings())
                    .try_for_each(|posting| self.check_look_alikes(posting.key))?;
            }
            return Ok(());
        }
        match movement.kind {
            MovementKind::Dispatch(shipment) => self.check_name(Table::Site, shipment.to)?,
            MovementKind::Receipt(shipment)
                if transit_slot.is_some_and(|slot| self.executor.is_in_transit(slot, movement)) =>
            {
                let other_site = movement
                    .destination
                    .filter(|site| ![shipment.from, shipment.to].contains(site));
                return other_site.map_or(Ok(()), |site| self.check_name(Table::Site, site));
            }
            MovementKind::Receipt(shipment)
                if waybill_instance == Some(shipment.compute_waybill_instance()) =>
            {
                for (posting, line) in movement.postings().zip(movement.lines.iter()) {
                    if ![shipment.from, shipment.to].contains(&posting.key.site) {
                        self.check_name(Table::Site, posting.key.site)?;
                    }
                    // The clerk has added this line.
                    if line.expected == 0 && !self.executor.find_stock(posting.key).is_listed() {
                        self.check_name(Table::Item, line.item)?;
                    }
                }
                return Ok(());
            }
            MovementKind::Receipt(shipment) => self.check_name(Table::Site, shipment.from)?,
            _ => {}
        }
        movement
            .postings()
            .try_for_each(|posting| self.check_stock_names(posting.key))
    }

    /// Stock that precedes the catalogue stays usable.
    pub(super) fn check_stock_names(&mut self, key: StockKey<'_>) -> Result<(), ViewError> {
        if !self.executor.find_stock(key).is_listed() {
            self.check_name(Table::Site, key.site)?;
            self.check_name(Table::Item, key.item)?;
            self.check_look_alikes(key)?;
        }
        Ok(())
    }

    fn has_catalogue(&mut self, table: Table) -> bool {
        let counts = self.executor.load_policy_counts();
        0 < if table == Table::Item {
            counts.catalogue_item_count
        } else {
            counts.catalogue_site_count
        }
    }

    pub(super) fn check_name(&mut self, table: Table, name: &[u8]) -> Result<(), ViewError> {
        if !self.has_catalogue(table) || self.executor.has_failed() {
            return Ok(());
        }
        let slot = self.executor.resolve_row(table, &[name]);
        if self.executor.transaction.get(slot).is_some() {
            return Ok(());
        }
        let (reason, kind) = if table == Table::Item {
            (UNKNOWN_ITEM, "item")
        } else {
            (UNKNOWN_SITE, "site")
        };
        let similar_names = match self.view.has_precheck {
            true => self.list_similar_names(table, &String::from_utf8_lossy(name))?,
            false => Vec::new(),
        };
        let advice = match &similar_names[..] {
            [] => format!("an admin adds it with `{kind}.set`"),
            names => format!("did you mean {}?", names.join(" or ")),
        };
        self.executor.reject(reason, || {
            format!("the catalogue has no {kind} {}; {advice}", quote_name(name))
        });
        Ok(())
    }

    /// Returns the quoted names in `table` that contain `name` or differ in up to a third of it, the closest first.
    fn list_similar_names(&self, table: Table, name: &str) -> Result<Vec<String>, ViewError> {
        let (name, mut matches) = (name.to_lowercase(), Vec::new());
        self.view
            .latest
            .scan(&[table as u8], Some(&[table as u8 + 1]), &mut |key, _| {
                if let Ok([candidate]) = decode_key(key) {
                    let lowercase = candidate.to_lowercase();
                    let distance = strsim::osa_distance(&name, &lowercase);
                    if distance <= name.chars().count().div_ceil(3) || lowercase.contains(&name) {
                        matches.push((distance, candidate));
                    }
                }
                ControlFlow::Continue(())
            })?;
        matches.sort();
        Ok(matches
            .iter()
            .take(MAX_SUGGESTION_COUNT)
            .map(|(_, name)| quote_name(name.as_bytes()))
            .collect())
    }
}
