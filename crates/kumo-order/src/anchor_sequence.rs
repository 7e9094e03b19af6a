//! The order in which the rule visits anchors, maintained incrementally and without recursion.

use std::collections::VecDeque;

use hashbrown::HashSet;

use crate::anchor::{AnchorSerial, AnchorTable};

#[derive(Clone, Copy)]
struct Step {
    serial: AnchorSerial,
    /// Whether the steps up to this one are exactly a visit of this anchor alone. A later traversal
    /// that reaches it before emitting anything keeps those steps.
    ends_own_visit: bool,
}

enum Task {
    Enter(AnchorSerial),
    Emit(Step),
}

/// How an update changed an [`AnchorSequence`].
pub(crate) struct SequenceChange {
    /// The number of confirmed anchors that were removed from the front.
    pub removed_count: usize,
    /// The number of anchors after those that kept their order.
    pub kept_count: usize,
}

/// The counted anchors of a table, in the order of their segments.
#[derive(Default)]
pub(crate) struct AnchorSequence {
    steps: VecDeque<Step>,
    /// The number of steps that were ever removed from the front.
    first_rank: u64,
    /// For each serial number, `first_rank` plus its index in `steps` when it was last emitted.
    ranks: VecDeque<u64>,
    first_serial: AnchorSerial,
}

impl AnchorSequence {
    pub fn iter_from(&self, index: usize) -> impl Iterator<Item = AnchorSerial> {
        self.steps.range(index..).map(|step| step.serial)
    }

    /// Follows `table`, which is a later state of the last one.
    ///
    /// The cost is proportional to the anchors that are new or follow the first changed one.
    pub fn update(&mut self, table: &AnchorTable) -> SequenceChange {
        let is_confirmed = |step: &&Step| table.get(step.serial).is_none();
        let removed_count = self.steps.iter().take_while(is_confirmed).count();
        self.steps.drain(..removed_count);
        self.first_rank += removed_count as u64;

        let new_count = self.register_new_anchors(table);
        let is_prefix_valid = self.steps.len() + new_count == table.counted_count();
        if is_prefix_valid && new_count == 0 {
            return SequenceChange {
                removed_count,
                kept_count: self.steps.len(),
            };
        }
        let mut tasks = Vec::new();
        push_visits(table, table.iter_last_serials(), &mut tasks);
        let prefix_length = self.descend_to_first_anchor(table, &mut tasks, is_prefix_valid);
        let old_suffix: Vec<_> = self.steps.drain(prefix_length..).collect();
        self.run_tasks(table, tasks);
        let pairs = old_suffix.iter().zip(self.iter_from(prefix_length));
        let equal_count = pairs.take_while(|(old, new)| old.serial == *new).count();
        SequenceChange {
            removed_count,
            kept_count: prefix_length + equal_count,
        }
    }

    /// Resizes `ranks` to the table's serial numbers. Returns the number of new counted anchors.
    fn register_new_anchors(&mut self, table: &AnchorTable) -> usize {
        let serials = table.serials();
        let first_new_serial = (self.first_serial + self.ranks.len() as u64).max(serials.start);
        let obsolete_count = (serials.start - self.first_serial) as usize;
        self.ranks.drain(..obsolete_count.min(self.ranks.len()));
        self.first_serial = serials.start;
        self.ranks
            .resize((serials.end - serials.start) as usize, u64::MAX);
        let new_anchors = (first_new_serial..serials.end).filter_map(|serial| table.get(serial));
        new_anchors.filter(|node| node.is_counted).count()
    }

    /// Follows the highest anchors down to one that has no unconfirmed past, or whose visit is a
    /// prefix of `steps`. Returns the number of steps to keep.
    fn descend_to_first_anchor(
        &self,
        table: &AnchorTable,
        tasks: &mut Vec<Task>,
        is_prefix_valid: bool,
    ) -> usize {
        while let Some(&Task::Enter(serial)) = tasks.last() {
            tasks.pop();
            if is_prefix_valid
                && let Some(index) = self.find_step(serial)
                && self.steps[index].ends_own_visit
            {
                return index + 1;
            }
            push_anchor(table, serial, true, tasks);
        }
        0
    }

    fn run_tasks(&mut self, table: &AnchorTable, mut tasks: Vec<Task>) {
        while let Some(task) = tasks.pop() {
            match task {
                Task::Enter(serial) if self.find_step(serial).is_some() => {}
                Task::Enter(serial) => push_anchor(table, serial, false, &mut tasks),
                Task::Emit(step) => {
                    let offset = (step.serial - self.first_serial) as usize;
                    self.ranks[offset] = self.first_rank + self.steps.len() as u64;
                    self.steps.push_back(step);
                }
            }
        }
    }

    fn find_step(&self, serial: AnchorSerial) -> Option<usize> {
        let rank = self.ranks[(serial - self.first_serial) as usize];
        let index = usize::try_from(rank.checked_sub(self.first_rank)?).ok()?;
        (self.steps.get(index)?.serial == serial).then_some(index)
    }
}

/// Schedules an anchor's emission after the visit of its past.
fn push_anchor(
    table: &AnchorTable,
    serial: AnchorSerial,
    ends_own_visit: bool,
    tasks: &mut Vec<Task>,
) {
    tasks.push(Task::Emit(Step {
        serial,
        ends_own_visit,
    }));
    let parents = table.get(serial).map_or(&[][..], |node| &node.parents);
    push_visits(table, parents.iter().copied(), tasks);
}

/// Schedules a visit of `roots` and their causal past, by descending priority.
///
/// The past of a dominant anchor needs no task of its own: that anchor has a higher priority, and
/// its visit emits them.
fn push_visits(
    table: &AnchorTable,
    roots: impl Iterator<Item = AnchorSerial>,
    tasks: &mut Vec<Task>,
) {
    let mut pending: smallvec::SmallVec<[AnchorSerial; 8]> = roots.collect();
    let mut candidates = smallvec::SmallVec::<[_; 4]>::new();
    let mut expanded = HashSet::new();
    while let Some(serial) = pending.pop() {
        let Some(node) = table.get(serial) else {
            continue;
        };
        candidates.push((node.priority(), serial));
        if !node.is_dominant && expanded.insert(serial) {
            pending.extend_from_slice(&node.parents);
        }
    }
    candidates.sort_unstable();
    tasks.extend(candidates.iter().map(|(_, serial)| Task::Enter(*serial)));
}
