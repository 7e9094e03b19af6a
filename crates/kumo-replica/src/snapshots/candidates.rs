//! The confirmed views from which this node could build a snapshot.
//!
//! A checkpoint is a **candidate** if its confirmed length reaches a new multiple of the interval. It is
//! **major** if it does so for an interval that grows with the view, so that building every major
//! candidate costs a constant per entry. Under sustained load, only those are built.
//! Checkpoints with large entries are also candidates [by their size](compute_byte_interval).

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use kumo_chain::Checkpoint;
use kumo_log::codec;
use kumo_sync::snapshot::SharedSnapshot;
use kumo_view::{CheckpointObserver, ConfirmedCapture, ConfirmedPoint, ViewHandle};
use rand::RngExt;

use super::{get_count, migration::Migration};

use crate::{context::environment::Environment, snapshots::catalog::Catalog};

/// The view interval is at least one entry per row of the view, and at least this many intervals.
const MIN_VIEW_INTERVAL_COUNT: u64 = 4;
/// The major interval, in view intervals. Builds then take about 0.05 µs per entry under sustained load.
const MAJOR_VIEW_INTERVAL_COUNT: u64 = 4;
/// While a snapshot is urgent, each multiple of this checkpoint count is major too.
const URGENT_MAJOR_CHECKPOINT_COUNT: u64 = 64;
/// The average excess bytes of large entries between two candidates. It is about the history of 65,536 small entries.
const INTERVAL_BYTES: u64 = 2 << 20;
/// Once that many bytes are deleted, at most this many checkpoints are urgent. Hubs measure deletions after batches that
/// may end at different checkpoints, so they need a range in which to agree.
const DELETION_CHECKPOINT_COUNT: u64 = 4 * URGENT_MAJOR_CHECKPOINT_COUNT;

pub(crate) struct Candidates {
    observed: Arc<Observed>,
    /// By ascending checkpoint count.
    list: Vec<Candidate>,
    /// The certified snapshot that this node stores next, if it is newer than the committed one.
    copy_target: Option<SharedSnapshot>,
    /// The checkpoint count of the last certified snapshot that this node's view differed from.
    diverged_count: Option<u64>,
    /// Whether that view has not been replaced yet.
    needs_repair: bool,
    /// Whether the view has differed from that snapshot before.
    is_divergence_repeated: bool,
}

pub(crate) struct Candidate {
    pub capture: ConfirmedCapture,
    pub is_major: bool,
    /// Whether it is a candidate only by its size. Nodes of release 0.4.0 cannot build those.
    pub is_size_based: bool,
    pub is_built: bool,
    pub captured_at: Duration,
    /// Between 1 and 2. It keeps the devices of one camp from building at the same moment.
    pub delay_factor: f64,
}

/// What the view's worker shares with the replica.
struct Observed {
    interval: AtomicU64,
    /// The confirmed length before the checkpoint that is captured next.
    previous_length: AtomicU64,
    /// The result of [`compute_byte_interval`] for that checkpoint.
    byte_interval: AtomicU64,
    /// The checkpoint count of the copy target, or else of the committed snapshot.
    target_count: AtomicU64,
    /// See [`Candidates::set_urgent_count`]. It is `u64::MAX` for `None`.
    urgent_count: AtomicU64,
    /// The bytes of large values that were deleted since they last reached the interval.
    deleted_bytes: AtomicU64,
    /// The checkpoint count at which those last reached the interval, until a snapshot has it. Otherwise `u64::MAX`.
    deletion_count: AtomicU64,
    captures: Mutex<Vec<ObservedCapture>>,
}

/// A capture, after the `previous_length` and the `byte_interval` of its checkpoint.
type ObservedCapture = (u64, u64, ConfirmedCapture);

/// The greatest interval in bytes for which the checkpoint `index` is a candidate.
///
/// A running total of bytes would differ on a hub that has restarted or fast-forwarded. This depends only on the
/// checkpoint: it is selected if its share of the interval exceeds the fractional part of `index + 1` times the golden
/// ratio. Those parts are evenly spread for every periodic pattern of sizes.
fn compute_byte_interval(index: u64, excess_bytes: u64) -> u64 {
    const GOLDEN_RATIO_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;
    let fraction = (index + 1).wrapping_mul(GOLDEN_RATIO_FRACTION);
    u64::try_from((u128::from(excess_bytes) << 64) / u128::from(fraction)).unwrap_or(u64::MAX)
}

struct Observer(Arc<Observed>);

impl CheckpointObserver for Observer {
    fn is_capture_due(
        &self,
        checkpoint: &Checkpoint,
        previous_length: u64,
        excess_bytes: u64,
    ) -> bool {
        let byte_interval = compute_byte_interval(checkpoint.index, excess_bytes);
        (self.0.byte_interval).store(byte_interval, Ordering::Relaxed);
        self.0
            .previous_length
            .store(previous_length, Ordering::Relaxed);
        let interval = self.0.interval.load(Ordering::Relaxed);
        checkpoint.confirmed_length / interval > previous_length / interval
            || byte_interval >= INTERVAL_BYTES
            || self.0.follows_deletion(checkpoint.index + 1)
            || checkpoint.index + 1 >= self.0.urgent_count.load(Ordering::Relaxed)
            || checkpoint.index + 1 == self.0.target_count.load(Ordering::Relaxed)
    }

    fn is_capture_due_after_deletion(&self, checkpoint_count: u64, deleted_bytes: u64) -> bool {
        let previous_bytes = (self.0.deleted_bytes).fetch_add(deleted_bytes, Ordering::Relaxed);
        let is_due = previous_bytes + deleted_bytes >= INTERVAL_BYTES;
        if is_due {
            self.0.deleted_bytes.store(0, Ordering::Relaxed);
            (self.0.deletion_count).store(checkpoint_count, Ordering::Relaxed);
        }
        is_due
    }

    fn handle_capture(&self, capture: ConfirmedCapture) {
        let previous_length = self.0.previous_length.load(Ordering::Relaxed);
        let mut captures = self.0.lock_captures();
        // During a long replay the replica is not woken. Only the newest matters, and the copy target or
        // else the most major.
        let interval = self.0.interval.load(Ordering::Relaxed);
        let target_count = self.0.target_count.load(Ordering::Relaxed);
        let get_level = |(previous_length, byte_interval, capture): &ObservedCapture| {
            let changed_bits =
                (previous_length / interval) ^ (capture.point.digest.length / interval);
            (
                capture.point.checkpoint_count == target_count,
                changed_bits.checked_ilog2(),
                *byte_interval,
            )
        };
        if captures.len() == 2 {
            let index = usize::from(get_level(&captures[1]) < get_level(&captures[0]));
            captures.remove(index);
        }
        let byte_interval = self.0.byte_interval.load(Ordering::Relaxed);
        captures.push((previous_length, byte_interval, capture));
    }
}

impl Observed {
    fn follows_deletion(&self, checkpoint_count: u64) -> bool {
        (checkpoint_count.checked_sub(self.deletion_count.load(Ordering::Relaxed)))
            .is_some_and(|distance| distance < DELETION_CHECKPOINT_COUNT)
    }

    fn lock_captures(&self) -> std::sync::MutexGuard<'_, Vec<ObservedCapture>> {
        self.captures
            .lock()
            .unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

impl Candidate {
    pub fn checkpoint_count(&self) -> u64 {
        self.capture.point.checkpoint_count
    }

    pub fn confirmed_length(&self) -> u64 {
        self.capture.point.digest.length
    }
}

impl Candidates {
    pub fn observe(view: &ViewHandle, interval: u64) -> Self {
        let observed = Arc::new(Observed {
            interval: interval.into(),
            previous_length: AtomicU64::new(0),
            byte_interval: AtomicU64::new(0),
            target_count: AtomicU64::new(0),
            urgent_count: AtomicU64::new(u64::MAX),
            deleted_bytes: AtomicU64::new(0),
            deletion_count: AtomicU64::new(u64::MAX),
            captures: Mutex::default(),
        });
        view.set_observer(Observer(observed.clone()));
        Self {
            observed,
            list: Vec::new(),
            copy_target: None,
            diverged_count: None,
            needs_repair: false,
            is_divergence_repeated: false,
        }
    }

    /// Makes `view` a candidate if it is at `checkpoint_count` after its earlier commands. A step ends at a candidate.
    pub fn capture_view(&self, view: &ViewHandle, checkpoint_count: u64) {
        let observed = self.observed.clone();
        view.capture_confirmed(move |capture| {
            if capture.point.checkpoint_count == checkpoint_count {
                *observed.lock_captures() = vec![(capture.point.digest.length, 0, capture)];
            }
        });
    }

    pub fn set_interval(&self, interval: u64) {
        self.observed
            .interval
            .store(interval.max(1), Ordering::Relaxed);
    }

    /// Makes every checkpoint count from `count` on a candidate, until a call with `None`. Only the lowest count applies.
    pub fn set_urgent_count(&self, count: Option<u64>) {
        let urgent_count = &self.observed.urgent_count;
        urgent_count.store(
            count.map_or(u64::MAX, |count| {
                count.min(urgent_count.load(Ordering::Relaxed))
            }),
            Ordering::Relaxed,
        );
    }

    /// Whether the view has captured a candidate that is not in `list` yet.
    pub fn has_uncollected(&self) -> bool {
        !self.observed.lock_captures().is_empty()
    }

    /// The number of entries whose history is about as large as a view of `row_count` rows.
    pub fn get_view_interval(&self, row_count: u64) -> u64 {
        let interval = self.observed.interval.load(Ordering::Relaxed);
        let interval_count = row_count.div_ceil(interval);
        interval
            * interval_count
                .max(MIN_VIEW_INTERVAL_COUNT)
                .next_power_of_two()
    }

    /// The number of entries between two major candidates of such a view.
    pub fn get_major_interval(&self, row_count: u64) -> u64 {
        self.get_view_interval(row_count) * MAJOR_VIEW_INTERVAL_COUNT
    }

    /// The candidate at `checkpoint_count`.
    pub fn find(&self, checkpoint_count: u64) -> Option<&Candidate> {
        self.list
            .iter()
            .find(|candidate| candidate.checkpoint_count() == checkpoint_count)
    }

    pub fn list(&self) -> &[Candidate] {
        &self.list
    }

    pub fn copy_target(&self) -> Option<&SharedSnapshot> {
        self.copy_target.as_ref()
    }

    /// The copy target, if this node has the view to build it from.
    pub fn get_buildable(&self) -> Option<&SharedSnapshot> {
        self.copy_target()
            .filter(|target| self.find(get_count(target)).is_some())
    }

    pub fn remove_candidate(&mut self, point: ConfirmedPoint) -> Option<Candidate> {
        (self
            .list
            .extract_if(.., |other| other.capture.point == point))
        .next()
    }

    /// Discards the captures of a view that is computed again.
    pub fn discard_captures(&mut self) {
        self.observed.lock_captures().clear();
        self.list.clear();
    }

    /// Records a build at `checkpoint_count`, which replaces those of earlier candidates.
    pub fn mark_built(&mut self, checkpoint_count: u64) {
        for candidate in &mut self.list {
            candidate.is_built |= candidate.checkpoint_count() <= checkpoint_count;
        }
    }

    pub fn needs_repair(&self) -> bool {
        self.needs_repair
    }

    /// Whether the repair must discard the outcomes. A confirmer that no peer supplies with outcomes replays
    /// its history. If the view then differs again, the outcomes stay, or the two steps would alternate forever.
    pub fn has_doubtful_outcomes(&self) -> bool {
        self.needs_repair && !self.is_divergence_repeated
    }

    /// The least checkpoint count of a snapshot that repairs the view, if that has diverged.
    pub fn get_repair_count(&self) -> Option<u64> {
        self.diverged_count.filter(|_| self.needs_repair)
    }

    /// Records that the snapshot at `checkpoint_count` has replaced the view.
    pub fn record_installation(&mut self, checkpoint_count: u64) {
        self.needs_repair &= self.diverged_count > Some(checkpoint_count);
    }

    pub fn describe_problem(&self, migration: &Migration) -> Option<String> {
        let count = self
            .diverged_count
            .filter(|count| !migration.explains_divergence(*count, !self.needs_repair))?;
        let action = if self.needs_repair {
            "is being replaced"
        } else {
            "was replaced"
        };
        Some(format!(
            "the view differed from the certified snapshot at checkpoint_count {count}, and {action}; unless earlier releases ran this database, check this node's memory and disk"
        ))
    }

    /// Moves the copy target to the newest snapshot, unless this node can only store the older one. A view
    /// that stays behind the newest snapshot would otherwise never reach one, and never prune.
    pub fn select_copy_target(&mut self, catalog: &Catalog) {
        let intact_count = catalog.get_intact_count();
        let last_count = self.list.last().map_or(0, Candidate::checkpoint_count);
        let is_reachable = |snapshot: &SharedSnapshot| {
            let count = get_count(snapshot);
            count > intact_count && (count > last_count || self.find(count).is_some())
        };
        let newest = catalog
            .newest()
            .filter(|newest| get_count(newest) > intact_count);
        let is_newest_ready = newest.is_some_and(|newest| {
            self.find(get_count(newest)).is_some() || catalog.has_chunks(newest)
        });
        let kept = self
            .copy_target
            .as_ref()
            .filter(|target| !is_newest_ready && is_reachable(target));
        self.copy_target = kept.or(newest).cloned();
        let target_count = self.copy_target.as_ref().map_or(intact_count, get_count);
        self.observed
            .target_count
            .store(target_count, Ordering::Relaxed);
    }

    /// Takes the candidates that will not be built.
    fn take_obsolete_candidates(&mut self, catalog: &Catalog) -> Vec<Candidate> {
        let newest_count = catalog.get_newest_count();
        let target_count = self.copy_target.as_ref().map(get_count);
        let list = &mut self.list;
        let last = list.last().map(Candidate::checkpoint_count);
        let last_major = list.iter().rfind(|candidate| candidate.is_major);
        let last_major = last_major.map(Candidate::checkpoint_count);
        let last_count_based = list.iter().rfind(|candidate| !candidate.is_size_based);
        let last_count_based = last_count_based.map(Candidate::checkpoint_count);
        let is_needed = |candidate: &Candidate| {
            let count = candidate.checkpoint_count();
            Some(count) == target_count
                || (count > newest_count
                    && [last, last_major, last_count_based].contains(&Some(count)))
        };
        list.extract_if(.., |candidate| !is_needed(candidate))
            .collect()
    }

    /// Takes the new captures, compares one with its certified snapshot, and releases those that will not
    /// be built.
    pub fn collect_candidates(&mut self, catalog: &Catalog, env: &mut Environment) {
        let major_interval = self.get_major_interval(catalog.row_count());
        let view_bytes = catalog.newest().map_or(0, |newest| newest.byte_count);
        let major_bytes = MAJOR_VIEW_INTERVAL_COUNT
            * (view_bytes.clamp(MIN_VIEW_INTERVAL_COUNT * INTERVAL_BYTES, 1 << 60))
                .next_power_of_two();
        let interval = self.observed.interval.load(Ordering::Relaxed);
        let captures = std::mem::take(&mut *self.observed.lock_captures());
        for (previous_length, byte_interval, capture) in captures {
            self.list
                .retain(|other| other.checkpoint_count() < capture.point.checkpoint_count);
            let count = capture.point.checkpoint_count;
            let is_urgent = count >= self.observed.urgent_count.load(Ordering::Relaxed);
            let follows_deletion = self.observed.follows_deletion(count);
            self.list.push(Candidate {
                is_major: ((is_urgent || follows_deletion)
                    && count.is_multiple_of(URGENT_MAJOR_CHECKPOINT_COUNT))
                    || capture.point.digest.length / major_interval
                        > previous_length / major_interval
                    || byte_interval >= major_bytes,
                is_size_based: (byte_interval >= INTERVAL_BYTES || follows_deletion)
                    && !is_urgent
                    && capture.point.digest.length / interval == previous_length / interval,
                capture,
                is_built: false,
                captured_at: env.now(),
                delay_factor: env.random().random_range(1.0..2.0),
            });
        }
        let clear_if_certified = |count| (count <= catalog.get_newest_count()).then_some(u64::MAX);
        let _ = (self.observed.deletion_count).fetch_update(
            Ordering::Relaxed,
            Ordering::Relaxed,
            clear_if_certified,
        );
        self.select_copy_target(catalog);
        // A view that is replayed from an earlier checkpoint passes the committed snapshot.
        if let Some(target) = self.copy_target.as_ref().or(catalog.get_intact())
            && let Some(candidate) = self.find(get_count(target))
            && codec::encode(&candidate.capture.point) != target.manifest.view_metadata
        {
            self.record_divergence(get_count(target));
        }
        let obsolete = self.take_obsolete_candidates(catalog);
        if !obsolete.is_empty() {
            // A capture may be the last user of tables that the view has replaced.
            env.drop_in_job(obsolete);
        }
    }

    /// Has the view replaced, because it differs from the certified snapshot at `checkpoint_count`.
    pub fn record_divergence(&mut self, checkpoint_count: u64) {
        tracing::error!(
            checkpoint_count,
            "the view differs from the certified snapshot"
        );
        self.is_divergence_repeated =
            !self.needs_repair && self.diverged_count == Some(checkpoint_count);
        self.diverged_count = Some(checkpoint_count);
        self.needs_repair = true;
        self.list.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn candidates_are_a_few_byte_intervals_apart_for_periodic_sizes() {
        for (period, excess_bytes) in [
            (1, 500),
            (1, 45_000),
            (2, 45_000),
            (10, 65_000),
            (64, 900_000),
        ] {
            let mut gap_bytes = 0;
            for index in (0..100_000).map(|step| step * period) {
                gap_bytes += excess_bytes;
                assert!(
                    gap_bytes <= 8 * INTERVAL_BYTES,
                    "period {period}, index {index}"
                );
                if compute_byte_interval(index, excess_bytes) >= INTERVAL_BYTES {
                    gap_bytes = 0;
                }
            }
        }
        assert!((0..1000).all(|index| compute_byte_interval(index, 0) == 0));
    }
}
