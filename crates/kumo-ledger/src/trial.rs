//! Prechecks operations on a copy of a view's rows, without saving them.

use kumo_ledger_frozen::formats::RowOverlay;
use kumo_log::{EntryId, LogId};
use kumo_view::{Context, Refusal, ViewError, ViewReader, Writer, WriterView};

use crate::operation::{Action, decode_operations};
use crate::rules::Executor;

/// Stands for the entry that is not written.
const TRIAL_ID: EntryId = EntryId {
    log: LogId([0; 16]),
    index: 0,
};

/// Returns the precheck's refusal of the policy `bytes` of `writer`.
pub fn precheck_policy(
    reader: &ViewReader,
    writer: &Writer,
    bytes: &[u8],
) -> Result<Option<Refusal>, ViewError> {
    let mut overlay = RowOverlay::new(reader);
    let view = WriterView {
        has_precheck: true,
        latest: reader,
        confirmed: reader,
        has_unconfirmed_clock: false,
        clock_offset_ms: 0,
        membership: reader.chain().membership(),
        can_write: &|name| reader.chain().membership().can_write(name),
        may_lack_own_writes: false,
        writer_role_start: 0,
        read_operation: &|_| Ok(None),
    };
    let preparation =
        crate::prepare::prepare_entry(bytes, &Context::new(TRIAL_ID, writer), &mut overlay, view)?;
    overlay.failure.map_or(Ok(preparation.refusal), Err)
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
        let [refusal, plain_refusal] = [(writer, 0), (&plain_writer, 1)].map(|(writer, index)| {
            let context = Context::new(TRIAL_ID, writer);
            let mut executor = Executor::new_precheck(&context, &mut overlays[index]);
            executor.execute_operation(&operation);
            executor.into_refusal()
        });
        if plain_refusal.is_some() && plain_refusal != refusal {
            return Ok(plain_refusal);
        }
    }
    (overlays.into_iter().find_map(|overlay| overlay.failure)).map_or(Ok(None), Err)
}
