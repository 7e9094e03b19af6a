//! Stores clock evidence as the last field of an entry.

use kumo_clock::ClockEvidence;
use kumo_log::field::{self, Value};

use crate::operation::{EARLIER_RULES_PERIOD, get_writer_period, is_well_formed};
use crate::tag;

/// Returns the prepared `operation` with `evidence`, or `None` if its format has no field for that.
pub(crate) fn attach_evidence(operation: &[u8], evidence: &[u8]) -> Option<Vec<u8>> {
    if get_writer_period(operation) == EARLIER_RULES_PERIOD || !is_well_formed(operation) {
        return None;
    }
    let mut bytes = split_evidence(operation)
        .map_or(operation, |(fields, _)| fields)
        .to_vec();
    field::write_bytes(&mut bytes, tag::CLOCK, evidence);
    Some(bytes)
}

/// Returns an operation that has no effect, and exists to carry evidence.
pub(crate) fn build_clock_operation() -> Vec<u8> {
    let mut bytes = Vec::new();
    field::write_integer(&mut bytes, tag::CLOCK_VERIFY, 0);
    bytes
}

pub(crate) fn read_evidence(operation: &[u8]) -> Option<ClockEvidence> {
    ClockEvidence::decode(split_evidence(operation)?.1)
}

/// Returns the fields of `operation` before its evidence, and the evidence.
fn split_evidence(operation: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut input = operation;
    while !input.is_empty() {
        let length = operation.len() - input.len();
        if let (tag::CLOCK, Value::Bytes(evidence)) = field::read_field(&mut input).ok()? {
            return Some((&operation[..length], evidence));
        }
    }
    None
}
