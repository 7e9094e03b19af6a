//! The writer's node: preparation, precheck, idempotency keys and clock evidence.

use std::rc::Rc;

use kumo_ledger::{Ledger, format_operation, parse_operation};
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Hash, Payload, Request, Slice, TIMESTAMP_UNIT_MS,
};
use kumo_view::reference::Replay;
use kumo_view::{
    Application, Context, OrderedOperation, Outcome, Reason, RequestPart, Rows, WriterView,
};
use rand::RngExt;
use serde_json::Value;

use super::{
    FIRST_PERIOD_RULES_VERSION, Fleet, SignedEntry, format_id, get_log_id, get_log_index,
    get_node_key,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Precheck {
    On,
    Off,
}

/// An idempotency key.
#[derive(Clone, Copy)]
pub enum Key {
    Issued {
        log: usize,
        sequence: u64,
        checkpoint_count: u64,
    },
    Chosen(Hash),
}

#[derive(Clone, Copy)]
pub(super) struct Write<'a> {
    pub operation: &'a [u8],
    pub precheck: Precheck,
    pub key: Option<Key>,
    /// The time from the work to its entry.
    pub delay_ms: i64,
}

impl Fleet {
    pub fn generate_key(&mut self, index: usize) -> Key {
        if self.get_rules_version(index) < FIRST_PERIOD_RULES_VERSION || self.random.random() {
            return Key::Chosen(Hash(self.random.random()));
        }
        let node = &mut self.nodes[index];
        node.next_sequence += 1;
        Key::Issued {
            log: node.log,
            sequence: node.next_sequence - 1,
            checkpoint_count: node.disk.checkpoint_count as u64,
        }
    }

    /// Saves `operation` on `node`, unless the precheck refuses it.
    pub fn write_entry(
        &mut self,
        node: usize,
        operation: &Value,
        precheck: Precheck,
    ) -> Option<EntryId> {
        self.write_request(node, operation, precheck, None, 0)
    }

    pub fn write_request(
        &mut self,
        node: usize,
        operation: &Value,
        precheck: Precheck,
        key: Option<Key>,
        delay_ms: i64,
    ) -> Option<EntryId> {
        let bytes = match operation["type"] == "clock.verify" {
            true => kumo_ledger::parse_recorded_operation(operation.to_string().as_bytes()),
            false => parse_operation(operation.to_string().as_bytes()),
        };
        let operation = &bytes.unwrap_or_else(|error| panic!("cannot parse {operation}: {error}"));
        self.write_bytes(
            node,
            Write {
                operation,
                precheck,
                key,
                delay_ms,
            },
        )
    }

    pub(super) fn write_bytes(&mut self, index: usize, write: Write<'_>) -> Option<EntryId> {
        let mut view = self.take_view(index);
        let node = &mut self.nodes[index];
        let (wall_clock_ms, node_clock) = node.clock.read_at(self.now_ms + write.delay_ms);
        let time = kumo_clock::Time {
            wall_clock_ms,
            clock: Some(node_clock),
            ..Default::default()
        };
        let time = time
            .apply_hub_correction()
            .select_for_date(|| Ledger.find_absolute_time_ms(write.operation));
        let (wall_clock_ms, clock) = (time.wall_clock_ms, time.clock.unwrap());
        let (log, checkpoint_count) = (node.log, node.disk.checkpoint_count);
        let id = EntryId {
            log: get_log_id(log),
            index: self.logs[log].entries.len() as u64,
        };
        let fields = EntryFields {
            timestamp_ms: wall_clock_ms - wall_clock_ms % TIMESTAMP_UNIT_MS,
            checkpoint_count: checkpoint_count as u64,
            heads: &[],
            payload: Payload::Empty,
        };
        let writer = self.build_writer(index, &self.checkpoints[checkpoint_count].chain);
        let keyed_operation = match write.key {
            Some(Key::Chosen(hash)) => {
                let part = RequestPart {
                    request_hash: std::array::from_fn(|index| hash.0[index]),
                    index: 0,
                };
                Ledger
                    .attach_request(write.operation, part, &writer)
                    .or_else(|| {
                        Ledger
                            .attach_earlier_request(write.operation, part, &writer, &view)
                            .unwrap()
                    })
            }
            _ => None,
        };
        let operation = keyed_operation.as_deref().unwrap_or(write.operation);
        let write = Write { operation, ..write };
        let key = write.key.filter(|_| keyed_operation.is_none());
        let request = key.map(|key| build_request(key, log, view.count_requests(&writer.key)));
        let (bytes, outcome) = self.evaluate_write(
            index,
            &mut view,
            &Context::from_entry(id, &writer, &fields),
            request,
            write,
        )?;

        let node = &mut self.nodes[index];
        let attach = |evidence: &[u8]| Ledger.attach_clock_evidence(&bytes, evidence);
        let bytes = node
            .evidence_schedule
            .attach_if_due(id.log, clock, attach)
            .unwrap_or(bytes);
        let payload = Payload::Operation {
            bytes: &bytes,
            writer_applied: outcome.is_applied(),
            request,
        };
        let mut entries = EntriesBuilder::default();
        entries.push(&EntryFields { payload, ..fields });
        self.logs[log].entries.push(Rc::new(SignedEntry {
            slice: Slice {
                log: id.log,
                start: id.index,
                entries: entries.finish(),
            },
            dependencies: node.disk.held.clone(),
        }));
        node.disk.held.extend_log(log, id.index as usize + 1);
        node.clock.tracker.record_write(node_clock);
        node.view = Some(view);
        let entry = Rc::clone(&self.logs[log].entries[id.index as usize]);
        self.trace_event(|| {
            let (id, time, json) = (format_id(id), wall_clock_ms / 1000, format_operation(&bytes));
            let (seen, outcome) = (&entry.dependencies.0, outcome.reason().map(|reason| reason.name()));
            format!("node {index} writes {id} at {time} after {seen:?}, {outcome:?}, {request:?}: {json}")
        });
        Some(id)
    }

    /// Prepares `write` and applies it to `view`. Returns `None` if the node saves nothing.
    fn evaluate_write(
        &self,
        node: usize,
        view: &mut Replay<'_>,
        context: &Context<'_>,
        request: Option<Request>,
        write: Write<'_>,
    ) -> Option<(Vec<u8>, Outcome)> {
        let operation = write.operation;
        let writer_view = WriterView {
            has_precheck: true,
            clock_offset_ms: 0,
            membership: &Default::default(),
            can_write: &|_| true,
            lost_attempt_time_ms: None,
            lost_attempt_checkpoint_count: 0,
            corrected_time_ms: None,
            has_ambiguous_dates: false,
            clock_error_ms: 0,
            may_lack_own_writes: false,
            restrictions: &[],
            writer_role_start: 0,
            has_unconfirmed_clock: !self.nodes[node]
                .clock
                .clone()
                .read_at(self.now_ms + write.delay_ms)
                .1
                .is_confirmed,
            latest: view,
            confirmed: &self.checkpoints[context.checkpoint_count as usize].view,
            read_operation: &|id| Ok(self.read_operation(node, id)),
        };
        let preparation = view.prepare_entry(context, operation, writer_view).unwrap();
        let bytes = preparation.operation.unwrap_or_else(|| operation.to_vec());
        let outcome = view.apply_request(context, request, &bytes, false);
        let is_refused = || {
            !outcome.is_applied()
                || preparation.refusal.is_some()
                || Ledger
                    .find_refusal(&bytes, &|key| view.get(key))
                    .unwrap()
                    .is_some()
        };
        let is_saved = write.precheck == Precheck::Off
            || outcome == Outcome::Rejected(Reason::DUPLICATE)
            || !is_refused();
        (is_saved && !context.writer.is_revoked).then_some((bytes, outcome))
    }

    fn read_operation(&self, node: usize, id: EntryId) -> Option<OrderedOperation> {
        let entry = self
            .is_held(node, id)
            .then(|| self.get_entry(id))?
            .slice
            .entries
            .get(0);
        let Payload::Operation { bytes, .. } = entry.payload else {
            return None;
        };
        let mut tail = self.replay_tail(node).outcomes.into_iter();
        let outcome = tail.find_map(|(other, outcome)| (other == id).then_some(outcome));
        Some(OrderedOperation {
            bytes: bytes.to_vec(),
            writer: get_node_key(self.logs[get_log_index(id)].node),
            checkpoint_count: entry.checkpoint_count,
            timestamp_ms: entry.timestamp_ms,
            outcome: outcome.or_else(|| self.find_confirmed_outcome(id))?,
        })
    }
}

fn build_request(key: Key, current_log: usize, observed_count: u64) -> Request {
    match key {
        Key::Chosen(hash) => Request::from_client_hash(&hash, 0, observed_count, true),
        Key::Issued { log, sequence, .. } if log == current_log => Request::Issued { sequence },
        Key::Issued {
            log,
            sequence,
            checkpoint_count,
        } => Request::IssuedEarlier {
            series: get_log_id(log).to_series(),
            sequence,
            checkpoint_count,
        },
    }
}
