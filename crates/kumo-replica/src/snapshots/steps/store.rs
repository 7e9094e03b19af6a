//! The steps that a device stores: those that it has yet to install, and the installed ones that its site may need.
//!
//! A step has a file of plain frames. While it arrives modeled, it has a second one, from which a restart decodes it again.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
    time::Duration,
};

use kumo_chain::ChainState;
use kumo_log::{DecodeError, codec};
use kumo_store::{FileSystem, FrameList, Storage, StoreError};
use kumo_sync::steps::{
    BaseRows, Encoding, PartialStep, StepDecoder, StepFrame, StepHeader, StepId, StepRequest,
    read_plain_pieces,
};
use kumo_view::{ChangeSource, ConfirmedCapture, ConfirmedPoint, ViewError, ViewHandle};

use super::StepJobOutput;
use crate::{context::environment::Environment, snapshots::installation::VIEW_PATH};

const DIRECTORY: &str = "steps";
/// One job decodes this many frames, which takes about 30 ms on a server.
const JOB_FRAME_COUNT: usize = 32;
/// How long decoding pauses on a full disk. It then starts again at the first frame.
const FULL_DISK_DELAY: Duration = Duration::from_secs(16);
/// How often a view is checked that has yet to reach the start of a step.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The size of a step is extrapolated from this [progress](StepFrame::read_progress) on.
const MIN_PROGRESS: u8 = 16;
/// The most installed steps that are kept for the site, and their greatest total size.
const MAX_INSTALLED_COUNT: usize = 64;
const MAX_INSTALLED_BYTES: u64 = 128 << 20;

struct CapturedRows(ConfirmedCapture);

impl BaseRows for CapturedRows {
    type Error = ViewError;

    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewError> {
        self.0.get_sorted(keys, visit)
    }

    fn seek_prefixes(
        &self,
        prefixes: &[&[u8]],
        visit: &mut impl FnMut(usize, &[u8], &[u8]),
    ) -> Result<(), ViewError> {
        self.0.seek_prefixes(prefixes, visit)
    }
}

/// A step that has arrived in whole or in part.
pub(crate) struct PendingStep {
    /// Distinguishes it from earlier ones with the same id.
    serial: u64,
    pub header: StepHeader,
    pub point: ConfirmedPoint,
    /// The chain state at its end, once the one at its start is known.
    pub chain: Option<ChainState>,
    pub plain_frames: FrameList,
    modeled: Option<ModeledFrames>,
    /// Whether its last frame has arrived.
    pub is_received: bool,
    /// The [progress](StepFrame::read_progress) of the last piece that this process has received, or 0.
    progress: u8,
}

/// The frames of a step that is not wholly decoded. An empty one stands for a frame that has arrived plain.
struct ModeledFrames {
    frames: FrameList,
    /// The index of the next frame for the decoder.
    next_index: usize,
    /// `None` while a job has it.
    decoder: Option<Box<StepDecoder>>,
    /// The view's worker sets it.
    base: Option<Arc<OnceLock<ConfirmedCapture>>>,
    capture_at: Duration,
    /// Why an earlier attempt to decode them could not store the result.
    full_disk_cause: Option<String>,
}

impl ModeledFrames {
    fn new(frames: FrameList) -> Self {
        Self {
            frames,
            next_index: 0,
            decoder: Some(Box::default()),
            base: None,
            capture_at: Duration::ZERO,
            full_disk_cause: None,
        }
    }
}

impl PendingStep {
    pub fn id(&self) -> StepId {
        self.header.id
    }

    /// Whether it has all its plain frames.
    pub fn is_complete(&self) -> bool {
        self.is_received && self.modeled.is_none()
    }

    /// The frames as they arrive.
    fn get_received_frames(&self) -> (&FrameList, Encoding) {
        match &self.modeled {
            Some(modeled) => (&modeled.frames, Encoding::Modeled),
            None => (&self.plain_frames, Encoding::Plain),
        }
    }

    pub fn describe_part(&self) -> PartialStep {
        let (frames, encoding) = self.get_received_frames();
        PartialStep {
            id: self.id(),
            encoding,
            frame_count: frames.count_frames() as u32,
        }
    }

    /// The expected number of its frames and of their bytes. The header's estimates apply until the pieces tell better.
    pub fn estimate_size(&self) -> [u64; 2] {
        let (frames, _) = self.get_received_frames();
        let received = [frames.count_frames() as u64, frames.count_bytes()];
        let [frame_count, byte_count] = match self.progress {
            _ if self.is_received => return received,
            ..MIN_PROGRESS => [
                self.header.estimated_frame_count,
                self.header.estimated_bytes,
            ],
            progress => received.map(|count| count * 256 / u64::from(progress)),
        };
        [
            frame_count.max(received[0] + 1),
            byte_count.max(received[1]),
        ]
    }

    pub fn append_frame(&mut self, bytes: &[u8], reserved_bytes: u64) -> Result<(), StoreError> {
        self.get_received_frames()
            .0
            .append_frame(bytes, reserved_bytes)?;
        self.is_received = StepFrame::is_end(bytes);
        self.progress = StepFrame::read_progress(bytes).unwrap_or(0);
        Ok(())
    }

    /// Returns the changes of the complete step, which a confirmer of `chain` must have signed. They end by syncing its
    /// file: after a crash, the chain follows the view by it. They fail as if the disk were full once fewer bytes are free
    /// than that file has, up to `reserved_bytes`.
    pub fn create_change_source(&self, chain: ChainState, reserved_bytes: u64) -> ChangeSource {
        let (frames, header) = (self.plain_frames.clone(), self.header.clone());
        let required_bytes = reserved_bytes.min(frames.count_bytes());
        Box::new(move |sink| {
            read_plain_pieces(&frames, &header, &chain, |changes| {
                let (keys, values): (Vec<_>, Vec<_>) = changes
                    .iter()
                    .map(|change| (change.key, change.value))
                    .unzip();
                sink(&keys, &values)?;
                Ok::<_, ViewError>(frames.check_free_bytes(VIEW_PATH, required_bytes)?)
            })?;
            Ok(frames.sync()?)
        })
    }

    /// Starts a job for the frames that are not decoded. The chain must be at the step's start.
    pub fn decode_frames(&mut self, env: &mut Environment, view: &ViewHandle, reserved_bytes: u64) {
        let (id, serial, plain_frames) = (self.id(), self.serial, self.plain_frames.clone());
        let Some(modeled) = self
            .modeled
            .as_mut()
            .filter(|modeled| modeled.decoder.is_some())
        else {
            return;
        };
        let is_unusable =
            |capture: &ConfirmedCapture| !id.applies_to(capture.point.checkpoint_count);
        if modeled
            .base
            .take_if(|base| base.get().is_some_and(is_unusable))
            .is_some()
        {
            modeled.capture_at = env.now() + POLL_INTERVAL;
        }
        if modeled.base.is_none() && env.is_due(modeled.capture_at) {
            let base = modeled.base.insert(Arc::default()).clone();
            view.capture_confirmed(move |capture| drop(base.set(capture)));
        }
        let indexes = modeled.next_index
            ..(modeled.frames.count_frames()).min(modeled.next_index + JOB_FRAME_COUNT);
        let base = modeled.base.as_ref().and_then(|base| base.get().cloned());
        let Some(base) = base.filter(|base| !indexes.is_empty() && !is_unusable(base)) else {
            return;
        };
        let (frames, mut decoder) = (
            modeled.frames.clone(),
            modeled.decoder.take().expect("no job runs"),
        );
        modeled.next_index = indexes.end;
        env.start_urgent_job(move || {
            let base = CapturedRows(base);
            let result = indexes.into_iter().try_fold(false, |_, index| {
                let frame = frames.read_frame(index)?;
                if frame.is_empty() {
                    return (decoder.learn_frame(&plain_frames.read_frame(index)?, &base))
                        .map(|()| false);
                }
                let frame = decoder.decode_frame(&frame, &base)?;
                if index == plain_frames.count_frames() {
                    plain_frames.append_frame(&frame, reserved_bytes)?;
                }
                Ok::<_, ViewError>(StepFrame::is_end(&frame))
            });
            StepJobOutput::Decoded(
                serial,
                result.map(|is_complete| (!is_complete).then_some(decoder)),
            )
            .into()
        });
    }
}

pub(crate) struct StepStore {
    file_system: Arc<dyn FileSystem>,
    /// Oldest first. Only the last may be partly received.
    pending: VecDeque<PendingStep>,
    /// The plain frames of the steps that the chain has passed, oldest first.
    installed: VecDeque<(StepId, FrameList)>,
    next_serial: u64,
    has_unlisted_files: bool,
}

impl StepStore {
    /// Continues with the steps of an earlier process. Those that cannot be read are dropped.
    pub fn open(storage: &Storage) -> Self {
        let mut store = Self {
            file_system: storage.file_system().clone(),
            pending: VecDeque::new(),
            installed: VecDeque::new(),
            next_serial: 0,
            has_unlisted_files: true,
        };
        let entries = FrameList::list_files(&*store.file_system, DIRECTORY).unwrap_or_default();
        let mut ids = Vec::from_iter(BTreeSet::from_iter(
            entries.iter().filter_map(|entry| parse_name(&entry.name)),
        ));
        ids.sort_by_key(|id| id.end_count);
        for (id, chain) in ids
            .into_iter()
            .filter_map(|id| Some((id, storage.chain()?)))
        {
            if let Err(error) = store.open_step(id, chain) {
                tracing::warn!(?id, "dropping a stored step: {error}");
            }
        }
        store
    }

    fn open_step(&mut self, id: StepId, chain: &ChainState) -> Result<(), StoreError> {
        let open_frames =
            |encoding| match FrameList::open(&self.file_system, &format_path(id, encoding)) {
                Ok(frames) => {
                    let last_frame = frames.read_frame(frames.count_frames().saturating_sub(1));
                    Ok(last_frame
                        .ok()
                        .map(|bytes| (frames, StepFrame::is_end(&bytes))))
                }
                Err(error) if error.is_not_found() => Ok(None),
                Err(error) => Err(error),
            };
        let plain = open_frames(Encoding::Plain)?;
        if id.end_count <= chain.checkpoint_count() {
            let complete = plain.filter(|(_, is_complete)| *is_complete);
            self.installed
                .extend(complete.map(|(frames, _)| (id, frames)));
            return Ok(());
        }
        let (encoding, stored) = match open_frames(Encoding::Modeled)? {
            Some(modeled) if !matches!(plain, Some((_, true))) => {
                (Encoding::Modeled, Some(modeled))
            }
            _ => (Encoding::Plain, plain),
        };
        let Some((frames, is_received)) =
            stored.filter(|_| self.pending.back().is_none_or(|last| last.is_received))
        else {
            return Ok(());
        };
        let header = StepHeader::verify_frame(&frames.read_frame(0)?, chain)?;
        self.push_step(header, (frames, encoding), is_received)
    }

    /// Adds the step whose first frame is `bytes`, with the verified `header`. The steps before it must be received.
    pub fn create_step(
        &mut self,
        header: StepHeader,
        encoding: Encoding,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        self.has_unlisted_files = true;
        let frames = FrameList::create(&self.file_system, &format_path(header.id, encoding))?;
        frames.append_frame(bytes, 0)?;
        self.push_step(header, (frames, encoding), false)
    }

    fn push_step(
        &mut self,
        header: StepHeader,
        (frames, encoding): (FrameList, Encoding),
        is_received: bool,
    ) -> Result<(), StoreError> {
        let point: ConfirmedPoint = codec::decode("view metadata", &header.view_metadata)?;
        if point.checkpoint_count != header.id.end_count {
            return Err(DecodeError::Invalid("checkpoint_count of a step").into());
        }
        let is_new = frames.count_frames() == 1;
        let (plain_frames, modeled) = match encoding {
            Encoding::Plain => (frames, None),
            Encoding::Modeled => {
                let path = format_path(header.id, Encoding::Plain);
                let plain_frames = match is_new {
                    true => FrameList::create(&self.file_system, &path)?,
                    false => FrameList::open(&self.file_system, &path)
                        .or_else(|_| FrameList::create(&self.file_system, &path))?,
                };
                (plain_frames, Some(ModeledFrames::new(frames)))
            }
        };
        self.next_serial += 1;
        let serial = self.next_serial;
        self.pending.push_back(PendingStep {
            serial,
            header,
            point,
            chain: None,
            plain_frames,
            modeled,
            is_received,
            progress: 0,
        });
        Ok(())
    }

    /// Lets modeled frames follow the first `frame_count` plain ones of the partial step, if that is `id` and has that many.
    pub fn continue_modeled(&mut self, id: StepId, frame_count: u32) -> Result<(), StoreError> {
        let (file_system, expected) = (
            self.file_system.clone(),
            PartialStep {
                id,
                encoding: Encoding::Plain,
                frame_count,
            },
        );
        if let Some(step) = self
            .get_partial_mut()
            .filter(|step| step.describe_part() == expected)
        {
            let frames = FrameList::create(&file_system, &format_path(id, Encoding::Modeled))?;
            frames.append_frame(&step.plain_frames.read_frame(0)?, 0)?;
            (1..frame_count).try_for_each(|_| frames.append_frame(&[], 0))?;
            step.modeled = Some(ModeledFrames::new(frames));
        }
        Ok(())
    }

    pub fn pending(&self) -> &VecDeque<PendingStep> {
        &self.pending
    }

    pub fn get_first_mut(&mut self) -> Option<&mut PendingStep> {
        self.pending.front_mut()
    }

    /// The step of which only a part has arrived.
    pub fn get_partial_mut(&mut self) -> Option<&mut PendingStep> {
        self.pending.back_mut().filter(|step| !step.is_received)
    }

    /// What this node tells a supplier.
    pub fn build_request(&self) -> StepRequest {
        let last_received = self.pending.iter().rfind(|step| step.is_received);
        StepRequest {
            end_count: last_received.map_or(0, |step| step.id().end_count),
            partial: (self.pending.back().filter(|step| !step.is_received))
                .map(PendingStep::describe_part),
        }
    }

    /// Keeps the first `count` pending steps.
    pub fn truncate_pending(&mut self, env: &mut Environment, count: usize) {
        if count < self.pending.len() {
            self.has_unlisted_files = true;
            // A step may be the last user of a capture.
            env.drop_in_job(self.pending.split_off(count));
        }
    }

    /// Takes the steps that a chain of `checkpoint_count` has passed out of the pending ones.
    pub fn pass_steps(&mut self, checkpoint_count: u64) {
        while let Some(step) =
            (self.pending).pop_front_if(|step| step.id().end_count <= checkpoint_count)
        {
            self.has_unlisted_files = true;
            if step.is_complete() {
                self.installed.push_back((step.id(), step.plain_frames));
            }
        }
    }

    /// Computes the chain state of each step whose start `chain` or the previous step has reached.
    pub fn compute_chains(&mut self, chain: &ChainState) -> Result<(), DecodeError> {
        let mut earlier = chain;
        for step in &mut self.pending {
            if step.chain.is_none()
                && earlier.checkpoint_count() >= step.header.id.first_start_count
            {
                let next = step.header.compute_chain(earlier)?;
                if next.last_hash() != step.point.last_hash {
                    return Err(DecodeError::Invalid("checkpoint hash of a step"));
                }
                step.chain = Some(next);
            }
            match &step.chain {
                Some(chain) => earlier = chain,
                None => break,
            }
        }
        Ok(())
    }

    /// Describes why the first step cannot be decoded.
    pub fn describe_problem(&self) -> Option<String> {
        let cause = self
            .pending
            .front()?
            .modeled
            .as_ref()?
            .full_disk_cause
            .as_ref()?;
        Some(format!(
            "{cause}; the view does not advance until a step is decoded, which is retried"
        ))
    }

    /// Takes the result of a decoding job, unless its step was dropped.
    pub fn finish_decoding(
        &mut self,
        env: &mut Environment,
        serial: u64,
        result: Result<Option<Box<StepDecoder>>, ViewError>,
    ) -> Result<(), ViewError> {
        let Some(step) = self.pending.iter_mut().find(|step| step.serial == serial) else {
            return Ok(());
        };
        // The step is kept: checkpoints or a snapshot would need more space, and another download.
        if let (Err(error), Some(modeled)) = (&result, &mut step.modeled)
            && error.is_disk_full()
        {
            tracing::warn!("cannot decode a step, which will be retried: {error}");
            *modeled = ModeledFrames {
                capture_at: env.now() + FULL_DISK_DELAY,
                full_disk_cause: Some(error.describe_cause()),
                ..ModeledFrames::new(modeled.frames.clone())
            };
            env.wake_at(modeled.capture_at);
            return Ok(());
        }
        match (result?, &mut step.modeled) {
            (Some(decoder), Some(modeled)) => modeled.decoder = Some(decoder),
            (_, modeled) => {
                self.has_unlisted_files = true;
                env.drop_in_job(modeled.take());
            }
        }
        Ok(())
    }

    pub fn iter_installed(&self) -> impl DoubleEndedIterator<Item = &(StepId, FrameList)> {
        self.installed.iter()
    }

    /// Removes the installed steps up to `unneeded_count` or beyond the limits, and the files of dropped ones. The last one
    /// stays until `snapshot_count` has reached it, since it explains the gap in the history.
    pub fn remove_steps(
        &mut self,
        env: &mut Environment,
        unneeded_count: u64,
        snapshot_count: u64,
    ) {
        while let Some((id, _)) = self.installed.front() {
            let byte_count: u64 = self
                .installed
                .iter()
                .map(|(_, frames)| frames.count_bytes())
                .sum();
            let is_over_limit =
                self.installed.len() > MAX_INSTALLED_COUNT || byte_count > MAX_INSTALLED_BYTES;
            if !(id.end_count <= unneeded_count.min(snapshot_count)
                || is_over_limit && self.installed.len() > 1)
            {
                break;
            }
            self.has_unlisted_files = true;
            env.drop_in_job(self.installed.pop_front());
        }
        if !std::mem::take(&mut self.has_unlisted_files) {
            return;
        }
        let pending = (self.pending.iter())
            .flat_map(|step| [&step.plain_frames, step.get_received_frames().0]);
        let listed = BTreeSet::from_iter(
            pending
                .chain(self.installed.iter().map(|(_, frames)| frames))
                .map(FrameList::path),
        );
        let result = FrameList::list_files(&*self.file_system, DIRECTORY).and_then(|entries| {
            let paths = entries
                .iter()
                .map(|entry| format!("{DIRECTORY}/{}", entry.name));
            FrameList::remove_files(
                &*self.file_system,
                paths.filter(|path| !listed.contains(path.as_str())),
            )
        });
        match result {
            Ok(files) => env.close_removed_files(files),
            Err(error) => tracing::warn!("cannot remove a step: {error}"),
        }
    }
}

fn format_path(id: StepId, encoding: Encoding) -> String {
    let StepId {
        first_start_count,
        last_start_count,
        end_count,
    } = id;
    let extension = match encoding {
        Encoding::Plain => "plain",
        Encoding::Modeled => "modeled",
    };
    format!("{DIRECTORY}/{first_start_count}-{last_start_count}-{end_count}.{extension}")
}

fn parse_name(name: &str) -> Option<StepId> {
    let counts: Result<Vec<u64>, _> = name.split_once('.')?.0.split('-').map(str::parse).collect();
    let [first_start_count, last_start_count, end_count] = counts.ok()?.try_into().ok()?;
    Some(StepId {
        first_start_count,
        last_start_count,
        end_count,
    })
}
