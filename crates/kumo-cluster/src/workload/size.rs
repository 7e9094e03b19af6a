//! The size of a workload, and the times and periods that follow from it.

use std::io;

use crate::workload::{OFFLINE_DAYS, Workload, count_lines};

/// The days of a period of the default length, at the full load.
const PERIOD_DAYS: u64 = 7;

/// The numbers of operations of a workload.
#[derive(Clone, Copy, Default)]
pub struct WorkloadSize {
    /// The initial stock.
    pub setup_count: u64,
    /// The fleet's work before the truck leaves.
    pub earlier_count: u64,
    /// The fleet's work after that.
    pub missed_count: u64,
    /// The truck's work.
    pub backlog_count: u64,
}

impl WorkloadSize {
    /// Counts the operations of `workload`.
    pub fn measure(workload: &dyn Workload) -> io::Result<Self> {
        let truck = workload.get_scenario().offline_devices;
        let mut size = Self {
            setup_count: count_lines(workload.open_setup()?)? as u64,
            ..Self::default()
        };
        for name in workload.list_writers() {
            let [earlier_count, later_count] =
                workload.count_operations(&name)?.map(|count| count as u64);
            if truck.contains(&name) {
                size.backlog_count += later_count;
            } else {
                size.earlier_count += earlier_count;
                size.missed_count += later_count;
            }
        }
        Ok(size)
    }

    /// The simulated time between two operations of the fleet.
    pub fn compute_interval_seconds(&self) -> f64 {
        let operation_count = if self.missed_count > 0 {
            self.missed_count
        } else {
            self.earlier_count.max(1)
        };
        f64::from(OFFLINE_DAYS) * 86_400.0 / operation_count as f64
    }

    /// Returns a length near seven days with which one period starts after three quarters of the missed work.
    /// Returns `None` if nothing is missed, or if the merge would reach the next period, which outdates the backlog.
    pub fn select_period_length(&self) -> Option<u64> {
        // Leaves room for the fleet's writes during the merge.
        const MIN_REMAINING_ENTRIES: u64 = 2_000;
        let departure = self.setup_count + self.earlier_count;
        let start = departure + self.missed_count * 3 / 4;
        let usual_length = self.missed_count * PERIOD_DAYS / u64::from(OFFLINE_DAYS);
        let length = start / (start + usual_length / 2).checked_div(usual_length)?.max(1);
        let end = departure + self.missed_count + self.backlog_count;
        (end + MIN_REMAINING_ENTRIES <= start + length).then_some(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_one_period_starts_during_the_absence_at_any_age() {
        let mut size = WorkloadSize {
            setup_count: 900_000,
            earlier_count: 0,
            missed_count: 9_360_000,
            backlog_count: 240_000,
        };
        for _ in 4..=365 {
            let (length, departure) = (
                size.select_period_length().unwrap(),
                size.setup_count + size.earlier_count,
            );
            let ends = [size.missed_count, size.missed_count + size.backlog_count];
            assert_eq!(
                ends.map(|count| (departure + count) / length - departure / length),
                [1, 1]
            );
            size.earlier_count += size.missed_count / 4;
        }
        assert_eq!(
            WorkloadSize {
                missed_count: 0,
                ..size
            }
            .select_period_length(),
            None
        );
    }
}
