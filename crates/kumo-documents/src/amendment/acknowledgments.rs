//! Reduces the acknowledgments of a loss that an amendment withdraws, so that they cover no other loss. Rules
//! version 6 does that by itself for its own acknowledgments.

use anyhow::Result;
use kumo_ledger::operation::{Action, MovementKind, Target};
use kumo_ledger::rows::{Table, decode_record};
use kumo_ledger::tag;
use kumo_log::EntryId;
use kumo_view::{OrderedHistory, Rows, ViewReader};
use serde_json::{Value, json};

use super::{Amendment, read_decision_row};

/// The search ends this many entries after the receipt.
const MAX_SEARCH_DISTANCE: u64 = 1 << 22;

/// A later change of the receipt's loss row.
struct LossChange {
    id: EntryId,
    /// It is negative for an acknowledgment.
    delta: i64,
    /// Whether an `entry.amend` can select its line by item and lot.
    is_amendable: bool,
}

impl Amendment {
    /// Returns the amendments of acknowledgments that must precede a `change` of the line's quantity.
    pub(super) fn reduce_acknowledgments(
        &self,
        reader: &ViewReader,
        change: i64,
    ) -> Result<Vec<Value>> {
        let loss = self.expected - self.quantity;
        let withdrawn_loss = change.min(loss);
        let Some(site) =
            (self.loss_site.as_ref()).filter(|_| withdrawn_loss > 0 && !self.is_open_conflict)
        else {
            return Ok(Vec::new());
        };
        if reader.chain().genesis().rules_version >= kumo_ledger::RULES_VERSION_6 {
            return Ok(Vec::new());
        }
        let names = [site, &self.item, &self.lot].map(String::as_bytes);
        let value = reader.get(&Table::Loss.encode_key(&names))?;
        let balance: i64 = value.as_deref().map_or(Ok(0), decode_record)?;
        // The rules reject any acknowledgment that leaves a negative row.
        if balance < 0 {
            return Ok(Vec::new());
        }
        let changes = self.list_later_changes(reader, names)?;
        // An acknowledgment belongs to this loss if it has the same quantity, or else if no newer loss precedes it.
        let exact_index = changes.iter().position(|change| change.delta == -loss);
        let (acknowledgments, unacknowledged_loss) = match exact_index {
            Some(index) => (&changes[index..=index], 0),
            None => {
                let end = changes.iter().position(|change| change.delta > 0);
                let (earlier, later) = changes.split_at(end.unwrap_or(changes.len()));
                let later_sum = later
                    .iter()
                    .map(|change| change.delta)
                    .fold(0, i64::saturating_add);
                (earlier, balance.saturating_sub(later_sum).max(0))
            }
        };
        let (mut excess, mut operations) = (withdrawn_loss - unacknowledged_loss, Vec::new());
        for change in acknowledgments
            .iter()
            .rev()
            .filter(|change| change.is_amendable)
        {
            if let reduction @ 1.. = excess.min(-change.delta) {
                excess -= reduction;
                operations.push(
                    json!({"type": "entry.amend", "id": change.id.to_string(), "item": self.item,
                    "lot": self.lot, "quantity": -change.delta - reduction}),
                );
            }
        }
        Ok(operations)
    }

    /// Lists what the applied entries after this one add to the loss row with `names`.
    fn list_later_changes(
        &self,
        reader: &ViewReader,
        names: [&[u8]; 3],
    ) -> Result<Vec<LossChange>> {
        let Some(start) = reader
            .get_receipt(self.id)?
            .map(|receipt| receipt.position + 1)
        else {
            return Ok(Vec::new());
        };
        let sum_changes = |target: &Target<'_>, rules_version| {
            let mut sum = None;
            for operation in &target.operations {
                if let Action::Move(movement) = &operation.action {
                    for (_, delta) in (movement.loss_postings(rules_version))
                        .filter(|(key, _)| key.names() == names)
                    {
                        sum = Some(delta.saturating_add(sum.unwrap_or(0)));
                    }
                }
            }
            sum
        };
        let mut entries = Vec::new();
        reader.visit_entries(start..start + MAX_SEARCH_DISTANCE, &mut |entry| {
            if let Some(
                &(tag::SHIPMENT_RECEIVE | tag::HANDOFF_ACCEPT | tag::LOSS_ACKNOWLEDGE | tag::BATCH),
            ) = entry.operation.first()
                && entry.outcome.is_applied()
                && sum_changes(&Target::from_entry(entry.operation), entry.rules_version).is_some()
            {
                entries.push((entry.id, entry.operation.to_vec(), entry.rules_version));
            }
            Ok(())
        })?;
        let periods = reader
            .describe_writer(Default::default(), reader.chain().checkpoint_count())
            .periods;
        let mut changes = Vec::new();
        for (id, bytes, rules_version) in entries {
            let (mut target, row) = (Target::from_entry(&bytes), read_decision_row(reader, id)?);
            // The precheck refuses to amend an acknowledgment whose decisions may be forgotten.
            let is_recent = row.is_some() || target.writer_period >= periods.current() - 1;
            let row = row.unwrap_or_default();
            target.apply_amendments(&row.amended_lines);
            let lines = target.select_lines(None, |line| [line.item, line.lot] == names[1..]);
            let is_amendable = is_recent
                && rules_version < kumo_ledger::RULES_VERSION_6
                && matches!(&lines[..], [line] if matches!(line.movement.kind, MovementKind::AcknowledgeLoss(..)));
            let delta = sum_changes(&target, rules_version).filter(|_| !row.is_void);
            changes.extend(delta.map(|delta| LossChange {
                id,
                delta,
                is_amendable,
            }));
        }
        Ok(changes)
    }
}
