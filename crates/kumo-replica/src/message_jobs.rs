//! Decoding, verifying and completing large messages off the replica's thread.
//!
//! A job only computes what handling its message would compute otherwise. Every decision is made when
//! its result is handled, so the replica may change in between.

use bytes::Bytes;
use kumo_log::batch::{RunInfo, read_directory};
use kumo_sync::{
    replication::{Access, CheckpointItem, Message},
    topology::LinkId,
};

use crate::checkpoint_limits::check_message_limits;
use crate::{
    Job, JobResult, Replica, checkpoint_intake::complete_pack, coded_intake::StreamDecoder,
    entry_intake::verify_batch,
};

/// Checking the signature of a run takes about as long as decoding and hashing this many entries.
const ENTRIES_PER_SIGNATURE: u64 = 200;

/// The job of a large message, by what waits for it.
#[derive(Debug)]
pub enum MessageJob {
    /// Confirmation or other nodes wait for it.
    Urgent(Job),
    /// Only this node's view waits for it.
    ForView(Job),
}

impl MessageJob {
    /// Does the work.
    pub fn run(self) -> JobResult {
        let (Self::Urgent(job) | Self::ForView(job)) = self;
        job.run()
    }
}

impl Replica {
    /// Returns a job if the message `bytes` from `link` takes long to handle. Passing its result to
    /// [`Input::JobFinished`](crate::Input::JobFinished) then replaces
    /// [`Input::Message`](crate::Input::Message), in the order of the link's bulk messages.
    ///
    /// `is_next` says whether the earlier ones have been handled. Only batches get a job before that.
    pub fn prepare_message(&self, link: LinkId, bytes: &[u8], is_next: bool) -> Option<MessageJob> {
        let access = self.peers.get(link)?.access;
        match Message::decode(bytes).ok()? {
            Message::Batch(bytes) if access == Access::Member => self
                .prepare_batch(link, bytes, is_next)
                .map(MessageJob::Urgent),
            Message::CodedBatch { index, bytes }
                if access == Access::Member && is_next && !bytes.is_empty() =>
            {
                self.prepare_coded_batch(link, index, bytes)
                    .map(MessageJob::Urgent)
            }
            Message::Checkpoints(items)
                if is_next && access != Access::Unknown && self.subscriptions.is_source(link) =>
            {
                check_message_limits(&items).ok()?;
                let job = self.prepare_checkpoints(link, items)?;
                let mut links = self.peers.iter().map(|(link, _)| link);
                let is_urgent = self.confirmation.is_confirmer()
                    || links.any(|link| self.subscriptions.has_subscriber(link));
                Some(match is_urgent {
                    true => MessageJob::Urgent(job),
                    false => MessageJob::ForView(job),
                })
            }
            Message::CodedCheckpoint { index, item }
                if is_next && access == Access::Member && self.subscriptions.is_source(link) =>
            {
                self.prepare_coded_checkpoint(link, index, *item?)
                    .map(MessageJob::Urgent)
            }
            _ => None,
        }
    }

    fn prepare_batch(&self, link: LinkId, bytes: Bytes, is_next: bool) -> Option<Job> {
        let (graph, database) = (self.storage.graph()?, self.config.database);
        let directory = read_directory(&bytes).ok()?;
        let estimate_cost = |run: &RunInfo| run.end - run.start + ENTRIES_PER_SIGNATURE;
        // An earlier message that is still queued may close a gap.
        let is_useless = |run: &RunInfo| {
            let stored_length = graph.get_stored_length(&run.log);
            run.end <= stored_length || (is_next && run.start > stored_length)
        };
        if directory.iter().map(estimate_cost).sum::<u64>() < self.min_job_entries
            || directory.iter().all(is_useless)
        {
            return None;
        }
        Some(Job::new(
            move || (verify_batch(bytes.clone(), &database), bytes),
            move |replica, (verified, bytes)| match verified {
                Ok(batch) => replica.handle_batch(link, bytes, Some(batch)),
                Err(error) => replica.close_link(link, &error),
            },
        ))
    }

    fn prepare_coded_batch(&self, link: LinkId, index: u64, bytes: Bytes) -> Option<Job> {
        let (streams, database) = (&self.entry_intake.coded_streams, self.config.database);
        let decoder = match index {
            0 if streams.has_capacity(self.now(), link) => None,
            _ => Some(streams.take_decoder(link, index)?),
        };
        let decode_batch = move || {
            let mut decoder = decoder.unwrap_or_else(|| StreamDecoder::new(database));
            decoder
                .decode_batch(&bytes)
                .map(|batches| (decoder, batches))
        };
        Some(Job::new(
            decode_batch,
            move |replica, result| match result {
                Ok(_) if replica.peers.get(link).is_none() => {}
                Ok((decoder, batches)) => {
                    let streams = &mut replica.entry_intake.coded_streams;
                    streams.store_decoder(replica.time.monotonic, link, index, decoder);
                    for batch in batches {
                        replica.handle_batch(link, batch.bytes().clone(), Some(batch));
                    }
                }
                Err(error) => replica.close_link(link, &error),
            },
        ))
    }

    fn prepare_coded_checkpoint(
        &self,
        link: LinkId,
        index: u64,
        mut item: CheckpointItem,
    ) -> Option<Job> {
        let mut decoder = self
            .checkpoint_intake
            .coded_stream
            .take_decoder(link, index)?;
        let database = self.config.database;
        let restore_pack = move || {
            decoder
                .restore_pack(database, &mut item)
                .map(|()| (decoder, item))
        };
        Some(Job::new(
            restore_pack,
            move |replica, result| match result {
                Ok(_) if replica.peers.get(link).is_none() => {}
                Ok((decoder, item)) => {
                    replica
                        .checkpoint_intake
                        .coded_stream
                        .store_decoder(decoder);
                    replica.handle_checkpoints(link, vec![item]);
                }
                Err(error) => replica.close_link(link, &error),
            },
        ))
    }

    /// Completes the partial packs. One that cannot be completed stays partial, and fails when handled.
    fn prepare_checkpoints(&self, link: LinkId, mut items: Vec<CheckpointItem>) -> Option<Job> {
        let graph = self.storage.graph()?;
        let end = items
            .iter()
            .rfind(|item| item.is_partial)?
            .checkpoint
            .confirmed_length;
        if end.saturating_sub(graph.chain().confirmed_length()) < self.min_job_entries {
            return None;
        }
        let tail = graph.snapshot();
        let uncertified = self.checkpoint_intake.list_uncertified(link);
        let complete_packs = move || {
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
            items
        };
        Some(Job::new(complete_packs, move |replica, items| {
            replica.handle_checkpoints(link, items)
        }))
    }
}
