//! A copy of how far the WAL and the history were synced, outside both.
//!
//! A log that loses its end also loses the watermark there, and looks as if a crash had torn it. Each sync job
//! therefore ends by syncing this copy, and nothing after it was ever acknowledged. The [mirror](crate::mirror)
//! shares the file, and with it that fsync.

use bytes::Bytes;
use kumo_log::codec;

use crate::blob::{TEMPORARY_SUFFIX, create_flag_file};
use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile};
use crate::fs::FileSystem;
use crate::mirror::{self, MIRROR_START, MirrorContent, MirrorOutcome, MirrorScan, MirrorUpdate};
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
const SLOT_COUNT: usize = SLOT_OFFSETS.as_flattened().len();

/// The WAL's durable position and the history's durable checkpoint count.
pub(crate) type SyncedEnd = (WalPosition, u64);

/// The payload of a slot: the synced end, and the offset after the mirror's frames, or 0 if the mirror lacks a write.
type Slot = (SyncedEnd, u64);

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

/// The file that holds the [`SyncedEnd`] and the mirror.
#[derive(Debug)]
pub(crate) struct SyncedEndFile {
    file: Option<FrameFile>,
    /// The last value that was read or written.
    slot: Slot,
    /// The offset of the mirror's next frame.
    mirror_end: u64,
    /// The file has at least this many allocated bytes after `mirror_end`, and so has each file that replaces it.
    reserved_bytes: u64,
    /// The index in [`SLOT_OFFSETS`] of the next write.
    pair_index: usize,
    valid_slot_count: usize,
    has_flag: bool,
    /// Whether the next write first creates [`FIRST_RELEASE_FLAG_PATH`].
    needs_first_release_flag: bool,
    /// The size of the file of the last attempted replacement.
    replacement_bytes: u64,
    /// The offset of the first invalid or missing frame that an earlier process had synced.
    pub mirror_damage_offset: Option<u64>,
    pub previous_release: PreviousRelease,
}

impl SyncedEndFile {
    /// Reads the file, and syncs what a killed process left in it. A missing or invalid one has zero values.
    pub fn read(file_system: &dyn FileSystem) -> Result<(Self, MirrorScan), StoreError> {
        let open_file = |path| match FrameFile::open(file_system, path) {
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(Some),
        };
        let file = open_file(PATH)?;
        let read_slot = |offset| read_slot(file.as_ref()?, offset);
        let [first, second] = SLOT_OFFSETS.map(|offsets| {
            let ends = offsets.map(read_slot).into_iter().flatten();
            (ends.clone().count(), ends.max())
        });
        let valid_slot_count = first.0 + second.0;
        let mut scan = MirrorScan::default();
        if let Some(file) = &file {
            file.rewrite_and_sync(0)?;
            sync_directory(file_system)?;
            scan = MirrorScan::read(file)?;
        }
        let has_flag = open_file(FLAG_PATH)?.is_some();
        let previous_release = match (has_flag, valid_slot_count) {
            (false, 0) => PreviousRelease::First,
            _ if open_file(FIRST_RELEASE_FLAG_PATH)?.is_some() => PreviousRelease::First,
            (true, _) if open_file(PREVIEW_FLAG_PATH)?.is_none() => PreviousRelease::Later,
            _ => PreviousRelease::Preview,
        };
        // Frames share an fsync with the newer slots, so a power loss can tear those that the older slots do not cover.
        let synced_mirror_end = [first.1, second.1]
            .into_iter()
            .flatten()
            .map(|slot| slot.1)
            .min();
        let synced_end = Self {
            replacement_bytes: 0,
            mirror_damage_offset: Some(scan.consecutive_end).filter(|end| {
                first.1.is_some() && second.1.is_some() && Some(*end) < synced_mirror_end
            }),
            file,
            slot: first.1.max(second.1).unwrap_or_default(),
            mirror_end: scan.end.max(MIRROR_START),
            reserved_bytes: 0,
            pair_index: usize::from(second < first),
            valid_slot_count,
            has_flag,
            needs_first_release_flag: false,
            previous_release,
        };
        Ok((synced_end, scan))
    }

    /// Records that an earlier process stored a chain, so that later ones find the same `previous_release`.
    pub fn record_existing_chain(&mut self) {
        self.needs_first_release_flag =
            self.previous_release == PreviousRelease::First && !self.has_flag;
    }

    pub fn get_end(&self) -> SyncedEnd {
        self.slot.0
    }

    /// Whether `scan` has every frame that the last sync left in a complete mirror.
    pub fn is_mirror_intact(&self, scan: &MirrorScan) -> bool {
        !self.is_lost() && !scan.is_damaged && (MIRROR_START..=scan.end).contains(&self.slot.1)
    }

    /// Reads the batch of a frame that [`Self::read`] has scanned.
    pub fn read_mirrored_batch(&self, frame_offset: u64) -> Result<Bytes, StoreError> {
        mirror::read_batch(
            self.file.as_ref().expect("the file was scanned"),
            frame_offset,
        )
    }

    /// Whether damage may have destroyed the newest value.
    pub fn is_lost(&self) -> bool {
        self.has_flag && self.valid_slot_count < 2
    }

    /// Allocates disk space for `byte_count` more bytes of frames.
    pub fn reserve_space(&mut self, byte_count: u64) -> Result<(), StoreError> {
        // Without a valid slot, the next sync replaces the file.
        if let Some(file) = self.file.as_ref().filter(|_| self.valid_slot_count > 0) {
            let length = file.get_length()?;
            (file.write_zeros(length..self.mirror_end + self.reserved_bytes + byte_count))
                .inspect_err(|_| drop(file.truncate(length)))?;
        }
        self.reserved_bytes += byte_count;
        Ok(())
    }

    /// Frees `byte_count` bytes of the reservation.
    pub fn release_space(&mut self, byte_count: u64) -> Result<(), StoreError> {
        self.reserved_bytes -= byte_count;
        let length = self.mirror_end + self.reserved_bytes;
        (self.file.iter()).try_for_each(|file| file.truncate(length.min(file.get_length()?)))
    }

    /// Durably applies `update` and records `end`. Only a failed fsync is an error: the WAL is already durable, so a
    /// shortage of space or descriptors must not stop the storage.
    pub fn write_update(
        &mut self,
        file_system: &dyn FileSystem,
        end: SyncedEnd,
        mut update: MirrorUpdate,
    ) -> Result<MirrorOutcome, StoreError> {
        let mut outcome = MirrorOutcome {
            end: None,
            is_replacement_refused: update.replacement.is_some(),
            replacement_bytes: 0,
        };
        self.reserved_bytes -= update.reserved_bytes;
        if self.needs_first_release_flag {
            if !is_accepted(create_flag_file(file_system, FIRST_RELEASE_FLAG_PATH))? {
                return Ok(outcome);
            }
            self.needs_first_release_flag = false;
        }
        let is_replaced = match update.replacement.take() {
            Some(content) => is_accepted(self.replace_file(file_system, end, *content))?,
            None => false,
        };
        outcome.is_replacement_refused &= !is_replaced;
        outcome.replacement_bytes = self.replacement_bytes;
        if is_replaced || is_accepted(self.update_file(file_system, end, &update))? {
            outcome.end = Some(self.slot.1).filter(|end| *end > 0);
            is_accepted(self.create_flags(file_system))?;
        }
        Ok(outcome)
    }

    fn create_flags(&mut self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        if !self.has_flag {
            if self.previous_release == PreviousRelease::Preview {
                create_flag_file(file_system, PREVIEW_FLAG_PATH)?;
            }
            create_flag_file(file_system, FLAG_PATH)?;
            self.has_flag = true;
        }
        Ok(())
    }

    /// Atomically replaces the file with one that has `end` and `content`.
    fn replace_file(
        &mut self,
        file_system: &dyn FileSystem,
        end: SyncedEnd,
        content: MirrorContent,
    ) -> Result<(), StoreError> {
        let temporary_path = format!("{PATH}{TEMPORARY_SUFFIX}");
        let remove_file = |_: &StoreError| drop(file_system.remove_file(&temporary_path));
        let mut result = create_file(file_system, &temporary_path);
        // The encoding continues after a failed write, since the status reports the size that the disk has refused.
        let write_frames = |frames: &FrameBuffer| {
            if let Ok(Err(error)) = result.as_ref().map(|file| file.overwrite_frames(frames)) {
                result = Err(error);
            }
        };
        let slot = (
            end,
            content
                .encode_frames(write_frames)
                .inspect_err(remove_file)?,
        );
        self.replacement_bytes = slot.1 + self.reserved_bytes;
        let file = result.inspect_err(remove_file)?;
        let file = (SLOT_OFFSETS.iter())
            .try_for_each(|offsets| write_slots(&file, offsets, slot))
            .and_then(|()| file.write_zeros(slot.1..slot.1 + self.reserved_bytes))
            .and_then(|()| file.sync().map_err(StoreError::into_stopped))
            .and_then(|()| file.rename_to(file_system, PATH))
            .inspect_err(remove_file)?;
        (self.file, self.slot, self.mirror_end) = (Some(file), slot, slot.1);
        self.valid_slot_count = SLOT_COUNT;
        sync_directory(file_system).map_err(StoreError::into_stopped)
    }

    /// Appends the writes of `update`, and overwrites the slots. One fsync covers both.
    fn update_file(
        &mut self,
        file_system: &dyn FileSystem,
        end: SyncedEnd,
        update: &MirrorUpdate,
    ) -> Result<(), StoreError> {
        // A partial write to an unreadable sector fails, so a file without a valid slot is created again.
        let file = match self.file.clone().filter(|_| self.valid_slot_count > 0) {
            Some(file) => file,
            None => {
                let file = create_file(file_system, PATH)?;
                self.mirror_end = MIRROR_START;
                sync_directory(file_system)?;
                self.file.insert(file).clone()
            }
        };
        let is_complete = is_accepted(self.append_writes(&file, update))? && update.is_complete;
        let slot = (end, if is_complete { self.mirror_end } else { 0 });
        let is_lower = slot < self.slot || end.1 < self.get_end().1;
        let pair_count = match is_lower || self.valid_slot_count < SLOT_COUNT {
            true => SLOT_OFFSETS.len(),
            false => usize::from(slot != self.slot),
        };
        for _ in 0..pair_count {
            write_slots(&file, &SLOT_OFFSETS[self.pair_index], slot)?;
            file.sync().map_err(StoreError::into_stopped)?;
            self.pair_index ^= 1;
        }
        (self.slot, self.valid_slot_count) = (slot, SLOT_COUNT);
        Ok(())
    }

    fn append_writes(&mut self, file: &FrameFile, update: &MirrorUpdate) -> Result<(), StoreError> {
        if update.writes.is_empty() {
            return Ok(());
        }
        let frames = mirror::encode_writes(self.mirror_end, &update.writes)?;
        file.overwrite_frames(&frames)?;
        self.mirror_end = frames.get_end();
        Ok(())
    }
}

fn read_slot(file: &FrameFile, offset: u64) -> Option<Slot> {
    let (_, payload) = file.read_frame(offset).ok()?;
    Some(codec::decode_prefix("synced end", &payload).ok()?.0)
}

/// The synced end of the WAL and of the mirror's frames, as the newest valid slot of `file` has them.
pub(crate) fn read_synced_ends(file: &FrameFile) -> Option<(WalPosition, u64)> {
    let slots = SLOT_OFFSETS.as_flattened().iter();
    let ((position, _), mirror_end) = slots.filter_map(|offset| read_slot(file, *offset)).max()?;
    Some((position, mirror_end))
}

/// Whether the file system accepted a write. A refusal is logged, and any other error is returned.
fn is_accepted(result: Result<(), StoreError>) -> Result<bool, StoreError> {
    match result {
        Err(error @ StoreError::Io { .. }) => {
            tracing::warn!("cannot update the mirror and the synced end of the WAL: {error}");
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

fn create_file(file_system: &dyn FileSystem, path: &str) -> Result<FrameFile, StoreError> {
    (file_system.create_directory(DIRECTORY)).context("create", DIRECTORY)?;
    FrameFile::create(file_system, path)
}

fn sync_directory(file_system: &dyn FileSystem) -> Result<(), StoreError> {
    (file_system.sync_directory(DIRECTORY)).context("sync", DIRECTORY)
}

fn write_slots(file: &FrameFile, offsets: &[u64], slot: Slot) -> Result<(), StoreError> {
    let mut payload = codec::encode(&slot);
    payload.resize(PAYLOAD_LENGTH.max(payload.len()), 0);
    offsets.iter().try_for_each(|offset| {
        let mut frames = FrameBuffer::new(*offset);
        frames.push_frame(SYNCED_END_FRAME, &[&payload])?;
        file.overwrite_frames(&frames)
    })
}
