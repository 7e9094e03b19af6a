//! A copy of how far the WAL and the history were synced, outside both.
//!
//! A log that loses its end also loses the watermark there, and looks as if a crash had torn it. Each sync job
//! therefore ends by syncing this copy, and nothing after it was ever acknowledged.

use kumo_log::codec;

use crate::blob::create_flag_file;
use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile};
use crate::fs::FileSystem;
use crate::wal::WalPosition;

const DIRECTORY: &str = "integrity";
pub(crate) const PATH: &str = "integrity/synced-end";
/// Exists once every slot has been synced. Data of release 0.1.0 has no such slots, and has not lost them.
const FLAG_PATH: &str = "has-synced-end";
/// Exists if the slots were once found without that flag, as the 0.2.0 preview leaves them.
const PREVIEW_FLAG_PATH: &str = "from-preview";
/// Exists if a chain was once found without the slots, as release 0.1.0 leaves it.
const FIRST_RELEASE_FLAG_PATH: &str = "from-first-release";
const SYNCED_END_FRAME: u8 = 6;
/// The payload is padded to this length, so that an update needs no disk space.
const PAYLOAD_LENGTH: usize = 30;
/// The offsets of two pairs of slots. Updates alternate between the pairs, so a torn one leaves two valid slots.
/// Each fills both slots of its pair, so damage to one does not bring back an older value.
const SLOT_OFFSETS: [[u64; 2]; 2] = [[0, 1024], [512, 1536]];

/// The WAL's durable position and the history's durable checkpoint count.
pub(crate) type SyncedEnd = (WalPosition, u64);

/// The release that wrote the data before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PreviousRelease {
    /// Release 0.1.0, or none in the process that creates the data.
    First,
    /// The 0.2.0 preview.
    Preview,
    /// A later one.
    Later,
}

/// The file that holds the [`SyncedEnd`].
#[derive(Debug)]
pub(crate) struct SyncedEndFile {
    file: Option<FrameFile>,
    /// The last value that was read or written.
    end: SyncedEnd,
    /// The index in [`SLOT_OFFSETS`] of the next write.
    pair_index: usize,
    valid_slot_count: usize,
    has_flag: bool,
    /// Whether the next write first creates [`FIRST_RELEASE_FLAG_PATH`].
    needs_first_release_flag: bool,
    pub previous_release: PreviousRelease,
}

impl SyncedEndFile {
    /// Reads the file, and syncs what a killed process left in it. A missing or invalid one has zero values.
    pub fn read(file_system: &dyn FileSystem) -> Result<Self, StoreError> {
        let open_file = |path| match FrameFile::open(file_system, path) {
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(Some),
        };
        let file = open_file(PATH)?;
        let read_slot = |offset| -> Option<SyncedEnd> {
            let (_, payload) = file.as_ref()?.read_frame(offset).ok()?;
            Some(codec::decode_prefix("synced end", &payload).ok()?.0)
        };
        let [first, second] = SLOT_OFFSETS.map(|offsets| {
            let ends = offsets.map(read_slot).into_iter().flatten();
            (ends.clone().count(), ends.max())
        });
        let valid_slot_count = first.0 + second.0;
        // A partial write to an unreadable sector fails, so such a file is created again.
        let file = file.filter(|_| valid_slot_count > 0);
        file.iter().try_for_each(|file| file.rewrite_and_sync(0))?;
        let has_flag = open_file(FLAG_PATH)?.is_some();
        let previous_release = match (has_flag, valid_slot_count) {
            (false, 0) => PreviousRelease::First,
            _ if open_file(FIRST_RELEASE_FLAG_PATH)?.is_some() => PreviousRelease::First,
            (true, _) if open_file(PREVIEW_FLAG_PATH)?.is_none() => PreviousRelease::Later,
            _ => PreviousRelease::Preview,
        };
        Ok(Self {
            file,
            end: first.1.max(second.1).unwrap_or_default(),
            pair_index: usize::from(second < first),
            valid_slot_count,
            has_flag,
            needs_first_release_flag: false,
            previous_release,
        })
    }

    /// Records that an earlier process stored a chain, so that later ones find the same `previous_release`.
    pub fn record_existing_chain(&mut self) {
        self.needs_first_release_flag =
            self.previous_release == PreviousRelease::First && !self.has_flag;
    }

    pub fn get_end(&self) -> SyncedEnd {
        self.end
    }

    /// Whether damage may have destroyed the newest value.
    pub fn is_lost(&self) -> bool {
        self.has_flag && self.valid_slot_count < 2
    }

    /// Durably records `end`. The error of a failed fsync is [`StoreError::Stopped`].
    pub fn write_end(
        &mut self,
        file_system: &dyn FileSystem,
        end: SyncedEnd,
    ) -> Result<(), StoreError> {
        if self.needs_first_release_flag {
            create_flag_file(file_system, FIRST_RELEASE_FLAG_PATH)?;
            self.needs_first_release_flag = false;
        }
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
        let slot_count = SLOT_OFFSETS.as_flattened().len();
        let is_lower = end.0 < self.end.0 || end.1 < self.end.1;
        let pair_count = match is_lower || self.valid_slot_count < slot_count {
            true => SLOT_OFFSETS.len(),
            false => usize::from(end != self.end),
        };
        for _ in 0..pair_count {
            for offset in SLOT_OFFSETS[self.pair_index] {
                let mut frames = FrameBuffer::new(offset);
                frames.push_frame(SYNCED_END_FRAME, &[&payload])?;
                file.overwrite_frames(&frames)?;
            }
            file.sync().map_err(StoreError::into_stopped)?;
            self.pair_index ^= 1;
        }
        (self.end, self.valid_slot_count) = (end, slot_count);
        if !self.has_flag {
            if self.previous_release == PreviousRelease::Preview {
                create_flag_file(file_system, PREVIEW_FLAG_PATH)?;
            }
            create_flag_file(file_system, FLAG_PATH)?;
            self.has_flag = true;
        }
        Ok(())
    }
}
