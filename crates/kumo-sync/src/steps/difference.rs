//! Differences: the files in which a confirmer keeps the earlier and the later value of each changed row.

use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

use kumo_compress::Change;
use kumo_log::{DecodeError, codec};
use kumo_store::{FileSystem, FrameList, RemovedFiles, StoreError, view_store::compare_keys};
use serde::{Deserialize, Serialize};

use super::{
    ChangeList, StepId,
    change_list::{compress_bytes, decompress_bytes},
};

pub(super) const DIRECTORY: &str = "differences";
const FORMAT_VERSION: u8 = 2;
/// A block ends at this many bytes of keys and values. A merge has one block of each difference in memory.
const BLOCK_BYTES: usize = 128 << 10;
/// The most differences that are kept, which is a week of the fleet's usual writes, and their greatest total size.
const MAX_DIFFERENCE_COUNT: usize = 256;
const MAX_DIFFERENCE_BYTES: u64 = 1 << 30;
/// A modeled step takes about this share of the bytes of its difference.
const MODELED_SHARE: f64 = 0.2;
/// The model is assumed to code a value of this size no better than zstd does.
const LARGE_VALUE_BYTES: usize = 1024;
/// However often its rows change, a step takes at least this share of the bytes of its differences as steps.
const MIN_MERGED_SHARE: f64 = 0.05;

/// Describes one difference. Its file's name has all of this but the size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DifferenceInfo {
    /// The checkpoint count before the changes.
    pub start_count: u64,
    /// The checkpoint count after them.
    pub end_count: u64,
    /// The confirmed length after them.
    pub end_length: u64,
    /// The approximate size of the changes as a modeled step.
    pub step_bytes: u64,
    /// The size of the file.
    pub byte_count: u64,
}

impl DifferenceInfo {
    fn format_path(&self) -> String {
        let Self {
            start_count,
            end_count,
            end_length,
            step_bytes,
            ..
        } = self;
        format!("{DIRECTORY}/{start_count}-{end_count}-{end_length}-{step_bytes}")
    }

    fn parse_name(name: &str, byte_count: u64) -> Option<Self> {
        let numbers: Result<Vec<u64>, _> = name.split('-').map(str::parse).collect();
        let [start_count, end_count, end_length, step_bytes] = numbers.ok()?.try_into().ok()?;
        (start_count < end_count).then_some(Self {
            start_count,
            end_count,
            end_length,
            step_bytes,
            byte_count,
        })
    }
}

/// The first frame of a difference: the view metadata before and after it.
#[derive(Serialize, Deserialize)]
pub(super) struct DifferenceHeader {
    version: u8,
    pub start_metadata: Vec<u8>,
    pub end_metadata: Vec<u8>,
}

/// Writes one difference. It is derived data, so nothing is synced: an empty last frame shows that it is whole.
pub struct DifferenceWriter {
    info: DifferenceInfo,
    frames: FrameList,
    block: ChangeList,
    reserved_bytes: u64,
}

impl DifferenceWriter {
    /// Creates the file of `info`, whose sizes are ignored. It leaves up to `reserved_bytes` of the disk free.
    pub fn create(
        file_system: &Arc<dyn FileSystem>,
        info: DifferenceInfo,
        [start_metadata, end_metadata]: [Vec<u8>; 2],
        reserved_bytes: u64,
    ) -> Result<Self, StoreError> {
        let frames = FrameList::create(file_system, &format!("{DIRECTORY}/next"))?;
        let header = DifferenceHeader {
            version: FORMAT_VERSION,
            start_metadata,
            end_metadata,
        };
        frames.append_frame(&codec::encode(&header), reserved_bytes)?;
        Ok(Self {
            info: DifferenceInfo {
                step_bytes: 0,
                ..info
            },
            frames,
            block: ChangeList::default(),
            reserved_bytes,
        })
    }

    /// Appends a row whose key is greater than all previous ones. Unless `unique_length` is 0, no base row and no changed
    /// row before it starts with that many bytes of the key.
    pub fn push_row(
        &mut self,
        key: &[u8],
        unique_length: usize,
        [base, value]: [Option<&[u8]>; 2],
    ) -> Result<(), StoreError> {
        let change = Change {
            key,
            is_abbreviated: false,
            is_base_known: true,
            base,
            value,
        };
        self.block.push(change, unique_length);
        match self.block.count_bytes() >= BLOCK_BYTES {
            true => self.write_block(),
            false => Ok(()),
        }
    }

    fn write_block(&mut self) -> Result<(), StoreError> {
        let bytes = compress_bytes(&self.block.encode(true));
        let measure_large = |value: Option<&[u8]>| {
            (value
                .map(<[u8]>::len)
                .filter(|length| *length >= LARGE_VALUE_BYTES))
            .unwrap_or(0) as f64
        };
        let [new_bytes, old_bytes] = self.block.iter().fold([0.0; 2], |[new, old], change| {
            [
                new + measure_large(change.value),
                old + measure_large(change.base),
            ]
        });
        let total_bytes = self.block.count_bytes().max(1) as f64;
        let share =
            (new_bytes + (total_bytes - new_bytes - old_bytes) * MODELED_SHARE) / total_bytes;
        self.info.step_bytes += (bytes.len() as f64 * share) as u64;
        self.block.clear();
        self.frames.append_frame(&bytes, self.reserved_bytes)
    }

    /// Ends the file.
    pub fn finish(mut self) -> Result<DifferenceInfo, StoreError> {
        self.write_block()?;
        self.frames.append_frame(&[], self.reserved_bytes)?;
        self.info.byte_count = self.frames.count_bytes();
        self.frames.rename_file(&self.info.format_path())?;
        Ok(self.info)
    }
}

/// Reads the rows of one difference in order. Cursors are ordered by descending key, and then from newest to oldest.
pub(super) struct DifferenceCursor {
    pub info: DifferenceInfo,
    frames: FrameList,
    next_frame_index: usize,
    block: ChangeList,
    row_index: usize,
}

impl DifferenceCursor {
    /// Returns a cursor before the first row.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        info: DifferenceInfo,
    ) -> Result<(DifferenceHeader, Self), StoreError> {
        let frames = FrameList::open(file_system, &info.format_path())?;
        let header: DifferenceHeader = codec::decode("difference", &frames.read_frame(0)?)?;
        if header.version != FORMAT_VERSION
            || !frames.read_frame(frames.count_frames() - 1)?.is_empty()
        {
            return Err(DecodeError::Invalid("version or end of a difference").into());
        }
        let cursor = Self {
            info,
            frames,
            next_frame_index: 1,
            block: ChangeList::default(),
            row_index: 0,
        };
        Ok((header, cursor))
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        self.block.get_key(self.row_index)
    }

    #[inline]
    pub fn get_change(&self) -> Change<'_> {
        self.block.get(self.row_index)
    }

    #[inline]
    pub fn get_unique_length(&self) -> usize {
        self.block.get_unique_length(self.row_index)
    }

    /// The number of blocks that it has not begun.
    pub fn count_unread_blocks(&self) -> usize {
        self.frames.count_frames() - 1 - self.next_frame_index
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, StoreError> {
        self.row_index += 1;
        while self.row_index >= self.block.len() {
            let bytes = self.frames.read_frame(self.next_frame_index)?;
            if bytes.is_empty() {
                return Ok(false);
            }
            self.block.decode(&decompress_bytes(&bytes)?, true)?;
            (self.next_frame_index, self.row_index) = (self.next_frame_index + 1, 0);
        }
        Ok(true)
    }
}

impl Ord for DifferenceCursor {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_keys(other.get_key(), self.get_key())
            .then(other.info.start_count.cmp(&self.info.start_count))
    }
}

impl PartialOrd for DifferenceCursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for DifferenceCursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for DifferenceCursor {}

/// A step that the stored differences can give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepPlan {
    /// The step.
    pub id: StepId,
    /// The confirmed length that it leads to.
    pub end_length: u64,
    /// Its approximate size as a modeled step.
    pub estimated_bytes: u64,
}

/// The stored differences. There is a gap between two of them where the confirmer has restarted.
#[derive(Debug, Default)]
pub struct DifferenceIndex {
    /// By `start_count`.
    differences: BTreeMap<u64, DifferenceInfo>,
}

impl DifferenceIndex {
    /// Lists the files of an earlier process.
    pub fn open(file_system: &dyn FileSystem) -> Result<Self, StoreError> {
        let entries = FrameList::list_files(file_system, DIRECTORY)?;
        let infos = (entries.iter())
            .filter_map(|entry| DifferenceInfo::parse_name(&entry.name, entry.length));
        let mut index = Self::default();
        let by_end: BTreeMap<_, _> = infos.map(|info| (info.end_count, info)).collect();
        by_end
            .into_values()
            .for_each(|info| index.push_difference(info));
        index.remove_unlisted_files(file_system)?;
        Ok(index)
    }

    /// Removes the files of the differences that are not in the index. No difference may be being written.
    pub fn remove_unlisted_files(
        &self,
        file_system: &dyn FileSystem,
    ) -> Result<RemovedFiles, StoreError> {
        let is_listed = |name: &str| {
            DifferenceInfo::parse_name(name, 0).is_some_and(|info| {
                (self.differences.get(&info.start_count))
                    .is_some_and(|own| own.format_path() == info.format_path())
            })
        };
        let entries = FrameList::list_files(file_system, DIRECTORY)?.into_iter();
        let unlisted = entries.filter(|entry| !is_listed(&entry.name));
        FrameList::remove_files(
            file_system,
            unlisted.map(|entry| format!("{DIRECTORY}/{}", entry.name)),
        )
    }

    /// Adds the newest difference. It replaces those that end after its start.
    pub fn push_difference(&mut self, info: DifferenceInfo) {
        (self.differences).retain(|_, other| other.end_count <= info.start_count);
        self.differences.insert(info.start_count, info);
        while self.differences.len() > MAX_DIFFERENCE_COUNT
            || self
                .differences
                .values()
                .map(|info| info.byte_count)
                .sum::<u64>()
                > MAX_DIFFERENCE_BYTES
        {
            self.differences.pop_first();
        }
    }

    /// The checkpoint count before the oldest difference.
    pub fn get_start_count(&self) -> Option<u64> {
        self.differences.keys().next().copied()
    }

    /// The checkpoint count after the newest difference.
    pub fn get_end_count(&self) -> Option<u64> {
        Some(self.differences.last_key_value()?.1.end_count)
    }

    /// The consecutive differences from `start_count` up to `max_end_count`.
    fn iter_run(
        &self,
        start_count: u64,
        max_end_count: u64,
    ) -> impl Iterator<Item = &DifferenceInfo> + Clone {
        let infos = std::iter::successors(self.differences.get(&start_count), |info| {
            self.differences.get(&info.end_count)
        });
        infos.take_while(move |info| info.end_count <= max_end_count)
    }

    /// The differences that make up the step `id`, if there are such.
    pub fn find_differences(&self, id: StepId) -> Option<Vec<DifferenceInfo>> {
        let infos = Vec::from_iter(self.iter_run(id.first_start_count, id.end_count).copied());
        let is_boundary = |count| {
            count == id.first_start_count || infos.iter().any(|info| info.end_count == count)
        };
        (!infos.is_empty() && is_boundary(id.last_start_count) && is_boundary(id.end_count))
            .then_some(infos)
    }

    /// The longest step up to `max_end_count` for a node whose checkpoint count is any of `min_count` to `max_count`. A
    /// step rewrites at most the view, whose snapshot has `view_bytes`.
    pub fn plan_step(
        &self,
        [min_count, max_count]: [u64; 2],
        max_end_count: u64,
        view_bytes: u64,
    ) -> Option<StepPlan> {
        let (&first_start_count, _) = self.differences.range(..=min_count).next_back()?;
        let infos = self.iter_run(first_start_count, max_end_count);
        let last = infos
            .clone()
            .last()
            .filter(|last| last.end_count > max_count)?;
        let passed = infos
            .clone()
            .take_while(|info| info.start_count < max_count)
            .last();
        let sizes = infos.map(|info| info.step_bytes as f64);
        let (total_bytes, largest_bytes) = (sizes.clone().sum::<f64>(), sizes.fold(0.0, f64::max));
        let merged_bytes = (view_bytes as f64 + largest_bytes).max(total_bytes * MIN_MERGED_SHARE);
        Some(StepPlan {
            id: StepId {
                first_start_count,
                last_start_count: passed.map_or(first_start_count, |info| info.end_count),
                end_count: last.end_count,
            },
            end_length: last.end_length,
            estimated_bytes: total_bytes.min(merged_bytes) as u64,
        })
    }
}
