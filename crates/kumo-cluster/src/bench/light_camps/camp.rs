//! The relay of one light camp: a real transport, and the part of the replication protocol that a connected camp uses.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use bytes::Bytes;
use kumo_log::batch::Batch;
use kumo_log::{EntryFields, Head, LogWriter, Run, TIMESTAMP_UNIT_MS};
use kumo_sync::replication::{Message, Status};
use kumo_transport::{Event, Lane, LinkId, LinkKind, Transport};
use kumo_view::reference::Replay;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::checkpoints::{CheckpointVerifier, StreamPosition};
use crate::offline::{OfflineWriter, sign_entry};
use crate::verify::SavedOperations;

/// What all light camps share.
pub(super) struct SharedState {
    pub verifier: Arc<CheckpointVerifier>,
    /// The confirmed view at their start, with their own writes.
    pub view: Mutex<Replay<'static>>,
    pub saved: SavedOperations,
    /// How far the fleet's clocks are ahead of this process.
    pub clock_offset: Duration,
}

pub(super) enum Input {
    Transport(Event),
    /// The member with `member_index` writes the JSON `operation`, whose latency counts from `start`.
    Write {
        member_index: usize,
        operation: String,
        start: Instant,
    },
}

/// What one camp has observed.
#[derive(Default)]
pub(super) struct Observations {
    /// Each certified length, and its time.
    pub lengths: Vec<(u64, Instant)>,
    /// The start of each confirmed write, and its latency.
    pub latencies: Vec<(Instant, Duration)>,
    pub uplink_count: usize,
}

pub(super) struct Camp {
    pub shared: Arc<SharedState>,
    pub transport: Transport,
    pub members: Vec<(OfflineWriter, LogWriter)>,
    /// The fleet message that reports `members` as connected.
    pub member_report: Message,
    pub observations: Arc<Mutex<Observations>>,
    /// The number of certified checkpoints.
    pub checkpoint_count: u64,
    pub received_count: u64,
    pub uplink: Option<LinkId>,
    pub streams: HashMap<LinkId, StreamPosition>,
    /// In the order of their writes, each with its start.
    pub unconfirmed_runs: Vec<(Run, Instant)>,
}

impl Camp {
    pub async fn handle_inputs(
        mut self,
        mut inputs: mpsc::UnboundedReceiver<Input>,
    ) -> anyhow::Result<()> {
        while let Some(input) = inputs.recv().await {
            match input {
                Input::Write {
                    member_index,
                    operation,
                    start,
                } => self.write_operation(member_index, operation, start)?,
                Input::Transport(Event::LinkUp { link, peer, kind }) => {
                    self.streams.insert(link, (peer, 0));
                    self.send_status(link);
                    self.update_uplink(link, kind);
                }
                Input::Transport(Event::LinkKindChanged { link, kind }) => {
                    self.update_uplink(link, kind)
                }
                Input::Transport(Event::Message {
                    link,
                    lane: Lane::Bulk,
                    bytes,
                    permit: _permit,
                }) => self.handle_bulk_message(link, bytes).await?,
                Input::Transport(_) => {}
            }
        }
        Ok(())
    }

    fn send_message(&self, link: LinkId, message: &Message) {
        self.transport.send(link, message.lane(), message.encode());
    }

    fn send_status(&self, link: LinkId) {
        let status = Status {
            checkpoint_count: self.checkpoint_count,
            first_checkpoint_index: self.checkpoint_count,
            ..Status::default()
        };
        self.send_message(link, &Message::Status(status));
    }

    /// Pushes the unconfirmed runs from `first_index` on.
    fn send_runs(&self, first_index: usize) {
        let mut runs = Vec::from_iter(
            self.unconfirmed_runs[first_index..]
                .iter()
                .map(|(run, _)| run.clone()),
        );
        runs.sort_by_key(|run| run.slice.log);
        if let Some(link) = self.uplink.filter(|_| !runs.is_empty()) {
            self.send_message(link, &Message::Batch(Batch::encode(runs).into_parts().0));
        }
    }

    fn update_uplink(&mut self, link: LinkId, kind: LinkKind) {
        if kind != LinkKind::Upstream || self.uplink == Some(link) {
            return;
        }
        if let Some(previous) = self.uplink.replace(link) {
            self.send_message(previous, &Message::Unsubscribe);
        }
        self.observations.lock().uplink_count += 1;
        self.send_message(
            link,
            &Message::Subscribe {
                first_index: self.checkpoint_count,
                allows_partial_packs: false,
            },
        );
        self.send_message(link, &self.member_report);
        self.send_runs(0);
    }

    fn write_operation(
        &mut self,
        member_index: usize,
        operation: String,
        start: Instant,
    ) -> anyhow::Result<()> {
        let time_ms =
            (SystemTime::UNIX_EPOCH.elapsed()? + self.shared.clock_offset).as_millis() as i64;
        let (timestamp_ms, (writer, log)) = (
            time_ms - time_ms % TIMESTAMP_UNIT_MS,
            &mut self.members[member_index],
        );
        writer.checkpoint_count = self.checkpoint_count;
        let operation = writer.write_line(&mut self.shared.view.lock(), operation, timestamp_ms)?;
        let head = (self.unconfirmed_runs.last()).map(|(run, _)| Head {
            log: run.slice.log,
            length: run.slice.end(),
        });
        let head = head.filter(|head| head.log != operation.id.log);
        let fields = EntryFields {
            timestamp_ms,
            checkpoint_count: self.checkpoint_count,
            heads: head.as_slice(),
            payload: operation.to_payload(),
        };
        self.unconfirmed_runs
            .push((sign_entry(log, &fields), start));
        (self.shared.saved).record(
            &writer.writer.name,
            &operation.id.to_string(),
            &operation.json,
        )?;
        self.send_runs(self.unconfirmed_runs.len() - 1);
        Ok(())
    }

    async fn handle_bulk_message(&mut self, link: LinkId, bytes: Bytes) -> anyhow::Result<()> {
        let position = self.streams[&link];
        let Some(delivery) = self.shared.verifier.verify_message(position, bytes).await? else {
            return Ok(());
        };
        let first_index = delivery.indexes.start;
        ensure!(
            first_index <= self.received_count,
            "checkpoint {first_index} arrived before {}",
            self.received_count
        );
        self.received_count = self.received_count.max(delivery.indexes.end);
        if delivery.is_coded {
            self.streams.insert(link, (position.0, first_index));
        }
        let (now, mut observations) = (Instant::now(), self.observations.lock());
        while self.checkpoint_count < delivery.certified_count {
            let checkpoint = self.shared.verifier.get_checkpoint(self.checkpoint_count);
            self.checkpoint_count += 1;
            for (run, start) in std::mem::take(&mut self.unconfirmed_runs) {
                match checkpoint
                    .find_log(&run.slice.log)
                    .filter(|update| update.length >= run.slice.end())
                {
                    Some(update) => {
                        ensure!(
                            update.length > run.slice.end() || update.hash == run.end_hash,
                            "checkpoint {} has another chain hash of log {}",
                            checkpoint.index,
                            update.log
                        );
                        observations.latencies.push((start, now - start));
                    }
                    None => self.unconfirmed_runs.push((run, start)),
                }
            }
            if self.checkpoint_count == delivery.certified_count {
                observations
                    .lengths
                    .push((checkpoint.confirmed_length, now));
            }
        }
        Ok(())
    }
}
