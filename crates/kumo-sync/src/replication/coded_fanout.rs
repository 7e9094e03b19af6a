//! One coded stream of large checkpoints, which a confirmer shares among its subscribers on slow links.
//!
//! A model per subscriber would multiply the confirmer's work by their number. A subscriber that has not
//! received every earlier message of the stream gets packs. If many have not, or the stream is long, a new one starts.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Mutex,
    time::Duration,
};

use bytes::Bytes;
use kumo_compress::{EntryDecoder, EntryEncoder};
use kumo_log::{DatabaseId, DecodeError, pack};
use kumo_order::TailSnapshot;

use super::{CheckpointItem, MergedCheckpoints, Message, merged_checkpoints};
use crate::topology::LinkId;

/// How long a stream waits for another checkpoint before both ends free their models.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most bytes of messages that are kept for slow subscribers.
const MAX_RETAINED_BYTES: usize = 16 << 20;
/// The most checkpoints that wait for the encoder. Further ones are sent as packs.
const MAX_WAITING_CHECKPOINTS: usize = 16;
/// A stream with this many checkpoints restarts for a single subscriber. A new model costs every other about 10 kB.
const MIN_RESTARTED_LENGTH: u64 = 16;
/// The most entry bytes of a coded checkpoint, which bounds the time of decoding it.
const MAX_ENTRY_BYTES: usize = 5 << 20;

/// How the next checkpoint of a subscriber is sent.
#[derive(Debug, PartialEq, Eq)]
pub enum NextMessage {
    /// As this message, which leads to the given confirmed length.
    Coded(Bytes, u64),
    /// In a message that is not encoded yet.
    Encoding,
    /// As packs, up to this checkpoint index.
    PacksUntil(u64),
}

/// The sending end.
#[derive(Default)]
pub struct CodedFanout {
    /// `None` before the first task, and while one runs.
    encoder: Option<Box<EntryEncoder>>,
    is_encoding: bool,
    /// The newest coded checkpoints.
    checkpoints: VecDeque<CodedCheckpoint>,
    /// The index of the last coded checkpoint that each subscriber has been sent.
    sent_indexes: BTreeMap<LinkId, Option<u64>>,
    /// The subscribers that have missed the start of the newest stream.
    excluded_links: BTreeSet<LinkId>,
    is_restart_requested: bool,
    used_at: Duration,
}

struct CodedCheckpoint {
    index: u64,
    /// The number of earlier checkpoints in its stream, and the index of the last of them.
    stream_index: u64,
    previous_index: Option<u64>,
    confirmed_length: u64,
    /// Present until a task takes it.
    item: Option<CheckpointItem>,
    message: Option<Bytes>,
}

/// The work of encoding one checkpoint.
pub struct FanoutTask {
    encoder: Option<Box<EntryEncoder>>,
    stream_index: u64,
    item: CheckpointItem,
}

/// The encoder and the message, unless the checkpoint cannot be coded.
pub type FanoutResult = Option<(Box<EntryEncoder>, Bytes)>;

impl FanoutTask {
    /// Encodes the checkpoint.
    pub fn run(mut self, database: DatabaseId) -> FanoutResult {
        let slices = pack::decode(&self.item.pack).ok()?;
        let byte_counts = slices.iter().map(|slice| slice.entries.byte_count());
        if byte_counts.sum::<usize>() > MAX_ENTRY_BYTES
            || slices.len() > kumo_log::batch::MAX_BATCH_RUNS
        {
            return None;
        }
        let mut encoder = (self.encoder).unwrap_or_else(|| Box::new(EntryEncoder::new(database)));
        self.item.pack = encoder.encode_slices(&slices).into();
        let (index, item) = (self.stream_index, Some(Box::new(self.item)));
        Some((encoder, Message::CodedCheckpoint { index, item }.encode()))
    }
}

impl CodedFanout {
    /// Appends `item`, which no subscriber has been sent, to the stream.
    pub fn add_checkpoint(&mut self, now: Duration, item: CheckpointItem) {
        let index = item.checkpoint.index;
        assert!(
            self.checkpoints
                .back()
                .is_none_or(|last| last.index < index),
            "checkpoint {index} is out of order"
        );
        let waiting = self.checkpoints.iter().filter(|coded| coded.item.is_some());
        if waiting.count() < MAX_WAITING_CHECKPOINTS {
            self.used_at = now;
            let is_restarted = std::mem::take(&mut self.is_restart_requested)
                || 4 * self.excluded_links.len() > self.sent_indexes.len()
                || (!self.excluded_links.is_empty()
                    && (self.checkpoints.back())
                        .is_some_and(|last| last.stream_index >= MIN_RESTARTED_LENGTH));
            if is_restarted {
                self.excluded_links.clear();
            }
            let previous = self.checkpoints.back().filter(|_| !is_restarted);
            self.checkpoints.push_back(CodedCheckpoint {
                index,
                stream_index: previous.map_or(0, |previous| previous.stream_index + 1),
                previous_index: previous.map(|previous| previous.index),
                confirmed_length: item.checkpoint.confirmed_length,
                item: Some(item),
                message: None,
            });
        }
    }

    /// Makes the next added checkpoint start a new stream, which every subscriber can join.
    pub fn restart_stream(&mut self) {
        self.is_restart_requested = true;
    }

    /// The next task. Pass its result to [`Self::finish_task`].
    pub fn poll_task(&mut self) -> Option<FanoutTask> {
        if self.is_encoding {
            return None;
        }
        let mut checkpoints = self.checkpoints.iter_mut();
        let (stream_index, item) =
            checkpoints.find_map(|coded| Some((coded.stream_index, coded.item.take()?)))?;
        self.is_encoding = true;
        Some(FanoutTask {
            encoder: self.encoder.take().filter(|_| stream_index > 0),
            stream_index,
            item,
        })
    }

    /// Records the result of the running task. Returns the links whose stream has ended.
    pub fn finish_task(&mut self, now: Duration, result: FanoutResult) -> Vec<LinkId> {
        let Some((encoder, message)) = result else {
            return self.end_stream();
        };
        (self.encoder, self.is_encoding, self.used_at) = (Some(encoder), false, now);
        let coded = self
            .checkpoints
            .iter_mut()
            .find(|coded| coded.message.is_none());
        coded.expect("the task's checkpoint is retained").message = Some(message);
        let messages = self.checkpoints.iter().flat_map(|coded| &coded.message);
        let mut byte_count: usize = messages.map(Bytes::len).sum();
        while let Some(oldest) = self
            .checkpoints
            .pop_front_if(|_| byte_count > MAX_RETAINED_BYTES)
        {
            byte_count -= oldest.message.map_or(0, |message| message.len());
        }
        Vec::new()
    }

    /// Chooses how checkpoint `index` is sent on `link`. The caller must send a returned message.
    pub fn take_message(&mut self, now: Duration, link: LinkId, index: u64) -> NextMessage {
        let offset = self
            .checkpoints
            .partition_point(|coded| coded.index < index);
        let mut following = self.checkpoints.range(offset..);
        let Some(coded) = following.next() else {
            return NextMessage::PacksUntil(u64::MAX);
        };
        if coded.stream_index > 0 && self.sent_indexes.get(&link) != Some(&coded.previous_index) {
            let next_start = following.find(|coded| coded.stream_index == 0);
            self.excluded_links
                .extend(next_start.is_none().then_some(link));
            return NextMessage::PacksUntil(next_start.map_or(u64::MAX, |coded| coded.index));
        }
        match coded.message.clone() {
            _ if coded.index > index => NextMessage::PacksUntil(coded.index),
            None => NextMessage::Encoding,
            Some(message) => {
                self.used_at = now;
                self.sent_indexes.insert(link, Some(index));
                NextMessage::Coded(message, coded.confirmed_length)
            }
        }
    }

    /// Sends `link` no further message of its stream, since it may have discarded one.
    pub fn handle_subscribe(&mut self, link: LinkId) {
        if let Some(sent_index) = self.sent_indexes.get_mut(&link) {
            *sent_index = None;
        }
    }

    /// Forgets the subscriber on `link`.
    pub fn remove_link(&mut self, link: LinkId) {
        self.sent_indexes.remove(&link);
        self.excluded_links.remove(&link);
    }

    /// When [`Self::end_stream`] is due.
    pub fn get_idle_deadline(&self) -> Duration {
        match self.checkpoints.is_empty() || self.is_encoding {
            true => Duration::MAX,
            false => self.used_at + IDLE_TIMEOUT,
        }
    }

    /// Frees the model. Returns the links whose peers have one.
    pub fn end_stream(&mut self) -> Vec<LinkId> {
        std::mem::take(self).sent_indexes.into_keys().collect()
    }
}

/// The receiving end. A node decodes one stream at a time.
#[derive(Default)]
pub struct FanoutIntake(Mutex<Option<FanoutDecoder>>);

/// The model of the stream that a node receives.
pub struct FanoutDecoder {
    link: LinkId,
    next_index: u64,
    /// Created by the first job.
    decoder: Option<Box<EntryDecoder>>,
}

impl FanoutDecoder {
    /// Replaces the coded entries of `item` with their pack, whose hash is still to be checked.
    pub fn restore_pack(
        &mut self,
        database: DatabaseId,
        item: &mut CheckpointItem,
    ) -> Result<(), DecodeError> {
        let decoder = (self.decoder).get_or_insert_with(|| Box::new(EntryDecoder::new(database)));
        let slices = decoder.decode_slices(&item.pack, MAX_ENTRY_BYTES)?;
        let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
        if entry_count.max(slices.len()) > pack::MAX_PACK_ENTRIES {
            return Err(DecodeError::Invalid("entry count of a coded checkpoint"));
        }
        item.pack = pack::encode(&slices).bytes;
        self.next_index += 1;
        Ok(())
    }

    /// See [`merged_checkpoints::decode_items`].
    pub fn decode_merged(
        &mut self,
        tail: &TailSnapshot,
        message: &MergedCheckpoints,
    ) -> Result<Vec<CheckpointItem>, DecodeError> {
        let decoder = (self.decoder)
            .get_or_insert_with(|| Box::new(EntryDecoder::new(*tail.chain().database())));
        self.next_index += 1;
        merged_checkpoints::decode_items(decoder, tail, message)
    }
}

impl FanoutIntake {
    /// Takes the decoder for message `index` of `link`, if that starts or continues a stream.
    pub fn take_decoder(&self, link: LinkId, index: u64) -> Option<FanoutDecoder> {
        if index == 0 {
            return Some(FanoutDecoder {
                link,
                next_index: 0,
                decoder: None,
            });
        }
        (self.0.lock().ok()?).take_if(|decoder| (decoder.link, decoder.next_index) == (link, index))
    }

    /// Keeps `decoder` for the stream's next message.
    pub fn store_decoder(&mut self, decoder: FanoutDecoder) {
        self.0 = Mutex::new(Some(decoder));
    }

    /// Frees the decoder, if its stream is that of `link`.
    pub fn remove_link(&mut self, link: LinkId) {
        if let Ok(decoder) = self.0.get_mut() {
            decoder.take_if(|decoder| decoder.link == link);
        }
    }
}

#[cfg(test)]
mod tests {
    use kumo_chain::Checkpoint;

    use super::*;
    use crate::test_support::{STOLEN, append_run, create_graph, open_log};

    #[test]
    fn a_late_subscriber_gets_packs_until_a_new_stream_starts() {
        let (graph, now) = (create_graph(), Duration::ZERO);
        let (database, mut log) = (*graph.chain().database(), open_log(&graph, STOLEN, 0));
        let (mut fanout, mut intake) = (CodedFanout::default(), FanoutIntake::default());
        let (link, late_link) = (LinkId(1), LinkId(2));
        for index in [5, 7, 9] {
            if index == 9 {
                assert_eq!(
                    fanout.take_message(now, late_link, 7),
                    NextMessage::PacksUntil(u64::MAX)
                );
                assert!(
                    intake.take_decoder(link, 1).is_none()
                        && intake.take_decoder(late_link, 2).is_none()
                );
            }
            let pack = pack::encode(&[append_run(&mut log, &[], b"payload").slice]);
            let expected = CheckpointItem {
                checkpoint: Checkpoint {
                    index,
                    parent: pack.hash,
                    confirmed_length: index,
                    logs: Vec::new(),
                    inner_cuts: Vec::new(),
                    pack_hash: pack.hash,
                    effects: Vec::new(),
                },
                pack: pack.bytes,
                is_partial: false,
                certificate: None,
            };
            fanout.add_checkpoint(now, expected.clone());
            assert_eq!(
                fanout.take_message(now, link, index - 1),
                NextMessage::PacksUntil(index)
            );
            assert_eq!(fanout.take_message(now, link, index), NextMessage::Encoding);
            let result = fanout.poll_task().unwrap().run(database);
            assert_eq!(fanout.finish_task(now, result), []);
            let NextMessage::Coded(bytes, _) = fanout.take_message(now, link, index) else {
                panic!("checkpoint {index} is not coded");
            };
            let Ok(Message::CodedCheckpoint {
                index,
                item: Some(mut item),
            }) = Message::decode(&bytes)
            else {
                panic!("the message has no checkpoint");
            };
            let mut decoder = intake.take_decoder(link, index).unwrap();
            decoder.restore_pack(database, &mut item).unwrap();
            intake.store_decoder(decoder);
            assert_eq!(*item, expected);
        }
        assert_eq!(
            fanout.take_message(now, late_link, 7),
            NextMessage::PacksUntil(9)
        );
        assert!(matches!(
            fanout.take_message(now, late_link, 9),
            NextMessage::Coded(..)
        ));
        assert_eq!(
            (fanout.get_idle_deadline(), fanout.end_stream()),
            (IDLE_TIMEOUT, vec![link, late_link])
        );
    }
}
