//! A confirmer's streams of merged checkpoints, one for each uplink that follows steady writes, is thin, or is slow
//! and far behind.
//!
//! A message of packs ends the stream at both ends.

use std::collections::{BTreeMap, BTreeSet};

use kumo_compress::EntryEncoder;
use kumo_sync::{
    replication::{CheckpointItem, EntryExchange, Message, Peer, merged_checkpoints::encode_items},
    topology::{LinkId, LinkKind},
};

use super::{checkpoint_supply::EncodedCheckpoints, message_jobs::ReplicationJobOutput};
use crate::context::environment::Environment;

/// The most streams of thin or lagging links, which may each encode a whole merge. Further links get packs.
const MAX_STREAMS: usize = 32;
/// The same for the links that follow steady writes. Each stream keeps a model of up to 12 MiB.
const MAX_FOLLOWING_STREAMS: usize = 128;
/// Links with a budget may raise the number of those to this.
const MAX_METERED_STREAMS: usize = 192;

#[derive(Default)]
pub(crate) struct MergedStreams {
    streams: BTreeMap<LinkId, Stream>,
    job_count: u64,
    /// The links whose stream exists only because they follow steady writes.
    following_links: BTreeSet<LinkId>,
}

#[derive(Default)]
struct Stream {
    /// `None` before the first job, and while one runs.
    encoder: Option<Box<EntryEncoder>>,
    next_index: u64,
    running_job: Option<u64>,
    /// The unsent result of the last job, and the index of its first checkpoint.
    message: Option<(u64, EncodedCheckpoints)>,
}

/// The result of a job of [`MergedStreams::start_job`].
pub(crate) struct MergedResult {
    link: LinkId,
    job_id: u64,
    stream: Stream,
}

impl MergedStreams {
    /// Whether `link` gets merged checkpoints. Those may never fill it, so a stream lasts until a rate is known.
    /// `is_behind` says whether the peer fast-forwards, or lacks many entries.
    pub fn is_preferred(&self, link: LinkId, peer: &Peer, is_behind: bool) -> bool {
        let is_useful =
            peer.estimate.is_thin() || (is_behind && peer.estimate.is_slower_than_codecs());
        peer.kind != LinkKind::Mesh
            && match self.streams.contains_key(&link) {
                true => is_useful || peer.estimate.send_rate().is_none(),
                false => is_useful && self.count_other_streams() < MAX_STREAMS,
            }
    }

    fn count_other_streams(&self) -> usize {
        (self.streams.keys())
            .filter(|link| !self.following_links.contains(link))
            .count()
    }

    /// Whether `link` gets merged checkpoints to save bytes, although it is fast enough for packs. A merge ends that,
    /// because it would run one encoder for each link.
    pub fn update_following(
        &mut self,
        link: LinkId,
        is_following: bool,
        is_merging: bool,
        has_budget: bool,
    ) -> bool {
        // A link counts from now on, since its stream starts only with its next message.
        let max_count = match has_budget {
            true => MAX_METERED_STREAMS,
            false => MAX_FOLLOWING_STREAMS,
        };
        if is_merging && self.following_links.contains(&link) {
            self.remove_link(link);
        } else if is_following
            && !self.streams.contains_key(&link)
            && self.following_links.len() < max_count
        {
            self.following_links.insert(link);
        }
        self.following_links.contains(&link)
    }

    pub fn is_encoding(&self, link: LinkId) -> bool {
        self.streams
            .get(&link)
            .is_some_and(|stream| stream.running_job.is_some())
    }

    /// The next message on `link` starts a new stream.
    pub fn remove_link(&mut self, link: LinkId) {
        self.streams.remove(&link);
        self.following_links.remove(&link);
    }

    /// Starts encoding `items`, the last of which has a certificate.
    pub fn start_job(
        &mut self,
        env: &mut Environment,
        exchange: &EntryExchange,
        link: LinkId,
        items: Vec<CheckpointItem>,
    ) {
        let mut omitted_logs = BTreeSet::new();
        for update in items.iter().flat_map(|item| &item.checkpoint.logs) {
            match exchange.get_known_length(link, &update.log) >= update.length {
                true => omitted_logs.insert(update.log),
                false => omitted_logs.remove(&update.log),
            };
        }
        self.job_count += 1;
        let (job_id, database) = (self.job_count, env.database());
        let running = Stream {
            running_job: Some(job_id),
            ..Stream::default()
        };
        let mut stream = self.streams.insert(link, running).unwrap_or_default();
        env.start_bulk_job(move || {
            let encoder =
                (stream.encoder).get_or_insert_with(|| Box::new(EntryEncoder::new(database)));
            let merged = encode_items(encoder, stream.next_index, &items, &omitted_logs);
            match merged {
                Some(_) => stream.next_index += 1,
                None => stream = Stream::default(),
            }
            let first_index = items.first().map(|item| item.checkpoint.index);
            let create_message =
                |items| merged.map_or(Message::Checkpoints(items), Message::MergedCheckpoints);
            stream.message = first_index.zip(EncodedCheckpoints::new(items, create_message));
            ReplicationJobOutput::EncodedMerged(MergedResult {
                link,
                job_id,
                stream,
            })
            .into()
        });
    }

    pub fn finish_job(&mut self, result: MergedResult) {
        if let Some(stream) = self.streams.get_mut(&result.link)
            && stream.running_job == Some(result.job_id)
        {
            *stream = result.stream;
        }
    }

    /// Takes the encoded message with checkpoint `index`, counted from there. The caller must send it.
    pub fn take_message(&mut self, link: LinkId, index: u64) -> Option<EncodedCheckpoints> {
        let (first_index, mut message) = self.streams.get_mut(&link)?.message.take()?;
        if !(first_index..first_index + message.checkpoint_count).contains(&index) {
            self.remove_link(link);
            return None;
        }
        message.checkpoint_count -= index - first_index;
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_that_start_to_follow_together_do_not_exceed_the_limit() {
        let mut streams = MergedStreams::default();
        let mut count_following = |ids: std::ops::Range<u64>, has_budget| {
            ids.filter(|id| streams.update_following(LinkId(*id), true, false, has_budget))
                .count()
        };
        assert_eq!(count_following(0..1000, false), MAX_FOLLOWING_STREAMS);
        assert_eq!(
            count_following(1000..2000, true),
            MAX_METERED_STREAMS - MAX_FOLLOWING_STREAMS
        );
    }
}
