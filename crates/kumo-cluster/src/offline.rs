//! A writer without a process. It runs a node's own steps for each write, on a plain replay.

use kumo_ledger::Ledger;
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Hash, LogId, LogWriter, Payload, Request, Run,
};
use kumo_view::reference::Replay;
use kumo_view::{Application, Context, OrderedOperation, Writer, WriterView};

use crate::client::KeyKind;
use crate::workload::{is_relative_reversal, resolve_reversal};

/// Appends one entry to `log`, with a signature of its own.
pub fn sign_entry(log: &mut LogWriter, fields: &EntryFields<'_>) -> Run {
    let mut builder = EntriesBuilder::default();
    builder.push(fields);
    log.append(&builder.finish()).swap_remove(0)
}

/// The state of one log.
pub struct OfflineWriter {
    /// The member, with the rules and periods of its view.
    pub writer: Writer,
    /// The number of checkpoints in its view.
    pub checkpoint_count: u64,
    keys: KeyKind,
    next_id: EntryId,
    /// The last operation, which the next may reverse.
    previous: Option<(EntryId, OrderedOperation)>,
}

/// An operation as its writer signs it.
pub struct WrittenOperation {
    /// Its entry.
    pub id: EntryId,
    /// What a client would have sent.
    pub json: String,
    /// The prepared encoding.
    pub bytes: Vec<u8>,
    /// Whether the writer's view applied it.
    pub is_applied: bool,
    request: Option<Request>,
}

impl WrittenOperation {
    /// Returns the payload of the entry.
    pub fn to_payload(&self) -> Payload<'_> {
        Payload::Operation {
            bytes: &self.bytes,
            writer_applied: self.is_applied,
            request: self.request,
        }
    }
}

impl OfflineWriter {
    /// Starts `log`, in which each operation has its own key of the kind `keys`.
    pub fn new(writer: Writer, log: LogId, checkpoint_count: u64, keys: KeyKind) -> Self {
        Self {
            writer,
            checkpoint_count,
            keys,
            next_id: EntryId { log, index: 0 },
            previous: None,
        }
    }

    /// Prepares the workload's `line` as the next entry, and applies it to `view`.
    pub fn write_line(
        &mut self,
        view: &mut Replay<'_>,
        mut line: String,
        timestamp_ms: i64,
    ) -> anyhow::Result<WrittenOperation> {
        if is_relative_reversal(&line) {
            line = resolve_reversal(&line, self.previous.as_ref().map(|(id, _)| *id))?;
        }
        let (id, checkpoint_count) = (self.next_id, self.checkpoint_count);
        let context = Context {
            timestamp_ms,
            checkpoint_count,
            ..Context::new(id, &self.writer)
        };
        let bytes = kumo_ledger::parse_operation(line.as_bytes())?;
        let writer_view = WriterView {
            has_precheck: false,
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
            has_unconfirmed_clock: false,
            latest: view,
            confirmed: view,
            read_operation: &|id| {
                let previous = self.previous.as_ref().filter(|previous| previous.0 == id);
                Ok(previous.map(|(_, operation)| operation.clone()))
            },
        };
        let bytes = view
            .prepare_entry(&context, &bytes, writer_view)?
            .operation
            .unwrap_or(bytes);
        let request = match self.keys {
            KeyKind::None => None,
            KeyKind::Issued => Some(Request::Issued { sequence: id.index }),
            KeyKind::Client => Some(Request::from_client_hash(
                &Hash::compute("kumo benchmark key", &[id.to_string().as_bytes()]),
                0,
                view.count_requests(&self.writer.key),
                Ledger.hash_client_fields(&bytes).is_some(),
            )),
        };
        let outcome = view.apply_request(&context, request, &bytes, false);
        let operation = OrderedOperation {
            bytes: bytes.clone(),
            writer: self.writer.key,
            checkpoint_count,
            timestamp_ms: context.timestamp_ms,
            outcome,
        };
        (self.previous, self.next_id.index) = (Some((id, operation)), id.index + 1);
        Ok(WrittenOperation {
            id,
            json: line,
            bytes,
            is_applied: outcome.is_applied(),
            request,
        })
    }
}
