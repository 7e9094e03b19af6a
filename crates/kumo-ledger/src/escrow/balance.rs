//! How the members that have parts of one protected row even those out with grants. All compute the same, so they become idle.

use std::cmp::Reverse;

/// Returns what each of `parts` gets of `quantity`, so that the smallest ones become equal.
pub(super) fn distribute_quantity(parts: &[u64], quantity: u64) -> Vec<u64> {
    let mut indexes = Vec::from_iter(0..parts.len());
    indexes.sort_by_key(|&index| parts[index]);
    let (mut total, mut count) = (quantity, 0);
    for &index in &indexes {
        if count > 0 && total / count < parts[index] {
            break;
        }
        (total, count) = (total.saturating_add(parts[index]), count + 1);
    }
    let mut additions = vec![0; parts.len()];
    for (rank, &index) in (0..count).zip(&indexes) {
        additions[index] = total / count + u64::from(rank < total % count) - parts[index];
    }
    additions
}

/// The parts of a row, and what each would be in an equal division.
pub(super) struct Balance<'a> {
    parts: &'a [u64],
    targets: Vec<u64>,
}

impl<'a> Balance<'a> {
    /// The targets sum up to `parts` less `deficit`. The largest parts keep the remainder of the division.
    pub fn new(parts: &'a [u64], deficit: u64) -> Self {
        let total = (parts.iter()).fold(0, |sum: u64, &part| sum.saturating_add(part));
        let (total, count) = (total.saturating_sub(deficit), parts.len() as u64);
        let mut indexes = Vec::from_iter(0..parts.len());
        indexes.sort_by_key(|&index| Reverse(parts[index]));
        let mut targets = vec![0; parts.len()];
        for (rank, index) in (0..).zip(indexes) {
            targets[index] = total / count + u64::from(rank < total % count);
        }
        Self { parts, targets }
    }

    /// Returns what the part at `index` gives of `quantity`, in proportion to what it has beyond its target.
    pub fn compute_contribution(&self, index: usize, quantity: u64) -> u64 {
        let sum_surpluses = |count: usize| -> u128 {
            let pairs = self.parts.iter().zip(&self.targets).take(count);
            (pairs.map(|(part, &target)| u128::from(part.saturating_sub(target)))).sum()
        };
        let total = sum_surpluses(self.parts.len());
        let scale = |count| sum_surpluses(count) * total.min(quantity.into()) / total.max(1);
        (scale(index + 1) - scale(index)) as u64
    }

    /// Returns what the part at `index` passes to each part that has less than half of its target.
    pub fn list_refills(&self, index: usize) -> Vec<u64> {
        let recipients = Vec::from_iter(
            (0..self.parts.len())
                .filter(|&other| self.parts[other] < self.targets[other].div_ceil(2)),
        );
        let lack = (recipients.iter()).map(|&other| self.targets[other] - self.parts[other]);
        let additions = distribute_quantity(
            &Vec::from_iter(recipients.iter().map(|&other| self.parts[other])),
            self.compute_contribution(index, lack.sum()),
        );
        let mut refills = vec![0; self.parts.len()];
        for (other, addition) in recipients.into_iter().zip(additions) {
            refills[other] = addition;
        }
        refills
    }
}
