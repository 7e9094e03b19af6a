//! Conversion between the JSON of the API and operation bytes.

mod format;
mod openapi;
mod parse;
mod schema;
pub(crate) mod value;

use std::borrow::Cow;

use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfc_quick};

pub(crate) use format::format_value;
pub use format::{format_operation, write_operation_json};
pub use openapi::build_operation_schema;
pub use parse::{ParseError, parse_operation, parse_operation_into, parse_recorded_operation};

/// The JSON name of the `index`th field with `field_tag` in an operation of `type_tag`.
pub(crate) fn find_field_name(type_tag: u8, field_tag: u8, index: usize) -> Option<&'static str> {
    let mut types = schema::OPERATION_TYPES.iter();
    let fields = types.find(|candidate| candidate.tag == type_tag)?.fields;
    let mut fields = fields.iter().filter(|field| field.tag == field_tag);
    fields.nth(index).map(|field| field.name)
}

/// Returns `name` in Unicode normalization form C.
pub(crate) fn normalize_name(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc_quick(name.chars()) == IsNormalized::Yes {
        Cow::Borrowed(name)
    } else {
        Cow::Owned(name.nfc().collect())
    }
}
