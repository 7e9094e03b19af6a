//! The workload of camps that return with uneven backlogs.

use std::sync::Arc;

use rand::seq::SliceRandom;

use super::{StandardWorkload, WorkloadArgs};
use crate::workload::catalog::{Catalog, SITE_COUNT, Stream, Zipf};

/// The largest backlog divided by the smallest.
const BACKLOG_RATIO: f64 = 50.0;
/// In standard data, the probability that a drawn site is the camp's own.
const HOME_SITE_PROBABILITY: f64 = 0.95;
/// A camp competes for others' lots and tasks this many times less often than a truck.
pub(super) const CONTEST_DIVISOR: usize = 10;

/// The backlog and the site of each camp. Device `i` is in camp `i / devices_per_camp`.
pub struct CampLayout {
    devices_per_camp: usize,
    /// The home site and the operation count of each camp that returns.
    camps: Vec<(usize, usize)>,
}

impl CampLayout {
    /// Divides `operation_count` operations among the first `camp_count` camps, in a seeded order. The backlogs are
    /// quantiles of a log-logistic distribution, so the largest of 150 has 4% of the operations.
    pub fn new(
        seed: u64,
        camp_count: usize,
        devices_per_camp: usize,
        operation_count: usize,
    ) -> Self {
        let compute_logit = |rank: usize| {
            let quantile = (rank as f64 + 0.25) / (camp_count as f64 - 0.5);
            (quantile / (1.0 - quantile)).ln()
        };
        let range = (-2.0 * compute_logit(0)).max(f64::MIN_POSITIVE);
        let compute_weight = |rank| BACKLOG_RATIO.powf(-compute_logit(rank) / range);
        let weight_sum: f64 = (0..camp_count).map(compute_weight).sum();
        // The opening stock is largest at the first sites, so those have the largest backlogs.
        let mut camps = Vec::from_iter((0..camp_count).map(|rank| {
            let count = operation_count as f64 * compute_weight(rank) / weight_sum;
            (rank, count as usize)
        }));
        camps[0].1 += operation_count - camps.iter().map(|(_, count)| count).sum::<usize>();
        camps.shuffle(&mut Stream::Scenario.create_generator(seed));
        Self {
            devices_per_camp,
            camps,
        }
    }

    /// Returns the backlog of the camp with `camp_index`, which is 0 unless it returns.
    pub fn count_camp_operations(&self, camp_index: usize) -> usize {
        self.camps.get(camp_index).map_or(0, |(_, count)| *count)
    }

    pub(super) fn count_device_operations(&self, device_index: usize) -> usize {
        let size = self.devices_per_camp;
        let count = self.count_camp_operations(device_index / size);
        count / size + usize::from(device_index % size < count % size)
    }

    pub(super) fn get_home_site(&self, device_index: usize) -> usize {
        let camp = self.camps.get(device_index / self.devices_per_camp);
        camp.map_or(0, |(site, _)| *site)
    }
}

impl StandardWorkload {
    /// The backlogs of `layout`. Of `args`, it uses the kind of data, the seed, the items and the share of counts.
    pub fn for_camps(args: &WorkloadArgs, layout: Arc<CampLayout>) -> anyhow::Result<Self> {
        let operation_count = layout.camps.iter().map(|(_, count)| count).sum();
        let site_count = SITE_COUNT.max(layout.camps.len());
        let device_count = layout.camps.len() * layout.devices_per_camp;
        let args = WorkloadArgs {
            data: args.data,
            count_percent: args.count_percent,
            items: args.items,
            // It determines only the number of contested keys.
            backlog: Some(operation_count / CONTEST_DIVISOR),
            ..WorkloadArgs::without_truck(args.seed, device_count, operation_count, 0)
        };
        Ok(Self {
            camps: Some(layout),
            ..Self::with_site_count(&args, site_count)?
        })
    }
}

/// Returns a copy of `catalog` that mostly draws `home_site`, and otherwise any site with equal probability.
pub(super) fn prefer_site(catalog: &Catalog, home_site: usize) -> Arc<Catalog> {
    let site_count = catalog.site_names.len();
    let mut weights = vec![(1.0 - HOME_SITE_PROBABILITY) / (site_count - 1) as f64; site_count];
    weights[home_site] = HOME_SITE_PROBABILITY;
    Arc::new(Catalog {
        sites: Zipf::from_weights(weights),
        ..catalog.clone()
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::workload::DataKind;

    #[test]
    fn backlogs_sum_to_the_total_and_differ_by_fifty_times() {
        let layout = CampLayout::new(1, 150, 8, 9_600_000);
        let counts = || (0..150).map(|camp| layout.count_camp_operations(camp));
        let (min, max) = (counts().min().unwrap(), counts().max().unwrap());
        assert_eq!((max / min, max / 50_000), (50, 7));
        for (camp_count, operation_count) in [(1, 5), (2, 101), (150, 9_600_000)] {
            let layout = CampLayout::new(1, camp_count, 8, operation_count);
            let counts = (0..1_208).map(|device| layout.count_device_operations(device));
            assert_eq!(counts.sum::<usize>(), operation_count);
        }
    }

    #[test]
    fn the_devices_of_a_camp_mostly_work_on_one_site() {
        for data in [DataKind::Standard, DataKind::Rich] {
            let args = WorkloadArgs {
                data,
                items: Some(5),
                ..WorkloadArgs::default()
            };
            let layout = Arc::new(CampLayout::new(1, 3, 2, 6_000));
            let workload = StandardWorkload::for_camps(&args, layout).unwrap();
            let mut home_sites = [0, 2, 4].map(|first| {
                let mut counts = BTreeMap::<String, usize>::new();
                for line in (first..first + 2).flat_map(|index| workload.generate_device(index)) {
                    let operation: serde_json::Value = serde_json::from_str(&line).unwrap();
                    if let Some(site) = operation["site"].as_str() {
                        *counts.entry(site.to_owned()).or_default() += 1;
                    }
                }
                let total: usize = counts.values().sum();
                let home = counts.into_iter().find(|(_, count)| 3 * count > 2 * total);
                home.unwrap().0
            });
            home_sites.sort();
            assert!(home_sites.windows(2).all(|pair| pair[0] != pair[1]));
        }
    }
}
