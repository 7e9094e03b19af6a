//! Compares each transit line and each loss row with the trucks.

use std::collections::BTreeMap;

use kumo_ledger::rows::{RecountCauses, Table, TransitRow, decode_record};
use kumo_view::Outcome;
use kumo_view::reference::Replay;
use serde_json::json;

use super::shipments::Truck;
use super::{FIRST_DELIVERY_SEED, Feature, RecordKind, RowKey, World, iter_row_keys, read_row};
use crate::fleet::{FIRST_PERIOD_RULES_VERSION, Precheck};

pub fn read_loss(view: &Replay<'_>, (site, item): RowKey) -> i64 {
    let key = Table::Loss.encode_key(&[site.as_bytes(), item.as_bytes(), b""]);
    (view.rows().get(&key)).map_or(0, |value| decode_record(value).unwrap())
}

impl Truck {
    /// Whether it has arrived with exactly the goods of `other`, while that was on the road.
    fn may_be_taken_for(&self, other: &Self) -> bool {
        let arrived = (self.lines.iter()).map(|&(item, _, quantity)| (item, quantity));
        self.delivery.is_some_and(|(_, index)| {
            other.dispatch < index && other.delivery.is_none_or(|(_, end)| end > index)
        }) && arrived.eq(other
            .lines
            .iter()
            .map(|&(item, quantity, _)| (item, quantity)))
    }
}

impl World {
    /// A clerk acknowledges all that a node lists as lost of one row.
    pub(super) fn acknowledge_loss(&mut self) {
        let key @ (site, item) = self.choose_row();
        let node = self.choose_writer(site);
        if !self.is_enabled(Feature::LossAcknowledgments) || !self.has_current_rules(node) {
            return;
        }
        let (quantity, mut draft) = (
            read_loss(self.fleet.read_view(node), key),
            self.start_draft(node),
        );
        draft.operations.push(
            json!({"type": "loss.acknowledge", "site": site, "item": item, "quantity": quantity}),
        );
        if quantity > 0 && self.save_draft(&draft, RecordKind::Movement, Precheck::On) {
            self.acknowledgments
                .push((key, quantity, self.records.len() - 1));
        }
    }

    /// Whether the record at `index` has one entry, which is applied or rightly corrected, and has the right figures.
    fn is_posted_once(&self, index: usize) -> bool {
        let record = &self.records[index];
        let is_applied = |&id: &_| self.fleet.find_confirmed_outcome(id) == Some(Outcome::Applied);
        // Earlier rules and a forgotten decision flag rows instead of posting.
        let is_decided = !(record.corrections.is_empty() && record.amendments.is_empty());
        let may_be_outdated = record.rules_version < FIRST_PERIOD_RULES_VERSION
            || [
                Feature::ShortPeriods,
                Feature::LostEntries,
                Feature::Rules5,
                Feature::EarlierRules,
            ]
            .iter()
            .any(|&feature| self.has_feature(feature));
        record.attempts.len() == 1
            && record
                .attempts
                .iter()
                .chain(&record.corrections)
                .any(is_applied)
            && !(record.is_contested || self.is_mistyped(record) || (is_decided && may_be_outdated))
            && (record.right_quantity.is_none() || record.amendments.iter().any(is_applied))
    }

    /// Whether the positions from the first to the last entry of each of two trips overlap.
    fn are_open_at_once(&self, first: &Truck, second: &Truck) -> bool {
        let [first, second] = [first, second].map(|truck| {
            let receipt = truck.delivery.map(|(_, index)| index);
            let records =
                (receipt.into_iter().chain([truck.dispatch])).map(|index| &self.records[index]);
            let positions = records
                .flat_map(|record| [&record.attempts, &record.corrections, &record.amendments])
                .flatten()
                .filter_map(|&id| self.fleet.find_confirmed_position(id));
            let end = receipt.and(positions.clone().max());
            positions.min().unwrap_or(0)..end.unwrap_or(usize::MAX)
        });
        first.start < second.end && second.start < first.end
    }

    /// Returns the confirmed balance of the transit line with these names.
    fn read_transit_line(&self, [name, from, to, item]: [&str; 4]) -> i64 {
        let value = (self.fleet.confirmed_view().rows())
            .get(&Table::Transit.encode_key(&[name.as_bytes()]));
        let lines = value.map_or(Vec::new(), |value| TransitRow::decode(value).unwrap().lines);
        let line =
            (lines.iter()).find(|line| line.names() == [from, to, item, ""].map(str::as_bytes));
        line.map_or(0, |line| line.quantity)
    }

    /// Whether a `handoff.accept` of `key` may belong to another trip of its name and route, and its row has had a
    /// flag for that since, or its line is still negative. One that only has the goods of another trip needs the flag.
    fn has_flagged_acceptance(&self, name: Option<&str>, (site, item): RowKey) -> bool {
        let has_line = |truck: &&Truck| {
            name.is_none_or(|name| name == truck.name)
                && truck.to == site
                && truck.lines.iter().any(|line| line.0 == item)
        };
        let trucks = self.trucks.iter().filter(has_line);
        let mut acceptances = trucks.clone().filter_map(|truck| {
            let mut other_trips = trucks.clone().filter(|other| {
                (&other.name, other.from) == (&truck.name, truck.from)
                    && other.dispatch != truck.dispatch
            });
            let is_ambiguous = (other_trips.clone())
                .any(|other| truck.is_received_early || self.are_open_at_once(truck, other));
            let record = &self.records[truck.delivery?.1];
            (record.operation.to_string().contains("handoff.accept")
                && (is_ambiguous || other_trips.any(|other| truck.may_be_taken_for(other))))
            .then(|| (truck, record.attempts[0], is_ambiguous))
        });
        let causes = RecountCauses::STRAY_RECEIPT | RecountCauses::REPEATED_RECEIPT;
        acceptances.any(|(truck, id, is_ambiguous)| {
            (is_ambiguous && self.read_transit_line([&truck.name, truck.from, site, item]) < 0)
                || (self.fleet.iter_views_with_entry(id))
                    .any(|view| read_row(view, site, item).causes.intersects(causes))
        })
    }

    /// Whether each trip with the name of `truck` is recorded once at each end.
    fn is_recorded_once(&self, truck: &Truck) -> bool {
        let mut trucks = self.trucks.iter().filter(|other| other.name == truck.name);
        trucks.all(|other| {
            let receipt = other.delivery.map(|(_, index)| index);
            // A conflict among the receipts of one name may be a repetition, which its correction omits.
            let is_shared = self
                .trucks
                .iter()
                .filter(|other| other.name == truck.name)
                .count()
                > 1;
            !other.has_false_receipt
                && other.receipt_name == other.name
                && receipt
                    .into_iter()
                    .chain([other.dispatch])
                    .all(|index| self.is_posted_once(index))
                && !(is_shared
                    && receipt.is_some_and(|index| !self.records[index].corrections.is_empty()))
        })
    }

    /// The rows of the movements that their own writer saw rejected, or that a correction may take for a repetition.
    pub(super) fn list_unposted_keys(&self) -> Vec<RowKey> {
        let receipts = (self.trucks.iter()).filter(|truck| !self.is_recorded_once(truck));
        let receipts = receipts
            .filter_map(|truck| truck.delivery)
            .map(|(_, index)| index);
        let movements = (0..self.records.len()).filter(|&index| {
            self.records[index].kind == RecordKind::Movement && !self.is_posted_once(index)
        });
        Vec::from_iter(
            (receipts.chain(movements)).flat_map(|index| self.records[index].keys.clone()),
        )
    }

    pub(super) fn check_accounts(&mut self) -> Result<(), String> {
        let mut expected_lines = BTreeMap::<_, i64>::new();
        for truck in self
            .trucks
            .iter()
            .filter(|truck| self.is_recorded_once(truck))
        {
            for &(item, quantity, _) in &truck.lines {
                *expected_lines
                    .entry([&*truck.name, truck.from, truck.to, item])
                    .or_default() += quantity * i64::from(truck.delivery.is_none());
            }
        }
        for (names @ [name, _, to, item], &expected) in &expected_lines {
            let actual = self.read_transit_line(*names);
            let key = iter_row_keys().find(|&key| key == (to, item)).unwrap();
            if actual != expected && !self.has_flagged_acceptance(Some(name), key) {
                return Err(format!(
                    "transit: {names:?} has {actual}, and its trucks carry {expected}"
                ));
            }
        }
        self.statistics
            .add_events("compared transit lines", expected_lines.len() as u64);
        iter_row_keys().try_for_each(|key| self.check_loss(key))
    }

    /// Returns the confirmed positions of the entries of the record at `index`, and of their corrections.
    fn list_positions(&self, index: usize) -> impl Iterator<Item = usize> {
        let record = &self.records[index];
        (record.attempts.iter().chain(&record.corrections))
            .filter_map(|&id| self.fleet.find_confirmed_position(id))
    }

    /// The row lists no more than was lost, and omits only what clerks have acknowledged.
    fn check_loss(&mut self, key @ (site, item): RowKey) -> Result<(), String> {
        let (mut loss, mut newer_loss) = (0, 0);
        let acknowledgments = (self.acknowledgments.iter()).filter(|(other, ..)| *other == key);
        let last_position = (acknowledgments.clone())
            .filter_map(|&(.., index)| self.list_positions(index).max())
            .max();
        for truck in self.trucks.iter().filter(|truck| truck.to == site) {
            for (_, expected, quantity) in truck.lines.iter().filter(|line| line.0 == item) {
                if !self.is_recorded_once(truck) {
                    return Ok(());
                }
                if let Some((_, index)) = truck.delivery {
                    let line_loss = (expected - quantity).max(0);
                    // A short early acceptance books its loss even later, with its offer.
                    loss += line_loss;
                    newer_loss +=
                        line_loss * i64::from(self.list_positions(index).min() > last_position);
                }
            }
        }
        let (mut min_loss, mut max_loss) = (loss, loss);
        for &(_, quantity, index) in acknowledgments {
            let record = &self.records[index];
            min_loss -= quantity * record.attempts.len() as i64;
            // The acknowledged loss may have been a mistyped one.
            let is_certain =
                record.corrections.is_empty() && !self.has_feature(Feature::MistypedReceipts);
            max_loss -= quantity * i64::from(is_certain && self.is_posted_once(index));
        }
        // No acknowledgment covers a loss that is ordered after it.
        min_loss = min_loss.max(newer_loss);
        let actual = read_loss(self.fleet.confirmed_view(), key);
        self.statistics.add_events("compared losses", loss > 0);
        match (min_loss..=max_loss).contains(&actual) || self.has_flagged_acceptance(None, key) {
            true => Ok(()),
            false => Err(format!(
                "losses: {key:?} has {actual}, expected {min_loss} to {max_loss}"
            )),
        }
    }
}

#[test]
fn rows_transit_and_losses_are_right_after_deliveries() {
    let statistics = crate::check_seeds(FIRST_DELIVERY_SEED..FIRST_DELIVERY_SEED + 300);
    for name in [
        "compared transit lines",
        "compared losses",
        "compared flagged rows",
    ] {
        assert!(statistics.0[name] > 100, "{name}: {}", statistics.0[name]);
    }
}

#[test]
fn rows_transit_and_losses_are_right_after_diversions_and_short_early_acceptances() {
    crate::check_seeds(super::FIRST_DIVERSION_SEED..super::FIRST_DIVERSION_SEED + 300);
}

#[test]
fn clocks_that_a_wrong_hub_has_corrected_confirm_no_date() {
    crate::check_seeds([3_001_101_564, 3_001_150_401, 3_001_175_826].into_iter());
}

#[test]
fn a_reconcile_keeps_an_omitted_receipt_that_has_missed_a_count() {
    crate::check_seeds([3_002_003_106].into_iter());
}

#[test]
fn an_early_receipt_of_other_goods_hides_no_repeated_receipt() {
    crate::check_seeds([3_003_122_416, 3_003_182_456].into_iter());
}

#[test]
fn an_omitted_outdated_receipt_flags_its_source() {
    crate::check_seeds([3_005_017_557].into_iter());
}

#[test]
fn an_acceptance_that_saw_the_previous_trip_of_its_name_flags_its_row() {
    crate::check_seeds([3_005_008_649].into_iter());
}

#[test]
fn an_acceptance_of_one_of_three_open_trips_flags_its_row() {
    crate::check_seeds([3_012_021_063].into_iter());
}

#[test]
fn the_variances_of_more_than_16_concurrent_counts_need_one_reconcile() {
    crate::check_seeds([3_013_040_733].into_iter());
}

#[test]
fn an_omitted_delivery_flags_the_source_of_a_false_return() {
    crate::check_seeds([3_014_018_560].into_iter());
}

#[test]
fn a_short_early_acceptance_that_another_open_trip_covers_is_right_or_flagged() {
    crate::check_seeds([3_016_053_421, 3_016_070_396, 3_016_072_414].into_iter());
}

#[test]
fn an_early_acceptance_that_is_taken_for_a_further_part_is_flagged_by_its_own_offer() {
    crate::check_seeds([3_022_031_403].into_iter());
}

#[test]
fn an_acceptance_that_saw_the_offer_of_another_trip_leaves_no_early_receipt() {
    crate::check_seeds([3_022_051_009].into_iter());
}

#[test]
fn a_diverted_receipt_that_repeats_a_forgotten_one_flags_its_row() {
    crate::check_seeds([3_023_047_902].into_iter());
}

#[test]
fn an_early_acceptance_does_not_end_another_of_three_open_trips() {
    crate::check_seeds([3_023_041_753].into_iter());
}

#[test]
fn a_repeated_resolution_of_an_outdated_acknowledgment_reopens_no_loss() {
    crate::check_seeds([3_030_012_823].into_iter());
}

#[test]
fn a_contradicted_correction_of_a_delivery_flags_the_source_of_a_false_return() {
    crate::check_seeds([3_030_062_290].into_iter());
}

#[test]
fn a_short_acceptance_with_the_quantity_of_another_open_trip_flags_its_row() {
    crate::check_seeds([3_030_082_051].into_iter());
}

#[test]
fn a_replay_of_one_site_ignores_the_row_of_a_much_later_correction() {
    crate::check_seeds([3_031_009_164].into_iter());
}

#[test]
fn each_check_fails_under_rules_5() {
    let mut missing_prefixes = vec!["transit:", "losses:", "sound history:", "Merged:"];
    for seed in FIRST_DELIVERY_SEED..FIRST_DELIVERY_SEED + 5_000 {
        let mut world = World::with_max_rules_version(seed, None, FIRST_PERIOD_RULES_VERSION);
        if let Err(violation) = world.run_history(&Default::default()) {
            println!("seed {seed}: {violation}");
            missing_prefixes.retain(|prefix| !violation.starts_with(prefix));
        }
        if missing_prefixes.is_empty() {
            return;
        }
    }
    panic!("no history has a violation that starts with {missing_prefixes:?}");
}

/// Checks the seeds at `offsets` from the first one with deliveries.
fn check_delivery_seeds(offsets: &[u64]) {
    crate::check_seeds(offsets.iter().map(|offset| FIRST_DELIVERY_SEED + offset));
}

#[test]
fn a_row_is_replayed_after_an_entry_has_invalidated_its_reconcile() {
    check_delivery_seeds(&[2406, 3746, 5939, 8468]);
}

#[test]
fn a_decision_on_an_open_conflict_corrects_the_reconcile_that_posted_it() {
    check_delivery_seeds(&[1246, 19_611]);
}

#[test]
#[should_panic(expected = "transit:")]
fn known_issue_a_dispatch_that_merges_two_periods_after_its_acceptance_sets_no_flag() {
    let mut world = World::new(3_033_205_476, None);
    world.run_history(&Default::default()).unwrap();
}

#[test]
#[should_panic(expected = "has 0, and its trucks carry 1")]
fn known_issue_three_trips_with_one_name_leave_a_false_transit() {
    let mut world = World::new(3_040_109_233, None);
    world.run_history(&Default::default()).unwrap();
}
