//! Prechecks operations on a copy of a view's rows, without saving them.

use kumo_ledger_frozen::formats::RowOverlay;
use kumo_log::{EntryId, LogId};
use kumo_view::{Context, OrderedOperation, Refusal, ViewError, ViewReader, Writer, WriterView};

use crate::operation::{Action, decode_operations};

/// Stands for the entry that is not written.
pub(crate) const TRIAL_ID: EntryId = EntryId {
    log: LogId([0; 16]),
    index: 0,
};

/// Returns the precheck's refusal of the policy `bytes` of `writer`.
pub fn precheck_policy(
    reader: &ViewReader,
    writer: &Writer,
    bytes: &[u8],
) -> Result<Option<Refusal>, ViewError> {
    precheck_entry(reader, writer, bytes, &mut RowOverlay::new(reader))
}

fn precheck_entry(
    reader: &ViewReader,
    writer: &Writer,
    bytes: &[u8],
    overlay: &mut RowOverlay<'_>,
) -> Result<Option<Refusal>, ViewError> {
    let context = Context::new(TRIAL_ID, writer);
    execute_entry(reader, &context, bytes, overlay, &|_| Ok(None))
}

/// Executes `bytes` on `overlay`, and returns the precheck's refusal. `overlay.keys` then has the rows that it used.
pub(crate) fn execute_entry(
    reader: &ViewReader,
    context: &Context<'_>,
    bytes: &[u8],
    overlay: &mut RowOverlay<'_>,
    read_operation: &dyn Fn(EntryId) -> Result<Option<OrderedOperation>, ViewError>,
) -> Result<Option<Refusal>, ViewError> {
    overlay.keys.clear();
    let view = WriterView {
        has_precheck: true,
        latest: reader,
        confirmed: reader,
        has_unconfirmed_clock: false,
        clock_offset_ms: 0,
        membership: reader.chain().membership(),
        can_write: &|name| reader.chain().membership().can_write(name),
        lost_attempt_time_ms: None,
        lost_attempt_checkpoint_count: 0,
        corrected_time_ms: None,
        has_ambiguous_dates: false,
        clock_error_ms: 0,
        may_lack_own_writes: false,
        restrictions: &[],
        writer_role_start: 0,
        read_operation,
    };
    let preparation = crate::prepare::prepare_entry(bytes, context, overlay, view)?;
    overlay.failure.take().map_or(Ok(preparation.refusal), Err)
}

/// Returns the refusal of the first operation in `entries` that `writer` may write only as an admin or a confirmer.
pub fn find_privileged_operation(
    reader: &ViewReader,
    writer: &Writer,
    entries: &[Vec<u8>],
) -> Result<Option<Refusal>, ViewError> {
    let plain_writer = Writer {
        is_admin: false,
        is_confirmer: false,
        ..writer.clone()
    };
    let mut overlays = [RowOverlay::new(reader), RowOverlay::new(reader)];
    for operation in entries
        .iter()
        .flat_map(|bytes| decode_operations(bytes).unwrap_or_default())
    {
        // No role changes the outcome of these, and they may be many.
        if operation.reports_goods() || matches!(operation.action, Action::Decide(_)) {
            continue;
        }
        // An entry has only its first refusal, which would hide those of its later operations.
        let mut bytes = Vec::new();
        operation.encode(0, &mut bytes);
        let refusal = precheck_entry(reader, writer, &bytes, &mut overlays[0])?;
        let plain_refusal = precheck_entry(reader, &plain_writer, &bytes, &mut overlays[1])?;
        if plain_refusal.is_some() && plain_refusal != refusal {
            return Ok(plain_refusal);
        }
    }
    Ok(None)
}
