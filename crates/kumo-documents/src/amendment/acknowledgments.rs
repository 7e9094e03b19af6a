//! Reduces the acknowledgments of a loss that an amendment withdraws, so that they cover no other loss. Rules
//! version 6 does that by itself for its own acknowledgments.

use anyhow::Result;
use kumo_ledger::audit::{CardLine, PrunedTargets, Successor, SuccessorFilter, SuccessorSearch};
use kumo_ledger::operation::{Action, MovementKind, Target};
use kumo_ledger::rows::{Table, decode_record};
use kumo_log::EntryId;
use kumo_view::{OrderedHistory, Rows, ViewReader};
use serde_json::{Value, json};

use super::{Amendment, read_decision_row};

/// A later change of the receipt's loss row.
struct LossChange {
    id: EntryId,
    /// It is negative for an acknowledgment.
    delta: i64,
    /// Whether an `entry.amend` can select its line by item and lot.
    is_amendable: bool,
}

impl Amendment {
    /// Returns the names and the balance of the loss row, if a `change` of the line's quantity withdraws a loss that
    /// may have an acknowledgment of earlier rules.
    fn find_loss_row(&self, reader: &ViewReader, change: i64) -> Result<Option<([&str; 3], i64)>> {
        let withdrawn_loss = change.min(self.expected - self.quantity);
        let Some(site) =
            (self.loss_site.as_ref()).filter(|_| withdrawn_loss > 0 && !self.is_open_conflict)
        else {
            return Ok(None);
        };
        if reader.chain().genesis().rules_version >= kumo_ledger::RULES_VERSION_6 {
            return Ok(None);
        }
        let names = [site, &self.item, &self.lot].map(String::as_str);
        let value = reader.get(&Table::Loss.encode_key(&names.map(str::as_bytes)))?;
        let balance: i64 = value.as_deref().map_or(Ok(0), decode_record)?;
        // The rules reject any acknowledgment that leaves a negative row.
        Ok((balance >= 0).then_some((names, balance)))
    }

    /// Returns the search for the `loss_changes` of [`Self::build_draft`], if it needs them.
    pub fn find_loss_search(
        &self,
        reader: &ViewReader,
        quantity: u64,
        receipt_card: &[CardLine],
        pruned_targets: &PrunedTargets,
    ) -> Result<Option<SuccessorSearch>> {
        let (mut change, mut receipt) = ((quantity as i64).saturating_sub(self.quantity), None);
        if let Some(transit) = self.find_received_transit(quantity) {
            // What the receipt no longer expects withdraws its loss, as further goods do.
            change = transit.quantity.saturating_add(change).saturating_neg();
            receipt = (change > 0)
                .then(|| self.load_receipt(reader, transit, receipt_card, pruned_targets))
                .transpose()?;
        }
        let receipt = receipt.as_ref().unwrap_or(self);
        Ok(receipt
            .find_loss_row(reader, change)?
            .map(|(names, _)| SuccessorSearch {
                id: receipt.id,
                filter: SuccessorFilter::LossChange(names.map(String::from)),
            }))
    }

    /// Returns the amendments of acknowledgments that must precede a `change` of the line's quantity.
    pub(super) fn reduce_acknowledgments(
        &self,
        reader: &ViewReader,
        change: i64,
        loss_changes: &[Successor],
    ) -> Result<Vec<Value>> {
        let Some((names, balance)) = self.find_loss_row(reader, change)? else {
            return Ok(Vec::new());
        };
        let loss = self.expected - self.quantity;
        let withdrawn_loss = change.min(loss);
        let changes = Self::list_later_changes(reader, names.map(str::as_bytes), loss_changes)?;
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

    /// Lists what the `entries` add to the loss row with `names`.
    fn list_later_changes(
        reader: &ViewReader,
        names: [&[u8]; 3],
        entries: &[Successor],
    ) -> Result<Vec<LossChange>> {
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
        let periods = reader
            .describe_writer(Default::default(), reader.chain().checkpoint_count())
            .periods;
        let mut changes = Vec::new();
        for &Successor {
            id,
            ref bytes,
            rules_version,
        } in entries
        {
            let (mut target, row) = (Target::from_entry(bytes), read_decision_row(reader, id)?);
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
