//! Bounds the memory of entries that are executed together.
//!
//! An entry of a few bytes can read and write large rows, so neither the number nor the size of entries bounds it.

/// How much one attempt to execute entries may do. An attempt with one entry always executes it.
#[derive(Clone, Copy)]
pub(crate) struct ExecutionLimit {
    pub entry_count: usize,
    /// The attempt executes nothing if its declared rows exceed this size, and ends once its writes do. The rows
    /// that one entry reads beyond it stay uncached.
    pub byte_count: usize,
}

impl ExecutionLimit {
    pub fn new(byte_count: usize) -> Self {
        Self {
            entry_count: usize::MAX,
            byte_count,
        }
    }

    /// Sizes the next attempt, after one that applied `applied_count` of `attempted_count` entries.
    pub fn record_attempt(&mut self, attempted_count: usize, applied_count: usize) {
        self.entry_count = match applied_count {
            0 => attempted_count.div_ceil(4),
            _ => 2 * applied_count,
        };
    }
}

/// The entries that were executed rather than reused, and the size of the values that those with undo records used.
#[derive(Clone, Copy, Default)]
pub(crate) struct ExecutionWork {
    pub entry_count: u64,
    pub row_bytes: u64,
}
