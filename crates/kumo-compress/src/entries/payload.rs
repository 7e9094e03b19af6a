//! Codes a payload as its **shape** and the values of its [fields](kumo_log::field).
//!
//! A shape is the payload's kind and its tags. A body that is not a list of fields is one opaque value.

use kumo_log::codec::{check_limit, write_varint};
use kumo_log::field::{FIRST_BYTES_TAG, Value, read_field};
use kumo_log::{DecodeError, Payload, RequestFields};

use super::counters::Counters;
use super::directory::Slot;
use super::requests::RequestModel;
use super::subjects::{SubjectKey, Subjects, Usage};
use crate::model::{
    CodedValue, Contexts, Domain, MAX_REFERENCE_BYTES, Model, NO_CONTEXT, Origin, Part, Predictor,
    hash_parts,
};

/// Set in a shape's first byte if the body is opaque.
const OPAQUE_FLAG: u8 = 0x80;
/// A body with more fields is opaque.
const MAX_FIELD_COUNT: usize = 8_192;
const CACHE_INDEX_BITS: u32 = 12;
/// Replaces the hash of a value that is unlikely to recur.
const UNIQUE_VALUE: u64 = 1;

/// What a log last wrote with one tag.
#[derive(Clone, Default)]
struct LastField {
    /// The start of the last new byte string.
    bytes: Vec<u8>,
    /// The last integer, minus the index of the entry that first used its subject.
    index_offset: u64,
}

/// What predicts the next field of an operation.
struct OperationState {
    usage: Usage,
    subject: Option<SubjectKey>,
    /// The hashes of the last two values, the most recent first.
    previous_hashes: [u64; 2],
    previous_tag: u8,
    /// Whether another field has the current one's tag, and either follows it directly or precedes it indirectly. So is the
    /// source of a handoff, both in its offer and in its acceptance.
    is_secondary: bool,
}

impl OperationState {
    /// A subject remembers a secondary field under a tag of its own.
    fn get_subject_tag(&self, tag: u8) -> u8 {
        if self.is_secondary { tag | 0x80 } else { tag }
    }

    fn get_class(&self, tag: u8) -> u64 {
        hash_parts([
            get_column(tag),
            self.usage.operation_type.into(),
            self.previous_tag.into(),
        ])
    }

    fn build_contexts(&self, tag: u8) -> Contexts<3, 4> {
        let [first, second] = self.previous_hashes;
        let log = u64::from(self.usage.slot) + 1;
        let is_repeated = tag == self.previous_tag;
        let in_log = if is_repeated {
            hash_parts([log, first])
        } else {
            log
        };
        let pair = if second == NO_CONTEXT {
            hash_parts([log, first])
        } else {
            NO_CONTEXT
        };
        let class = hash_parts([get_column(tag), is_repeated.into()]);
        Contexts::with_column(
            get_column(tag),
            class,
            [0, log, self.get_class(tag)],
            [in_log, first, second, pair],
        )
    }
}

fn get_column(tag: u8) -> u64 {
    Domain::Field.hash_member(tag.into())
}

fn get_cache_index(slot: Slot, tag: u8) -> usize {
    (hash_parts([slot.into(), tag.into()]) >> (64 - CACHE_INDEX_BITS)) as usize
}

pub struct PayloadModel {
    pub counters: Counters,
    /// By tag: the fields of the current operation, and those that are coded.
    field_counts: [[u16; 256]; 2],
    subjects: Subjects,
    requests: RequestModel,
    /// A direct-mapped cache, by log and tag.
    last_fields: Vec<LastField>,
    /// A direct-mapped cache, by log: the id of its last shape.
    last_shapes: Vec<u32>,
    input_shape: Vec<u8>,
    shape: Vec<u8>,
    value: Vec<u8>,
    body: Vec<u8>,
}

impl Default for PayloadModel {
    fn default() -> Self {
        Self {
            counters: Counters::default(),
            field_counts: [[0; _]; _],
            subjects: Subjects::default(),
            requests: RequestModel::default(),
            last_fields: vec![LastField::default(); 1 << CACHE_INDEX_BITS],
            last_shapes: vec![0; 1 << CACHE_INDEX_BITS],
            input_shape: Vec::new(),
            shape: Vec::new(),
            value: Vec::new(),
            body: Vec::new(),
        }
    }
}

impl PayloadModel {
    /// Codes the `payload` of the entry with `index` in the log with `slot`.
    pub fn code_payload(
        &mut self,
        model: &mut Model,
        slot: Slot,
        index: u64,
        payload: Payload<'_>,
    ) -> Result<Payload<'_>, DecodeError> {
        if model.clear_if_full() || self.subjects.is_full() {
            self.subjects = Subjects::default();
        }
        let (_, mut body) = payload.to_parts();
        self.code_shape(model, slot, payload)?;
        let kind = *self
            .shape
            .first()
            .ok_or(DecodeError::Invalid("empty shape"))?;
        self.body.clear();
        if let Some(empty) = RequestFields::from_kind(kind & !OPAQUE_FLAG) {
            let input = payload.request().map_or(empty, RequestFields::from);
            (self.requests.code_request(model, slot, input)).write(&mut self.body);
        }
        if kind & OPAQUE_FLAG != 0 {
            let (column, scope) = (Domain::Shape.hash_member(kind.into()), u64::from(slot) + 1);
            let origin = Origin {
                scope,
                ..Origin::from_column(column)
            };
            model.code_value(
                origin,
                &Contexts::new(column, [0], [scope]),
                body,
                &mut self.body,
            )?;
            return Payload::from_parts(kind & !OPAQUE_FLAG, &self.body);
        }
        model.record_cost(Part::Shapes);
        let operation_type = self.shape.get(1).copied().unwrap_or(0);
        let mut state = OperationState {
            usage: Usage {
                slot,
                index,
                operation_type,
            },
            subject: None,
            previous_hashes: [NO_CONTEXT; 2],
            previous_tag: 0,
            is_secondary: false,
        };
        self.counters.start_operation(operation_type);
        self.field_counts = [[0; _]; _];
        for &tag in &self.shape[1..] {
            self.field_counts[0][usize::from(tag)] += 1;
        }
        for position in 1..self.shape.len() {
            let tag = self.shape[position];
            let (integer, bytes) = match read_field(&mut body) {
                Ok((_, Value::Integer(integer))) => (integer, &[][..]),
                Ok((_, Value::Bytes(bytes))) => (0, bytes),
                Err(_) => (0, &[][..]),
            };
            state.is_secondary = self.shape.get(position + 1) == Some(&tag)
                || (self.field_counts[1][usize::from(tag)] > 0 && state.previous_tag != tag);
            self.body.push(tag);
            let hash = match tag < FIRST_BYTES_TAG {
                true => self.code_integer(model, &state, tag, integer),
                false => self.code_bytes(model, &mut state, tag, bytes)?,
            };
            state.previous_hashes = [hash, state.previous_hashes[0]];
            state.previous_tag = tag;
            self.field_counts[1][usize::from(tag)] += 1;
            model.record_cost(Part::Field {
                tag,
                operation_type,
            });
        }
        Payload::from_parts(kind, &self.body)
    }

    fn code_shape(
        &mut self,
        model: &mut Model,
        slot: Slot,
        payload: Payload<'_>,
    ) -> Result<(), DecodeError> {
        let (kind, mut body) = payload.to_parts();
        let is_operation = matches!(payload, Payload::Operation { .. });
        self.input_shape.clear();
        self.input_shape.push(kind);
        while !body.is_empty() {
            match read_field(&mut body) {
                Ok((tag, _)) if is_operation && self.input_shape.len() <= MAX_FIELD_COUNT => {
                    self.input_shape.push(tag)
                }
                _ => {
                    self.input_shape = vec![kind | OPAQUE_FLAG];
                    break;
                }
            }
        }
        let column = Domain::Shape.hash_member(0);
        let last_shape = &mut self.last_shapes[get_cache_index(slot, 0)];
        let contexts = Contexts::new(column, [0, slot.into(), (*last_shape).into()], []);
        self.shape.clear();
        let coded = model.code_value(
            Origin::from_column(column),
            &contexts,
            &self.input_shape,
            &mut self.shape,
        )?;
        *last_shape = coded.id.unwrap_or(u32::MAX);
        check_limit("shape_length", self.shape.len() as u64, 1 + MAX_FIELD_COUNT).map(drop)
    }

    /// Codes `integer`, appends it to the body, and returns its hash.
    fn code_integer(
        &mut self,
        model: &mut Model,
        state: &OperationState,
        tag: u8,
        integer: u64,
    ) -> u64 {
        let predictor = &mut model.predictor;
        let context = Domain::Recollection.hash_member(state.get_class(tag));
        let [field_counts, coded_counts] = &self.field_counts;
        let key =
            self.counters
                .compute_key(tag, coded_counts[usize::from(tag)].into(), field_counts);
        let code_directly =
            |predictor: &mut Predictor| match self.subjects.get_subject(state.subject) {
                None => predictor.code_integer(&state.build_contexts(tag), integer),
                Some(subject) => {
                    // A version or serial number of a subject often follows from the entry that created it.
                    let (slot, index) = subject.first_use;
                    let offset = &mut self.last_fields[get_cache_index(slot, tag)].index_offset;
                    let remembered = subject.get_field(tag).map(u64::from);
                    let expected = remembered.unwrap_or(offset.wrapping_add(index.into()));
                    let is_plausible = remembered.is_some() || (1 << 12..1 << 63).contains(offset);
                    let integer = match is_plausible
                        && predictor
                            .code_flag([context, remembered.is_some().into()], integer == expected)
                    {
                        true => expected,
                        false => predictor.code_integer(&state.build_contexts(tag), integer),
                    };
                    if integer >= 1 << 12 {
                        *offset = integer.wrapping_sub(index.into());
                    }
                    subject.set_field(tag, integer as u32);
                    integer
                }
            };
        let integer = self
            .counters
            .code_integer(predictor, tag, key, integer, code_directly);
        write_varint(&mut self.body, integer);
        hash_parts([tag.into(), integer])
    }

    /// Codes `bytes`, appends them to the body with their length, and returns their hash.
    fn code_bytes(
        &mut self,
        model: &mut Model,
        state: &mut OperationState,
        tag: u8,
        bytes: &[u8],
    ) -> Result<u64, DecodeError> {
        let is_transient = model.dictionaries.is_transient(get_column(tag));
        self.value.clear();
        let coded = self.code_string(model, state, tag, is_transient, bytes)?;
        write_varint(&mut self.body, self.value.len() as u64);
        self.body.extend_from_slice(&self.value);
        let Some(id) = coded.id else {
            return Ok(UNIQUE_VALUE);
        };
        if let Some(subject) = self.subjects.get_subject(state.subject) {
            subject.set_field(state.get_subject_tag(tag), id);
        }
        if is_transient
            && state
                .subject
                .is_none_or(|(subject_tag, _)| subject_tag == tag)
        {
            self.subjects.record_use((tag, id), state.usage);
            state.subject = Some((tag, id));
        }
        if !is_transient {
            self.counters.add_name(tag, id.into());
        }
        Ok(if is_transient {
            UNIQUE_VALUE
        } else {
            hash_parts([tag.into(), id.into()])
        })
    }

    fn code_string(
        &mut self,
        model: &mut Model,
        state: &OperationState,
        tag: u8,
        is_transient: bool,
        bytes: &[u8],
    ) -> Result<CodedValue, DecodeError> {
        let (column, class, slot) = (get_column(tag), state.get_class(tag), state.usage.slot);
        let remembered = self
            .subjects
            .get_subject(state.subject)
            .and_then(|subject| subject.get_field(state.get_subject_tag(tag)));
        let id = (is_transient || remembered.is_some())
            .then(|| model.find_id(column, bytes))
            .flatten();
        let predictor = &mut model.predictor;
        let mut known_id = remembered.filter(|_| {
            predictor.code_flag([Domain::Recollection.hash_member(class)], id == remembered)
        });
        if known_id.is_none() && is_transient {
            known_id = self
                .subjects
                .code_reference(predictor, class, slot, tag, id)?;
        }
        if let Some(id) = known_id {
            return model.append_value(column, id, &mut self.value);
        }
        let reference = &mut self.last_fields[get_cache_index(slot, tag)].bytes;
        let origin = Origin {
            column,
            scope: u64::from(slot) + 1,
            reference,
        };
        let coded = model.code_value(origin, &state.build_contexts(tag), bytes, &mut self.value)?;
        if coded.is_new {
            self.value[..self.value.len().min(MAX_REFERENCE_BYTES)].clone_into(reference);
        }
        Ok(coded)
    }
}
