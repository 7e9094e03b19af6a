//! What each clerk has written off without a supervisor. A limit per write would only make a clerk split it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const DEFAULT_LIMIT: u64 = 50;
const WINDOW_MS: i64 = 24 * 3_600_000;

/// One request's write-off.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Charge {
    pub time_ms: i64,
    pub quantity: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Allowances {
    /// The units that a clerk may write off within 24 hours.
    pub limit: u64,
    charges: BTreeMap<String, Vec<Charge>>,
}

impl Default for Allowances {
    fn default() -> Self {
        Self {
            limit: DEFAULT_LIMIT,
            charges: BTreeMap::new(),
        }
    }
}

impl Allowances {
    /// Records `charge` if it fits. An error has the units that `clerk` has left.
    pub fn add_charge(&mut self, clerk: &str, charge: Charge) -> Result<(), u64> {
        // A charge from before the clock was set back stays in the window.
        self.charges.retain(|_, charges| {
            charges.retain(|other| other.time_ms > charge.time_ms - WINDOW_MS);
            !charges.is_empty()
        });
        let charges = self.charges.entry(clerk.to_owned()).or_default();
        let remainder = (charges.iter()).fold(self.limit, |remainder, other| {
            remainder.saturating_sub(other.quantity)
        });
        if charge.quantity > remainder {
            return Err(remainder);
        }
        charges.push(charge);
        Ok(())
    }

    pub fn remove_charge(&mut self, clerk: &str, charge: Charge) {
        if let Some(charges) = self.charges.get_mut(clerk)
            && let Some(index) = charges.iter().position(|other| *other == charge)
        {
            charges.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_charge_counts_for_24_hours_against_its_own_clerk() {
        let mut allowances = Allowances::default();
        let mut add_charge =
            |clerk, time_ms, quantity| allowances.add_charge(clerk, Charge { time_ms, quantity });
        assert_eq!(add_charge("amina", 0, 30), Ok(()));
        assert_eq!(add_charge("amina", 1000, 20), Ok(()));
        assert_eq!(add_charge("boris", 1000, 51), Err(50));
        assert_eq!(add_charge("amina", -WINDOW_MS, 1), Err(0));
        assert_eq!(add_charge("amina", WINDOW_MS - 1, 1), Err(0));
        assert_eq!(add_charge("amina", WINDOW_MS, 31), Err(30));
    }
}
