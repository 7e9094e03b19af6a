//! Reads many logs of a snapshot side by side, in bounded memory.

use kumo_log::{EntriesBuilder, Slice};

use crate::{LoadError, LogSlot, TailSnapshot, merge::EntrySource};

/// The entry bytes that all windows of one loader may copy out of spilled batches.
const WINDOW_BUDGET_BYTES: usize = 16 << 20;
const TYPICAL_ENTRY_BYTES: usize = 48;

/// Keeps a window of consecutive entries for each log.
///
/// A window of a block without pages is a copy. A reference would keep the whole decoded batch in memory,
/// and the next entries of 1,200 logs can be in as many batches.
pub(crate) struct WindowLoader {
    snapshot: TailSnapshot,
    windows: Vec<Option<Slice>>,
}

impl WindowLoader {
    pub fn new(snapshot: &TailSnapshot) -> Self {
        Self {
            snapshot: snapshot.clone(),
            windows: vec![None; snapshot.slot_count()],
        }
    }

    /// A slice that has the unconfirmed entry `index` of the log in `slot`.
    #[inline]
    pub fn load_window(&mut self, slot: LogSlot, index: u64) -> Result<&Slice, LoadError> {
        let window = &self.windows[slot.index()];
        if !matches!(window, Some(slice) if (slice.start..slice.end()).contains(&index)) {
            self.replace_window(slot, index)?;
        }
        let window = self.windows[slot.index()].as_ref();
        Ok(window.expect("the window was just loaded"))
    }

    fn replace_window(&mut self, slot: LogSlot, index: u64) -> Result<(), LoadError> {
        let log = self.snapshot.get_tail(slot);
        let byte_limit = WINDOW_BUDGET_BYTES / self.windows.len();
        let is_copied = log.get_run(index).1.batch.is_decoded_whole();
        let expected_count = (byte_limit / TYPICAL_ENTRY_BYTES) as u64;
        let part = log.load_run_part(index..index + 1 + expected_count)?;
        let mut slice = part.slice.intersect(index..u64::MAX);
        if is_copied {
            let entries = &slice.entries;
            let byte_count = entries.byte_count().min(byte_limit);
            let entry_count = entries.len() * byte_count / entries.byte_count();
            let mut builder = EntriesBuilder::with_capacity(entry_count, byte_count);
            for bytes in entries.iter_bytes() {
                if builder.entry_count() > 0 && builder.byte_count() + bytes.len() > byte_count {
                    break;
                }
                builder.push_with(|output| output.extend_from_slice(bytes));
            }
            slice.entries = builder.finish();
        }
        self.windows[slot.index()] = Some(slice);
        Ok(())
    }
}

impl EntrySource for WindowLoader {
    type Error = LoadError;

    #[inline]
    fn load_bytes(&mut self, key: u32, index: u64) -> Result<&[u8], LoadError> {
        let window = self.load_window(LogSlot(key), index)?;
        Ok(window.entries.get_bytes((index - window.start) as usize))
    }
}
