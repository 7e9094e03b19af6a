//! A copy of how far the WAL and the history were synced, outside both.
//!
//! A log that loses its end also loses the watermark there, and looks as if a crash had torn it.

use kumo_log::codec;

use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile};
use crate::fs::FileSystem;
use crate::sync_job::SyncTarget;
use crate::wal::WalPosition;

const DIRECTORY: &str = "integrity";
const PATH: &str = "integrity/synced-end";
const SYNCED_END_FRAME: u8 = 6;
/// The payload is padded to this length, so that an update needs no disk space.
const PAYLOAD_LENGTH: usize = 30;
/// The offsets of the two copies, which are in different sectors.
const SLOT_OFFSETS: [u64; 2] = [0, 512];

/// The WAL's durable position and the history's durable checkpoint count.
pub(crate) type SyncedEnd = (WalPosition, u64);

/// The file that holds the [`SyncedEnd`]. It is overwritten after each sync, and is not synced then, so
/// a power loss may leave it older, but never ahead. Those writes avoid the slot that was synced last, since
/// a torn one would invalidate it.
pub(crate) struct SyncedEndFile {
    file: Option<FrameFile>,
    /// The last value that was read or written.
    end: SyncedEnd,
    /// The index in [`SLOT_OFFSETS`] of the next write.
    slot_index: usize,
    has_unsynced_value: bool,
}

impl SyncedEndFile {
    /// Reads the file. A missing or invalid one has zero values.
    pub fn read(file_system: &dyn FileSystem) -> Self {
        let file = FrameFile::open(file_system, PATH).ok();
        let read_slot = |offset| -> Option<SyncedEnd> {
            let (_, payload) = file.as_ref()?.read_frame(offset).ok()?;
            Some(codec::decode_prefix("synced end", &payload).ok()?.0)
        };
        let [first, second] = SLOT_OFFSETS.map(read_slot);
        Self {
            file,
            end: first.max(second).unwrap_or_default(),
            slot_index: usize::from(second > first),
            has_unsynced_value: true,
        }
    }

    pub fn get_end(&self) -> SyncedEnd {
        self.end
    }

    /// The file as a target of a sync job, if it exists and has an unsynced value.
    pub fn take_sync_target(&mut self) -> Option<SyncTarget> {
        if !std::mem::take(&mut self.has_unsynced_value) {
            return None;
        }
        self.slot_index ^= 1;
        self.file.clone().map(SyncTarget::File)
    }

    /// Records `end`. It syncs the file if `must_sync` is set, or if the previous value was ahead.
    pub fn write_end(
        &mut self,
        file_system: &dyn FileSystem,
        end: SyncedEnd,
        must_sync: bool,
    ) -> Result<(), StoreError> {
        let file = match &self.file {
            Some(file) => file,
            None => {
                file_system
                    .create_directory(DIRECTORY)
                    .context("create", DIRECTORY)?;
                let file = FrameFile::create(file_system, PATH)?;
                file_system
                    .sync_directory(DIRECTORY)
                    .context("sync", DIRECTORY)?;
                self.file.insert(file)
            }
        };
        let mut payload = codec::encode(&end);
        payload.resize(PAYLOAD_LENGTH, 0);
        let is_lower = end.0 < self.end.0 || end.1 < self.end.1;
        for (index, offset) in SLOT_OFFSETS.into_iter().enumerate() {
            // A missing slot is written now, so that later updates need no disk space.
            if index == self.slot_index || is_lower || file.get_length()? <= offset {
                let mut frames = FrameBuffer::new(offset);
                frames.push_frame(SYNCED_END_FRAME, &[&payload])?;
                file.append(&frames)?;
            }
        }
        self.has_unsynced_value = true;
        if must_sync || is_lower {
            file.sync()?;
            self.take_sync_target();
        }
        self.end = end;
        Ok(())
    }
}
