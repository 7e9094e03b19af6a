//! Bounds the memory of entries that are executed together.
//!
//! An entry of a few bytes can read and write large rows, so neither the number nor the size of entries bounds it.

/// How much one attempt to execute entries may do. An attempt with one entry always executes it.
#[derive(Clone, Copy)]
pub(crate) struct ExecutionLimit {
    pub entry_count: usize,
    /// The attempt executes nothing if its declared rows exceed this size, and ends once its writes do.
    pub byte_count: usize,
}

impl ExecutionLimit {
    pub fn new(byte_count: usize) -> Self {
        Self {
            entry_count: usize::MAX,
            byte_count,
        }
    }

    /// The most bytes of declared rows that an attempt with `entry_count` entries loads.
    pub fn get_load_bytes(self, entry_count: usize) -> usize {
        if entry_count > 1 {
            self.byte_count
        } else {
            usize::MAX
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
