//! Holds the ordinary operations of a large batch in one pass.
//!
//! The devices of a camp write in turns, so nearly every entry waits for one of another run. This pass keeps those waits
//! in dense tables, and changes the graph once per log. It leaves every other case to [`Graph::hold_ready_entries`].

use hashbrown::HashMap;
use kumo_chain::Roles;
use kumo_log::{Entry, LogId, Payload, Run};
use smallvec::SmallVec;

use super::{Graph, hold::TermCheck};
use crate::{LoadError, LogSlot, log_tail::LogTail};

/// The state of one log during the pass.
struct Cursor<'a> {
    tail: &'a LogTail,
    held_length: u64,
    /// Whether the pass examines its staged entries. Otherwise it is only the target of heads.
    is_examined: bool,
    /// The run of the last examined entry, and a checkpoint count that is valid in it, with the writer's roles there.
    run: Option<(Run, Option<(u64, Roles)>)>,
    /// Each cursor that waits for this log, with the length that it needs.
    waiters: Vec<(u64, usize)>,
    /// The logs with a newly held entry that references the last held one.
    referrers: Vec<LogSlot>,
}

struct Pass<'a> {
    graph: &'a Graph,
    cursors: Vec<Cursor<'a>>,
    cursor_indexes: HashMap<LogId, usize>,
    /// The cursors whose next entry may have its dependencies met.
    ready: Vec<usize>,
}

impl Graph {
    /// Holds the staged operations in memory that are valid, and depend only on held entries and on each other.
    pub(super) fn hold_operations(&mut self) -> Result<(), LoadError> {
        let mut pass = Pass {
            graph: self,
            cursors: Vec::new(),
            cursor_indexes: HashMap::new(),
            ready: Vec::new(),
        };
        (self.waits.iter_ready_slots()).for_each(|slot| pass.examine_log(slot));
        while let Some(cursor_index) = pass.ready.pop() {
            while pass.hold_next_entry(cursor_index)? {}
        }
        let results = pass.cursors.into_iter().map(|cursor| {
            let is_grown = cursor.held_length > cursor.tail.lengths.held;
            let head = kumo_log::Head {
                log: cursor.tail.id,
                length: cursor.held_length,
            };
            (is_grown.then_some(cursor.tail.slot), head, cursor.referrers)
        });
        let results = Vec::from_iter(results);
        for (grown_slot, head, referrers) in &results {
            if let Some(slot) = grown_slot {
                self.update_log(*slot, |tail| tail.raise_held_length(head.length));
            }
            for referrer in referrers {
                self.state.record_reference(*referrer, *head);
            }
        }
        for (grown_slot, head, _) in results {
            if let Some(slot) = grown_slot {
                // The heads that a grown log waited for have grown too, so this ends its wait.
                self.wake_head_waiters(head.log, head.length);
                self.schedule_log(slot);
            }
        }
        Ok(())
    }
}

impl<'a> Pass<'a> {
    /// The cursor of `log`, if the graph has it and it is open.
    #[inline]
    fn find_cursor(&mut self, log: LogId) -> Option<usize> {
        if let Some(&index) = self.cursor_indexes.get(&log) {
            return Some(index);
        }
        let tail = (self.graph.state.find_tail(&log)).filter(|tail| !tail.is_closed)?;
        self.cursor_indexes.insert(log, self.cursors.len());
        self.cursors.push(Cursor {
            tail,
            held_length: tail.lengths.held,
            is_examined: false,
            run: None,
            waiters: Vec::new(),
            referrers: Vec::new(),
        });
        Some(self.cursors.len() - 1)
    }

    fn examine_log(&mut self, slot: LogSlot) {
        if let Some(index) = self.find_cursor(self.graph.state.get_tail(slot).id)
            && !std::mem::replace(&mut self.cursors[index].is_examined, true)
        {
            self.ready.push(index);
        }
    }

    /// Returns whether it held the next entry of a cursor. If that waits for another cursor, it is woken later.
    fn hold_next_entry(&mut self, cursor_index: usize) -> Result<bool, LoadError> {
        let cursor = &mut self.cursors[cursor_index];
        let (tail, index) = (cursor.tail, cursor.held_length);
        let (run, mut valid_roles) = match cursor.run.take() {
            Some(loaded) if index < loaded.0.slice.end() => loaded,
            _ if index >= tail.lengths.stored || tail.get_run(index).1.batch.is_spilled() => {
                return Ok(false);
            }
            _ => (tail.load_run(index)?, None),
        };
        let entry = run.slice.entries.get((index - run.slice.start) as usize);
        let (chain, count) = (self.graph.chain(), entry.checkpoint_count);
        if valid_roles.is_none_or(|(valid_count, _)| valid_count != count) {
            let is_valid =
                count <= chain.checkpoint_count() && TermCheck::new(&run).is_valid(chain, count);
            let get_roles = || chain.membership().get_roles_at(&tail.header.writer, count);
            valid_roles = is_valid.then(|| (count, get_roles()));
        }
        let is_held = matches!(entry.payload, Payload::Operation { .. })
            && valid_roles.is_some_and(|(_, roles)| roles.permits(&entry.payload))
            && self.resolve_heads(cursor_index, &entry);
        self.cursors[cursor_index].run = Some((run, valid_roles));
        if is_held {
            self.advance_cursor(cursor_index);
        }
        Ok(is_held)
    }

    /// Records the references of `entry` if all of its heads are met, and returns whether they are.
    #[inline]
    fn resolve_heads(&mut self, cursor_index: usize, entry: &Entry<'_>) -> bool {
        let mut referenced_indexes = SmallVec::<[usize; 8]>::new();
        for head in entry.heads {
            let Some(target_index) = self.find_cursor(head.log) else {
                match self.graph.state.is_held(head) {
                    true => continue,
                    false => return false,
                }
            };
            let target = &mut self.cursors[target_index];
            if head.length > target.held_length {
                target.waiters.push((head.length, cursor_index));
                return false;
            }
            if head.length == target.held_length {
                referenced_indexes.push(target_index);
            }
        }
        let slot = self.cursors[cursor_index].tail.slot;
        for target_index in referenced_indexes {
            self.cursors[target_index].referrers.push(slot);
        }
        true
    }

    #[inline]
    fn advance_cursor(&mut self, cursor_index: usize) {
        let (graph, cursor) = (self.graph, &mut self.cursors[cursor_index]);
        cursor.held_length += 1;
        cursor.referrers.clear();
        let (tail, length) = (cursor.tail, cursor.held_length);
        let woken = (cursor.waiters).extract_if(.., |(needed_length, _)| *needed_length <= length);
        self.ready.extend(woken.map(|(_, index)| index));
        if length == tail.lengths.held + 1 {
            for (_, slot) in graph.waits.iter_by_head(tail.id, tail.lengths.stored) {
                self.examine_log(slot);
            }
        }
    }
}
