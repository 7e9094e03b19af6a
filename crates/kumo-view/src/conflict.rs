//! Conflicts: entries that their writer saw applied and that the view rejects. Each is a row.

use std::ops::ControlFlow;

use kumo_log::{DecodeError, EntryId, LogId, codec};

use crate::{Context, FIRST_RESERVED_KEY_BYTE, OutcomeCode, Reason, Rows, ViewError};

const CONFLICT_PREFIX: u8 = FIRST_RESERVED_KEY_BYTE;
const KEY_BYTES: usize = 25;

/// An unresolved conflict, borrowed from its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict<'a> {
    /// The rejected entry.
    pub id: EntryId,
    /// The rejection.
    pub outcome: OutcomeCode,
    /// The name of the entry's writer.
    pub writer: &'a str,
    /// The entry's operation.
    pub operation: &'a [u8],
}

impl<'a> Conflict<'a> {
    /// The conflict of the entry `context`, whose `operation` is rejected for `reason`.
    pub fn new(context: &Context<'a>, operation: &'a [u8], reason: Reason) -> Self {
        Self {
            id: context.id,
            outcome: OutcomeCode::from_reason(reason),
            writer: &context.writer.name,
            operation,
        }
    }

    /// The key of the row for entry `id`. An application resolves the conflict by deleting it.
    #[inline]
    pub fn encode_key(id: EntryId) -> [u8; KEY_BYTES] {
        let mut key = [CONFLICT_PREFIX; KEY_BYTES];
        key[1..17].copy_from_slice(&id.log.0);
        key[17..].copy_from_slice(&id.index.to_be_bytes());
        key
    }

    /// Visits the conflicts in `rows` by ascending id, starting after the id `after`.
    pub fn scan(
        rows: &dyn Rows,
        after: Option<EntryId>,
        mut visit: impl FnMut(Conflict<'_>) -> ControlFlow<()>,
    ) -> Result<(), ViewError> {
        let start = match after {
            Some(id) => [&Self::encode_key(id)[..], &[0]].concat(),
            None => vec![CONFLICT_PREFIX],
        };
        let mut failure = None;
        let mut visit_row = |key: &[u8], value: &[u8]| match Conflict::decode(key, value) {
            Ok(conflict) => visit(conflict),
            Err(error) => {
                failure = Some(error);
                ControlFlow::Break(())
            }
        };
        rows.scan(&start, Some(&[CONFLICT_PREFIX + 1]), &mut visit_row)?;
        failure.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Whether `key` is the key of a conflict.
    #[inline]
    pub fn is_key(key: &[u8]) -> bool {
        key.len() == KEY_BYTES && key[0] == CONFLICT_PREFIX
    }

    /// Appends the row's value to `output`.
    pub fn write_value(&self, output: &mut Vec<u8>) {
        output.push(self.outcome.0);
        codec::write_varint(output, self.writer.len() as u64);
        output.extend_from_slice(self.writer.as_bytes());
        output.extend_from_slice(self.operation);
    }

    /// Decodes a row.
    pub fn decode(mut key: &[u8], mut value: &'a [u8]) -> Result<Self, DecodeError> {
        codec::read_byte(&mut key)?;
        let log = LogId(codec::read_array(&mut key)?);
        let index = u64::from_be_bytes(codec::read_array(&mut key)?);
        let outcome = OutcomeCode(codec::read_byte(&mut value)?);
        let name_length = codec::read_varint(&mut value)?;
        let name = codec::read_bytes(&mut value, name_length)?;
        Ok(Self {
            id: EntryId { log, index },
            outcome,
            writer: str::from_utf8(name).map_err(|_| DecodeError::Invalid("writer name"))?,
            operation: value,
        })
    }
}
