//! Predicts which rows of a **group** change, and how much. A group is the keys with one first component, and a
//! **suffix** is the rest of a key.
//!
//! The events of a stock row are about proportional to those of its site, and to those of its lot at other sites. Each
//! known suffix therefore has a weight, and the changed rows of a group are a Poisson process along the sorted weights.

use super::dictionary::Dictionary;
use super::range_coder::MAX_TOTAL_BITS;
use super::symbols::{Symbols, refine_context};
use crate::model::{compute_logarithm, count_bits};

/// The order is rebuilt between groups, after one row for this many suffixes.
const SUFFIXES_PER_ROW: usize = 16;
/// The most that one row adds to a weight, in events.
const MAX_EVENT_COUNT: u64 = 1 << 12;
/// A mass has at least this many units per event, unless the total would be too large.
const MASS_SHIFT: u32 = 8;
/// The number of rows over which the rates of a group are averaged.
const GAP_WINDOW: u64 = 48;
const EVENT_WINDOW: u64 = 256;
/// The logarithms of the ratios between consecutive levels.
const PRESENCE_LEVEL_STEP: i32 = 128;
const ACTIVITY_LEVEL_STEP: i32 = 80;
const PRESENCE_DOMAIN: u64 = 0x5aff;
/// The position of a suffix that the order does not have yet.
const UNORDERED: u32 = u32::MAX;

/// What the key of a row says about its value.
#[derive(Clone, Copy, Default)]
pub struct Occurrence {
    pub suffix_id: Option<u32>,
    /// The mass of its suffix, or 0 if that is new.
    mass: u32,
    /// The same plus the mass of the suffixes that its group has skipped before it.
    passed_mass: u32,
    pub starts_group: bool,
}

impl Occurrence {
    pub fn has_known_suffix(&self) -> bool {
        self.mass > 0
    }
}

/// The suffixes of one table.
#[derive(Default)]
pub struct Suffixes {
    dictionary: Dictionary,
    /// By id: the events so far, and the position in `order`.
    weights: Vec<u32>,
    positions: Vec<u32>,
    /// Ids by ascending suffix, each with whether its first component is that of the previous one.
    order: Vec<(u16, bool)>,
    /// For each position in `order` and for its end, the sum of the earlier masses.
    masses: Vec<u32>,
    /// The rows since `order` was built.
    row_count: usize,
    /// The first position that the group has not passed.
    cursor: usize,
    /// The mean mass between two rows of the group, and the number of its samples.
    mean_gap: u64,
    gap_count: u64,
    /// The last flags, the newest lowest.
    history: u64,
}

impl Suffixes {
    pub fn start_group(&mut self) {
        if self.row_count * SUFFIXES_PER_ROW >= self.dictionary.len() {
            self.build_order();
        }
        (self.cursor, self.gap_count, self.history) = (0, 0, 0);
        let total = self.masses.last().copied().unwrap_or(0);
        self.mean_gap = self.mean_gap.clamp(1, u64::from(total).max(1));
    }

    fn build_order(&mut self) {
        let get_suffix = |id: u16| self.dictionary.get_string(id.into()).unwrap_or_default();
        if self.order.len() < self.dictionary.len() {
            let mut new_ids = Vec::from_iter(self.order.len() as u16..self.dictionary.len() as u16);
            new_ids.sort_unstable_by_key(|&id| get_suffix(id));
            let (mut order, mut rest) = (
                Vec::with_capacity(self.dictionary.len()),
                &mut self.order[..],
            );
            let get_head = |id| get_suffix(id).split(|&byte| byte == 0).next();
            for id in new_ids {
                let earlier;
                (earlier, rest) = rest.split_at_mut(
                    rest.partition_point(|other| get_suffix(other.0) < get_suffix(id)),
                );
                order.extend_from_slice(earlier);
                order.push((
                    id,
                    order
                        .last()
                        .is_some_and(|last| get_head(last.0) == get_head(id)),
                ));
                if let Some(next) = rest.first_mut() {
                    next.1 = get_head(next.0) == get_head(id);
                }
            }
            order.extend_from_slice(rest);
            for (position, &(id, _)) in (0..).zip(&order) {
                self.positions[usize::from(id)] = position;
            }
            self.order = order;
        }
        let total: u64 = self
            .weights
            .iter()
            .map(|&weight| u64::from(weight) + 1)
            .sum();
        let shift = (count_bits(total) as u32 + MASS_SHIFT).saturating_sub(MAX_TOTAL_BITS - 1);
        let masses = self.order.iter().scan(0, |sum, &(id, _)| {
            let weight =
                (u64::from(self.weights[usize::from(id)]) << MASS_SHIFT).max(1 << MASS_SHIFT);
            *sum += (weight >> shift) as u32 + 1;
            Some(*sum)
        });
        let old_total = self.masses.last().copied().unwrap_or(0).max(1);
        self.masses.clear();
        self.masses.push(0);
        self.masses.extend(masses);
        self.mean_gap =
            self.mean_gap * u64::from(self.masses[self.order.len()]) / u64::from(old_total);
        self.row_count = 0;
    }

    /// Returns the position of `suffix`, if the group has yet to pass it.
    #[inline]
    pub fn find_position(&self, suffix: &[u8]) -> Option<usize> {
        let position = self.positions[self.dictionary.find_id(suffix)? as usize] as usize;
        (self.cursor..self.order.len())
            .contains(&position)
            .then_some(position)
    }

    /// Whether the group has passed few suffixes, most, or all.
    #[inline]
    pub fn classify_progress(&self) -> u64 {
        let Some((total, passed)) = self.masses.last().zip(self.masses.get(self.cursor)) else {
            return 0;
        };
        let remaining = u64::from(total - passed);
        match remaining {
            0 => 0,
            _ => (4 + count_bits(remaining))
                .saturating_sub(count_bits(self.mean_gap))
                .clamp(1, 8),
        }
    }

    /// Codes `position` as a flag for each range of suffixes up to the one that has it. Returns that suffix.
    #[inline]
    pub fn code_position(
        &mut self,
        symbols: &mut Symbols,
        position: usize,
    ) -> Option<(&[u8], Occurrence)> {
        let (masses, count) = (&self.masses[..], self.order.len());
        let (mut start, mut range_mass) = (self.cursor, self.mean_gap / 2);
        let mut miss_count = 0;
        let position = loop {
            let is_sibling = start == self.cursor && self.order.get(start)?.1 && start > 0;
            let limit = u64::from(*masses.get(start)?) + range_mass;
            let is_within = |&mass: &u32| u64::from(mass) <= limit;
            let end = match masses.get(start + 2) {
                Some(mass) if !is_sibling && is_within(mass) => {
                    start + 1 + masses[start + 2..].partition_point(is_within)
                }
                _ => start + 1,
            };
            let mass = masses.get(end)? - masses[start];
            let level = (compute_logarithm(mass.into()) - compute_logarithm(self.mean_gap))
                / PRESENCE_LEVEL_STEP;
            let general = refine_context(
                PRESENCE_DOMAIN + u64::from(is_sibling),
                level.clamp(-12, 8) as u64,
            );
            let state = (self.history & 3) << 2
                | u64::from(self.order[start].1) << 1
                | u64::from(end > start + 1);
            let has_row = end == count
                || symbols.code_flag([refine_context(general, state), general], position < end);
            self.history = self.history << 1 | u64::from(has_row);
            if has_row && end == start + 1 {
                break start;
            }
            if has_row {
                let position = match symbols.coder.start_symbol(mass) {
                    Some(offset) => {
                        start
                            + masses[start + 1..end]
                                .partition_point(|&other| other - masses[start] <= offset)
                    }
                    None => position,
                };
                (symbols.coder).finish_symbol(
                    masses[position] - masses[start],
                    masses[position + 1] - masses[start],
                );
                break position;
            }
            (start, miss_count) = (end, miss_count + 1);
            range_mass = (range_mass << u32::from(miss_count >= 6)).max(miss_count);
        };
        let mass = masses[position + 1] - masses[position];
        let skipped_mass = masses[position] - masses[self.cursor];
        // The first event in a heavy suffix comes long before the end of its mass.
        let own_gap = u64::from(mass) * self.mean_gap / (u64::from(mass) + 2 * self.mean_gap);
        self.gap_count = (self.gap_count + 1).min(GAP_WINDOW);
        let gap = u64::from(skipped_mass) + own_gap;
        self.mean_gap = ((self.mean_gap * self.gap_count + gap) / (self.gap_count + 1)).max(1);
        let id = self.order[position].0.into();
        let occurrence = Occurrence {
            suffix_id: Some(id),
            mass,
            passed_mass: skipped_mass + mass,
            starts_group: false,
        };
        (self.cursor, self.row_count) = (position + 1, self.row_count + 1);
        Some((self.dictionary.get_string(id)?, occurrence))
    }

    /// Records a `suffix` that was not coded by its position.
    pub fn add_suffix(&mut self, suffix: &[u8]) -> Occurrence {
        let get_suffix = |id: u16| self.dictionary.get_string(id.into()).unwrap_or_default();
        let passed_count =
            self.order[self.cursor..].partition_point(|other| get_suffix(other.0) <= suffix);
        let start = self.cursor;
        (self.cursor, self.row_count) = (start + passed_count, self.row_count + 1);
        let suffix_id =
            (self.dictionary.find_id(suffix)).or_else(|| self.dictionary.insert_string(suffix));
        self.weights.resize(self.dictionary.len(), 0);
        self.positions.resize(self.dictionary.len(), UNORDERED);
        Occurrence {
            suffix_id,
            passed_mass: self
                .masses
                .get(self.cursor)
                .map_or(0, |mass| mass - self.masses[start]),
            ..Occurrence::default()
        }
    }

    #[inline]
    pub fn add_events(&mut self, occurrence: Occurrence, event_count: u64) {
        if let Some(weight) =
            (occurrence.suffix_id).and_then(|id| self.weights.get_mut(id as usize))
        {
            *weight = weight.saturating_add(event_count.min(MAX_EVENT_COUNT) as u32);
        }
    }
}

/// The events per mass in the current group.
#[derive(Default)]
pub struct Activity {
    /// Decaying sums, times [`EVENT_WINDOW`].
    events: u64,
    mass: u64,
    /// The level of the last row's own events.
    previous_level: u64,
}

impl Activity {
    /// Returns the quantized logarithm of the expected events of a row.
    #[inline]
    pub fn predict_level(&mut self, occurrence: Occurrence) -> u64 {
        if occurrence.starts_group {
            (self.events, self.mass) = (0, 0);
        }
        self.mass += u64::from(occurrence.passed_mass - occurrence.mass) * EVENT_WINDOW;
        match (occurrence.mass, self.events) {
            (0, _) => 64 + self.previous_level,
            (_, 0) => 63,
            (mass, events) => {
                let logarithm =
                    compute_logarithm(u64::from(mass) * events) - compute_logarithm(self.mass);
                (logarithm / ACTIVITY_LEVEL_STEP + 8).clamp(0, 40) as u64
            }
        }
    }

    #[inline]
    pub fn add_events(&mut self, occurrence: Occurrence, event_count: u64) {
        let event_count = event_count.min(MAX_EVENT_COUNT);
        self.previous_level = count_bits(event_count);
        if occurrence.mass > 0 {
            self.events = self.events - self.events / EVENT_WINDOW + event_count * EVENT_WINDOW;
            self.mass =
                self.mass - self.mass / EVENT_WINDOW + u64::from(occurrence.mass) * EVENT_WINDOW;
        }
    }
}
