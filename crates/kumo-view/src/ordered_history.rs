//! The order as an application reads it to derive data from history.

use std::ops::Range;

use kumo_log::{EntryFields, EntryId, Payload, PublicKey, Request};

use crate::{Context, ExecutionTrace, Outcome, ViewError, ViewReader, Writer};

/// History is read in steps of this many entries.
const STEP_ENTRY_COUNT: u64 = 8192;

/// One entry of the order, with all that the view executed it with except [`Context::may_be_duplicate`].
#[derive(Clone, Copy, Debug)]
pub struct OrderedEntry<'a> {
    /// Its position.
    pub position: u64,
    /// The number of checkpoints that precede it in the order.
    pub checkpoint_index: u64,
    /// The version of the rules at its position.
    pub rules_version: u32,
    /// Its id.
    pub id: EntryId,
    /// The member that wrote it.
    pub writer: PublicKey,
    /// What the view did with it.
    pub outcome: Outcome,
    /// The writer's wall clock.
    pub timestamp_ms: i64,
    /// The number of checkpoints in its writer's view.
    pub checkpoint_count: u64,
    /// The application's bytes. They are empty for any other kind of entry.
    pub operation: &'a [u8],
    /// Whether its writer saw it applied.
    pub is_applied_by_writer: bool,
    /// What identifies its retries.
    pub request: Option<Request>,
}

impl<'a> OrderedEntry<'a> {
    /// Describes the entry `id` with `fields`, as if it were applied at position 0.
    pub fn new(id: EntryId, writer: PublicKey, fields: &EntryFields<'a>) -> Self {
        let (operation, is_applied_by_writer, request) = match fields.payload {
            Payload::Operation {
                bytes,
                writer_applied,
                request,
            } => (bytes, writer_applied, request),
            _ => Default::default(),
        };
        Self {
            position: 0,
            checkpoint_index: 0,
            rules_version: 0,
            id,
            writer,
            outcome: Outcome::Applied,
            timestamp_ms: fields.timestamp_ms,
            checkpoint_count: fields.checkpoint_count,
            operation,
            is_applied_by_writer,
            request,
        }
    }

    /// Returns a copy whose `operation` is empty.
    pub fn without_operation(&self) -> OrderedEntry<'static> {
        OrderedEntry {
            operation: &[],
            ..*self
        }
    }

    /// Returns the context of its execution. `writer` is from [`OrderedHistory::describe_writer`].
    pub fn build_context<'b>(&self, writer: &'b Writer) -> Context<'b> {
        let context = Context {
            timestamp_ms: self.timestamp_ms,
            checkpoint_count: self.checkpoint_count,
            ..Context::new(self.id, writer)
        };
        Context {
            checkpoint_count: crate::requests::get_seen_checkpoint_count(&context, self.request),
            ..context
        }
    }
}

/// Receives the entries of [`OrderedHistory::visit_entries`].
pub type EntryVisitor<'a> = dyn FnMut(&OrderedEntry<'_>) -> Result<(), ViewError> + 'a;

/// The entries of one view, by position.
pub trait OrderedHistory {
    /// The number of entries.
    fn length(&self) -> u64;

    /// The version of the rules after the last entry.
    fn rules_version(&self) -> u32;

    /// Calls `visit` with each entry at `positions`, which must be in the view.
    fn visit_entries(
        &self,
        positions: Range<u64>,
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), ViewError>;

    /// Describes the member `key` as the writer of an entry with `checkpoint_index`.
    fn describe_writer(&self, key: PublicKey, checkpoint_index: u64) -> Writer;

    /// Returns the timestamp of the entry `id`, if the order has it. It fails with [`ViewError::Pruned`] if the node
    /// does not store that entry.
    fn find_timestamp_ms(&self, id: EntryId) -> Result<Option<i64>, ViewError>;

    /// Returns the value of the row `key` after the last entry.
    fn read_row(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError>;

    /// Returns the positions of each [`ExecutionTrace`] that is within `positions`, in their order.
    fn list_traces(&self, _positions: Range<u64>) -> Vec<Range<u64>> {
        Vec::new()
    }

    /// Returns the trace that starts at position `start`, unless it was released.
    fn load_trace(&self, _start: u64) -> Option<ExecutionTrace> {
        None
    }
}

impl OrderedHistory for ViewReader {
    fn list_traces(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let end = positions.end.min(self.confirmed_length());
        self.lock_traces().list_positions(positions.start..end)
    }

    fn load_trace(&self, start: u64) -> Option<ExecutionTrace> {
        let trace = self.lock_traces().find_trace(start)?;
        trace.load_trace()
    }

    fn read_row(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        crate::Rows::get(self, key)
    }

    fn length(&self) -> u64 {
        self.length()
    }

    fn rules_version(&self) -> u32 {
        self.rules_version()
    }

    fn visit_entries(
        &self,
        mut positions: Range<u64>,
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), ViewError> {
        positions.end = positions.end.min(self.length());
        while positions.start < positions.end.min(self.confirmed_length()) {
            let (batch, items) = self.load_confirmed_outcomes(positions.clone())?;
            let (checkpoint_index, application) = (batch.last_checkpoint_index, self.application());
            for (item, outcome) in items {
                let writer = &batch.writers[item.slice as usize];
                visit(&OrderedEntry {
                    position: positions.start,
                    checkpoint_index,
                    rules_version: writer.rules_version,
                    outcome: outcome.decode(application),
                    ..OrderedEntry::new(batch.get_id(item), writer.key, &batch.get_content(item))
                })?;
                positions.start += 1;
            }
        }
        while !positions.is_empty() {
            let items = self.read_history(
                positions.start,
                STEP_ENTRY_COUNT.min(positions.end - positions.start) as usize,
            )?;
            positions.start += items.len() as u64;
            for item in &items {
                visit(&OrderedEntry {
                    position: item.position,
                    checkpoint_index: item.checkpoint_index,
                    rules_version: self
                        .chain()
                        .membership()
                        .get_rules_version_at(item.checkpoint_index),
                    outcome: item.outcome,
                    ..OrderedEntry::new(
                        item.id,
                        item.writer,
                        &kumo_log::Entry::parse_content(item.bytes())?,
                    )
                })?;
            }
        }
        Ok(())
    }

    fn describe_writer(&self, key: PublicKey, checkpoint_index: u64) -> Writer {
        Writer::from_chain(self.chain(), key, checkpoint_index)
    }

    fn find_timestamp_ms(&self, id: EntryId) -> Result<Option<i64>, ViewError> {
        let outcomes = self.read_outcomes(id.log, id.index..id.index.saturating_add(1))?;
        let Some(outcome) = outcomes.first() else {
            // Only a node with all history knows every retired log.
            if !self.chain().is_log_known(&id.log, 0) {
                self.read_history(0, 1)?;
            }
            return Ok(None);
        };
        let items = self.read_history(outcome.position, 1)?;
        Ok(items.first().map(|item| item.entry().timestamp_ms))
    }
}
