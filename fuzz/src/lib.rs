//! The checks behind the fuzz targets. Each panics if the input exposes a bug.

mod bulletins;
mod changes;
mod checkpoints;
mod compression;
mod disk;
mod formats;
mod http;
mod ledger;
mod network;
mod peers;
mod recovery;
pub mod seeds;
mod transport;

pub use bulletins::check_bulletins;
pub use changes::check_change_stream;
pub use checkpoints::check_merged_checkpoints;
pub use compression::{check_entry_stream, check_row_stream};
pub use disk::{check_storage, check_storage_frames, check_view_store};
pub use formats::{check_batch, check_entry, check_pack, check_records, check_snapshot_chunk};
pub use http::check_http;
pub use kumo_cli::check_csv;
pub use kumo_node::check_invitation;
pub use kumo_store::view_store::check_page;
pub use kumo_sync::snapshot::rows::fuzzing::check_row_assembly;
pub use kumo_sync::steps::fuzzing::check_step;
pub use kumo_view::check_segment;
pub use ledger::{check_ledger_json, check_ledger_operations};
pub use peers::{check_aged_replica, check_bundle, check_replica, check_requests};
pub use recovery::{check_choice_record, check_recovery_bundle};
pub use transport::check_transport;

use kumo_log::codec::{read_varint, write_varint};

/// Checks one input.
pub type Check = fn(&[u8]);

/// Each target's name and check.
pub const TARGETS: [(&str, Check); 31] = [
    ("aged_replica", check_aged_replica),
    ("merged_checkpoints", check_merged_checkpoints),
    ("requests", check_requests),
    ("choice_record", check_choice_record),
    ("recovery_bundle", check_recovery_bundle),
    ("csv", check_csv),
    ("http", check_http),
    ("bundle_encryption", check_bundle_encryption),
    ("bundle_framing", check_bundle_framing),
    ("invitation", check_invitation),
    ("page", check_page),
    ("segment", check_segment),
    ("batch", check_batch),
    ("bulletins", check_bulletins),
    ("bundle", check_bundle),
    ("entry", check_entry),
    ("ledger_json", check_ledger_json),
    ("ledger_operations", check_ledger_operations),
    ("change_stream", check_change_stream),
    ("entry_stream", check_entry_stream),
    ("row_assembly", check_row_assembly),
    ("row_stream", check_row_stream),
    ("pack", check_pack),
    ("records", check_records),
    ("replica", check_replica),
    ("snapshot_chunk", check_snapshot_chunk),
    ("steps", check_step),
    ("storage", check_storage),
    ("storage_frames", check_storage_frames),
    ("transport", check_transport),
    ("view_store", check_view_store),
];

pub use kumo_node::check_bundle_encryption;

/// Reads `input` as the records of a bundle file.
pub fn check_bundle_framing(input: &[u8]) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    runtime.block_on(kumo_node::check_bundle_framing(input));
}

/// Splits `input` into steps: an opcode byte, a varint length and a payload of at most that length.
fn split_steps(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let opcode = *input.split_off_first()?;
        let length = read_varint(&mut input).ok()?.min(input.len() as u64);
        Some((opcode, input.split_off(..length as usize)?))
    })
}

/// The inverse of [`split_steps`] for one step.
fn encode_step(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let mut step = vec![opcode];
    write_varint(&mut step, payload.len() as u64);
    step.extend_from_slice(payload);
    step
}

/// Reads a byte, or 0 at the end of `input`.
fn take_byte(input: &mut &[u8]) -> u8 {
    input.split_off_first().copied().unwrap_or_default()
}

/// For each 3 bytes of `edits` (a 16-bit offset and a value), replaces the varint at that offset of
/// `bytes`. Byte-level mutations rarely make a valid varint of another length.
fn replace_varints(bytes: &mut Vec<u8>, edits: &[u8]) {
    for &[low, high, value] in edits.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % bytes.len().max(1);
        let mut rest = &bytes[offset..];
        if read_varint(&mut rest).is_ok() {
            let mut varint = Vec::new();
            write_varint(&mut varint, widen_byte(value));
            bytes.splice(offset..bytes.len() - rest.len(), varint);
        }
    }
}

/// Maps half of the bytes to themselves, and the others to the limits of integer types.
fn widen_byte(byte: u8) -> u64 {
    match byte {
        ..0x80 => byte.into(),
        _ => (u64::MAX >> [0, 0, 1, 32][usize::from(byte & 3)]) - u64::from(byte >> 2 & 1),
    }
}
