//! Divides a reconcile's delta among a row's counts, so that each has the variance that it found.

use super::replay::{Change, Count, CountTime, Timeline};

/// The variances of earlier counts are part of that of the first of these.
pub(super) const MAX_DIVIDED_COUNTS: usize = 64;

/// Returns the `timestamp_ms` of each count before the last, and the part of the delta that belongs to it, unless that is 0.
///
/// `balance` is the row's present one. It includes the posted `changes`, which are in descending order, and the
/// `variances` that counts have by their times.
pub(super) fn divide_delta(
    timeline: &mut Timeline<'_>,
    counts: &[Count],
    changes: &[Change],
    variances: &[(i64, i64)],
    balance: i64,
) -> Vec<(i64, i128)> {
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|count| count.origin.timestamp_ms);
    counts.drain(..counts.len().saturating_sub(MAX_DIVIDED_COUNTS));
    let (mut parts, mut previous_sum) = (Vec::new(), 0);
    let min_length = (changes
        .iter()
        .rposition(|change| change.origin.follows_every_count))
    .map_or(0, |index| index + 1);
    for (count, next) in counts.iter().zip(counts.iter().skip(1)) {
        let time_ms = count.origin.timestamp_ms;
        // A card finds a count by its timestamp, and orders its lines by theirs.
        if time_ms == next.origin.timestamp_ms || !timeline.is_later_count(count, next) {
            return Vec::new();
        }
        let later_variances = (variances.iter())
            .filter(|&&(variance_time_ms, _)| variance_time_ms > time_ms)
            .map(|&(_, variance)| i128::from(variance));
        let (changes, seen_changes) =
            changes.split_at(count_unseen_changes(count, changes).max(min_length));
        debug_assert_eq!(
            timeline.compute_balance(count, seen_changes),
            count.counted.into()
        );
        // The parts up to this count make the balance at its time equal to what it found.
        let sum = timeline.compute_balance(count, changes) + later_variances.sum::<i128>()
            - i128::from(balance);
        parts.extend((sum != previous_sum).then_some((time_ms, sum - previous_sum)));
        previous_sum = sum;
    }
    parts
}

/// Returns the index from which `count` includes all of `changes` whatever their times, because its writer had seen them.
fn count_unseen_changes(count: &Count, changes: &[Change]) -> usize {
    match count.time == CountTime::Dated || count.origin.is_ordered_by_date {
        true => changes.len(),
        false => changes.partition_point(|change| {
            change.origin.checkpoint_index >= count.origin.checkpoint_count
        }),
    }
}
