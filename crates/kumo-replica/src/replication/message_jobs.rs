//! Decoding, verifying and completing large messages off the replica's thread.
//!
//! A job only computes what handling its message would compute otherwise. Every decision is made when
//! its result is handled, so the replica may change in between.

use bytes::Bytes;
use kumo_log::batch::{Batch, RunInfo, read_directory};
use kumo_sync::{
    replication::{
        BatchError, CheckpointItem, EncodedBatch, MergedCheckpoints,
        coded_fanout::{FanoutDecoder, FanoutResult},
        coded_intake::StreamDecoder,
    },
    topology::LinkId,
};

use super::merged_streams::MergedResult;
use crate::{
    Job, JobResult,
    context::{
        environment::Environment,
        jobs::{ComponentOutput, JobOutput},
        storage::ChainStorage,
    },
    replication::{
        checkpoint_intake::{CheckpointIntake, complete_pack},
        entry_receiver::{EntryReceiver, ReceivedBatch, verify_batch},
    },
};

/// Checking the signature of a run takes about as long as decoding and hashing this many entries.
const ENTRIES_PER_SIGNATURE: u64 = 200;

/// The job of a large message, by what waits for it.
#[derive(Debug)]
pub enum MessageJob {
    /// Confirmation or other nodes wait for it.
    Urgent(Job),
    /// Its entries then wait for credit, so it must not delay the confirmation that returns credit.
    ForAdmission(Job),
    /// Only this node's view waits for it.
    ForView(Job),
}

impl MessageJob {
    /// Does the work.
    pub fn run(self) -> JobResult {
        let (Self::Urgent(job) | Self::ForAdmission(job) | Self::ForView(job)) = self;
        job.run()
    }
}

/// What a job of replication computed.
pub(crate) enum ReplicationJobOutput {
    EncodedUpload(EncodedBatch),
    EncodedFanout(FanoutResult),
    EncodedMerged(MergedResult),
    DecodedMerged {
        link: LinkId,
        decoder: FanoutDecoder,
        items: Vec<CheckpointItem>,
    },
    InvalidMessage {
        link: LinkId,
        error: BatchError,
    },
    VerifiedBatch {
        link: LinkId,
        batch: ReceivedBatch,
    },
    CompletedPacks {
        link: LinkId,
        items: Vec<CheckpointItem>,
    },
    /// The result of the job of a message that has waited for a fast-forward.
    EarlyMessage(LinkId, JobResult),
    DecodedBatch {
        link: LinkId,
        index: u64,
        decoder: Box<StreamDecoder>,
        batches: Vec<Batch>,
    },
    DecodedCheckpoint {
        link: LinkId,
        decoder: FanoutDecoder,
        item: Box<CheckpointItem>,
    },
}

impl From<ReplicationJobOutput> for JobOutput {
    fn from(output: ReplicationJobOutput) -> Self {
        Self::Replication(ComponentOutput::new(output))
    }
}

pub(crate) fn prepare_batch(
    storage: &ChainStorage,
    env: &Environment,
    link: LinkId,
    bytes: Bytes,
    is_next: bool,
) -> Option<Job> {
    let (graph, database) = (storage.graph(), env.database());
    let directory = read_directory(&bytes).ok()?;
    let estimate_cost = |run: &RunInfo| run.end - run.start + ENTRIES_PER_SIGNATURE;
    // An earlier message that is still queued may close a gap.
    let is_useless = |run: &RunInfo| {
        let stored_length = graph.get_stored_length(&run.log);
        run.end <= stored_length || (is_next && run.start > stored_length)
    };
    if directory.iter().map(estimate_cost).sum::<u64>() < env.min_job_entries()
        || directory.iter().all(is_useless)
    {
        return None;
    }
    Some(create_job(link, move || {
        let verified = Some(verify_batch(bytes.clone(), &database)?);
        let batch = ReceivedBatch { bytes, verified };
        Ok(ReplicationJobOutput::VerifiedBatch { link, batch })
    }))
}

pub(crate) fn prepare_coded_batch(
    entry_receiver: &EntryReceiver,
    env: &Environment,
    link: LinkId,
    index: u64,
    bytes: Bytes,
) -> Option<Job> {
    let (streams, database) = (entry_receiver.coded_streams(), env.database());
    let decoder = match index {
        0 if streams.has_capacity(env.now(), link) => None,
        _ => Some(streams.take_decoder(link, index)?),
    };
    Some(create_job(link, move || {
        let mut decoder = Box::new(decoder.unwrap_or_else(|| StreamDecoder::new(database)));
        let batches = decoder.decode_batch(&bytes)?;
        Ok(ReplicationJobOutput::DecodedBatch {
            link,
            index,
            decoder,
            batches,
        })
    }))
}

pub(crate) fn prepare_coded_checkpoint(
    checkpoint_intake: &CheckpointIntake,
    env: &Environment,
    link: LinkId,
    index: u64,
    mut item: Box<CheckpointItem>,
) -> Option<Job> {
    let mut decoder = checkpoint_intake.coded_stream().take_decoder(link, index)?;
    let database = env.database();
    Some(create_job(link, move || {
        decoder.restore_pack(database, &mut item)?;
        Ok(ReplicationJobOutput::DecodedCheckpoint {
            link,
            decoder,
            item,
        })
    }))
}

pub(crate) fn prepare_merged_checkpoints(
    storage: &ChainStorage,
    checkpoint_intake: &CheckpointIntake,
    link: LinkId,
    message: MergedCheckpoints,
) -> Option<Job> {
    let mut decoder = (checkpoint_intake.merged_stream).take_decoder(link, message.stream_index)?;
    let tail = storage.graph().snapshot();
    Some(create_job(link, move || {
        let items = decoder.decode_merged(&tail, &message)?;
        Ok(ReplicationJobOutput::DecodedMerged {
            link,
            decoder,
            items,
        })
    }))
}

/// Returns a job that completes the partial packs of `items`, if they are large. A pack that cannot be completed stays
/// partial, and fails when handled.
pub(crate) fn prepare_checkpoints(
    storage: &ChainStorage,
    checkpoint_intake: &CheckpointIntake,
    env: &Environment,
    link: LinkId,
    mut items: Vec<CheckpointItem>,
) -> Option<Job> {
    let graph = storage.graph();
    let end = items
        .iter()
        .rfind(|item| item.is_partial)?
        .checkpoint
        .confirmed_length;
    if end.saturating_sub(graph.chain().confirmed_length()) < env.min_job_entries() {
        return None;
    }
    let tail = graph.snapshot();
    let uncertified = checkpoint_intake.list_uncertified(link);
    Some(Job::new(move || {
        let mut byte_count = 0;
        for index in 0..items.len() {
            let (earlier, [item, ..]) = items.split_at_mut(index) else {
                break;
            };
            if !item.is_partial || item.checkpoint.index < tail.chain().checkpoint_count() {
                continue;
            }
            let earlier = earlier.iter().map(|item| &item.checkpoint);
            let earlier = uncertified.iter().map(|hashed| &**hashed).chain(earlier);
            let Ok(pack) = complete_pack(&tail, earlier, &item.checkpoint, &item.pack) else {
                break;
            };
            byte_count += pack.len();
            (item.pack, item.is_partial) = (pack, false);
            if byte_count >= kumo_log::pack::MAX_PACK_BYTES {
                break;
            }
        }
        ReplicationJobOutput::CompletedPacks { link, items }.into()
    }))
}

fn create_job(
    link: LinkId,
    work: impl FnOnce() -> Result<ReplicationJobOutput, BatchError> + Send + 'static,
) -> Job {
    let convert_error = move |error| ReplicationJobOutput::InvalidMessage { link, error };
    Job::new(move || work().unwrap_or_else(convert_error).into())
}
