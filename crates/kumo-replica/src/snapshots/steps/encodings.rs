//! The steps that a confirmer has encoded, which its subscribers share.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::codec;
use kumo_store::{FrameList, StoreError};
use kumo_sync::steps::{Encoding, StepEncoder, StepId, StepPlan};
use kumo_view::ConfirmedPoint;

use super::{StepJobOutput, recorder::Recorder};
use crate::context::{Context, environment::Environment};

/// The most steps that are encoded at once. Each modeled one has a model of about 5 MB.
const MAX_RUNNING_COUNT: usize = 3;
/// One job encodes this many pieces, which takes about 30 ms.
const JOB_PIECE_COUNT: usize = 32;
/// A step that no link carries is kept for this long, and within these limits.
const RETENTION_TIME: Duration = Duration::from_secs(1800);
const MAX_RETAINED_COUNT: usize = 32;
const MAX_RETAINED_BYTES: u64 = 256 << 20;
/// An encoded step is reused unless the longest possible one is over this many times as long.
const MAX_LENGTH_RATIO: u64 = 2;

type Key = (StepId, Encoding);

struct EncodedStep {
    plan: StepPlan,
    frames: FrameList,
    is_running: bool,
    used_at: Duration,
}

#[derive(Default)]
pub(crate) struct Encodings {
    steps: BTreeMap<Key, EncodedStep>,
}

impl Encodings {
    /// The frames of a step so far. The step counts as used.
    pub fn use_frames(&mut self, now: Duration, key: Key) -> Option<FrameList> {
        let step = self.steps.get_mut(&key)?;
        step.used_at = now;
        Some(step.frames.clone())
    }

    /// The bytes of a step, once it is completely encoded.
    pub fn find_size(&self, key: Key) -> Option<u64> {
        let step = self.steps.get(&key).filter(|step| !step.is_running)?;
        Some(step.frames.count_bytes())
    }

    /// Whether no step is being encoded.
    pub fn is_idle(&self) -> bool {
        !self.steps.values().any(|step| step.is_running)
    }

    /// A step that replaces `plan` for a subscriber at `start_length`. It is encoded already, or else ends like one that
    /// is, so that the subscribers of both can share their next step.
    pub fn find_shared_step(
        &self,
        plan: StepPlan,
        encoding: Encoding,
        start_length: u64,
    ) -> Option<StepId> {
        let has_usable_end = |((id, other), step): &(&Key, &EncodedStep)| {
            *other == encoding
                && (plan.id.last_start_count + 1..=plan.id.end_count).contains(&id.end_count)
                && step.plan.end_length.saturating_sub(start_length) * MAX_LENGTH_RATIO
                    >= plan.end_length - start_length
        };
        let ids = (self.steps.iter().filter(has_usable_end)).map(|((id, _), _)| StepId {
            end_count: id.end_count,
            ..plan.id
        });
        ids.max_by_key(|id| (self.steps.contains_key(&(*id, encoding)), id.end_count))
    }

    /// Starts to encode the step `id`, unless it is encoded already. Returns `None` if that is impossible, and otherwise
    /// whether it has begun.
    pub fn start_step(
        &mut self,
        context: &mut Context,
        recorder: &Recorder,
        key @ (id, encoding): Key,
        reserved_bytes: u64,
        view_bytes: u64,
    ) -> Option<bool> {
        if self.steps.contains_key(&key) {
            return Some(true);
        }
        let differences = recorder.index().find_differences(id)?;
        let plan =
            (recorder.index()).plan_step([id.first_start_count; 2], id.end_count, view_bytes)?;
        if self.steps.values().filter(|step| step.is_running).count() >= MAX_RUNNING_COUNT {
            return Some(false);
        }
        let file_system = context.storage.file_system().clone();
        let frames = StepEncoder::create_output(&file_system)
            .inspect_err(|error| tracing::warn!("cannot create the file of a step: {error}"))
            .ok()?;
        let (history, keypair) = (
            context.storage.history().clone(),
            context.env.keypair().clone(),
        );
        let output = (frames.clone(), reserved_bytes);
        context.env.start_bulk_job(move || {
            let result = history.read_chain_state(id.end_count).and_then(|chain| {
                let is_chain_end = |metadata: &[u8]| {
                    codec::decode::<ConfirmedPoint>("view metadata", metadata)
                        .is_ok_and(|point| point.last_hash == chain.last_hash())
                };
                let step = (id, encoding, plan.estimated_bytes);
                StepEncoder::start(
                    &file_system,
                    step,
                    &differences,
                    (&chain, is_chain_end),
                    keypair,
                    output,
                )
            });
            StepJobOutput::Encoded(key, result.map(|encoder| Some(Box::new(encoder)))).into()
        });
        let (plan, used_at) = (StepPlan { id, ..plan }, context.env.now());
        self.steps.insert(
            key,
            EncodedStep {
                plan,
                frames,
                is_running: true,
                used_at,
            },
        );
        Some(true)
    }

    /// Continues or ends the encoding of a step. After a failure, the step is gone.
    pub fn finish_job(
        &mut self,
        env: &mut Environment,
        key: Key,
        result: Result<Option<Box<StepEncoder>>, StoreError>,
    ) -> Result<(), StoreError> {
        let step = self.steps.get_mut(&key).expect("a running step is kept");
        match result {
            Ok(Some(mut encoder)) => env.start_bulk_job(move || {
                let result = encoder.encode_pieces(JOB_PIECE_COUNT);
                StepJobOutput::Encoded(
                    key,
                    result.map(|is_complete| (!is_complete).then_some(encoder)),
                )
                .into()
            }),
            Ok(None) => {
                step.is_running = false;
                let (plan, byte_count) = (step.plan, step.frames.count_bytes());
                tracing::info!(?plan, encoding = ?key.1, byte_count, "encoded a step");
            }
            Err(error) => {
                self.steps.remove(&key);
                return Err(error);
            }
        }
        Ok(())
    }

    /// Releases the steps that were not used in this round, beyond the limits, or all of those unless `may_retain`.
    pub fn release_steps(&mut self, env: &mut Environment, may_retain: bool) {
        loop {
            let idle = (self.steps.iter())
                .filter(|(_, step)| !step.is_running && step.used_at < env.now());
            let byte_count: u64 = idle
                .clone()
                .map(|(_, step)| step.frames.count_bytes())
                .sum();
            let is_over_limit = !may_retain
                || idle.clone().count() > MAX_RETAINED_COUNT
                || byte_count > MAX_RETAINED_BYTES;
            match idle.min_by_key(|(_, step)| step.used_at) {
                Some((&key, step))
                    if is_over_limit || env.is_due(step.used_at + RETENTION_TIME) =>
                {
                    env.drop_in_job(self.steps.remove(&key).map(|step| step.frames))
                }
                _ => return,
            }
        }
    }
}
