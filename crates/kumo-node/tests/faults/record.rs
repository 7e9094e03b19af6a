//! What clients sent and received, and its comparison with the final order.

use std::collections::HashMap;

use kumo_node::log::EntryId;

use super::application::extend_hash;

/// One answer to a write.
#[derive(Clone)]
pub struct SavedWrite {
    pub operation: Vec<u8>,
    pub id: EntryId,
    /// The last entry that the node showed before it saved this one.
    pub observed_id: Option<EntryId>,
    /// Whether the node lost its disk afterwards.
    pub may_be_lost: bool,
}

#[derive(Clone)]
pub struct OrderedEntry {
    pub id: EntryId,
    pub operation: Option<Vec<u8>>,
    pub is_applied: bool,
}

#[derive(Clone, Default)]
pub struct Record {
    /// Clients repeat all their writes after a lost disk, so each operation must count exactly once.
    pub writes: Vec<SavedWrite>,
    /// The length and the row of confirmed views.
    pub confirmed_reads: Vec<(u64, Vec<u8>)>,
    pub order: Vec<OrderedEntry>,
}

impl Record {
    /// Returns the first violation, which starts with its promise.
    pub fn check_promises(&self) -> Result<(), String> {
        let mut apply_counts = HashMap::new();
        let mut rows = vec![Vec::new()];
        for (position, entry) in self.order.iter().enumerate() {
            rows.push(match &entry.operation {
                Some(operation) if entry.is_applied => {
                    *apply_counts.entry(operation).or_insert(0) += 1;
                    extend_hash(&rows[position], operation)
                }
                _ => rows[position].clone(),
            });
        }
        let positions: HashMap<EntryId, usize> =
            self.order.iter().map(|entry| entry.id).zip(0..).collect();
        for SavedWrite {
            operation,
            id,
            observed_id,
            may_be_lost,
        } in &self.writes
        {
            let apply_count = apply_counts.get(operation).copied().unwrap_or(0);
            if apply_count != 1 {
                return Err(format!(
                    "retries: the operation of {id} applied {apply_count} times"
                ));
            }
            let position = match positions.get(id) {
                Some(position) if self.order[*position].operation.as_ref() == Some(operation) => {
                    position
                }
                None if *may_be_lost => continue,
                _ => return Err(format!("P1: {id} is missing or changed")),
            };
            if let Some(observed_id) = observed_id
                && positions
                    .get(observed_id)
                    .is_none_or(|observed_position| observed_position >= position)
            {
                return Err(format!("P3: {id} does not follow {observed_id}"));
            }
        }
        match self
            .confirmed_reads
            .iter()
            .find(|(length, row)| rows.get(*length as usize) != Some(row))
        {
            Some((length, _)) => Err(format!("P2: the confirmed view of length {length} changed")),
            None => Ok(()),
        }
    }
}
