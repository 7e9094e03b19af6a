//! Conversion between the JSON of the API and operation bytes.

mod format;
mod openapi;
mod parse;
mod schema;
pub(crate) mod value;

use std::borrow::Cow;

use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfc_quick};

pub use format::{format_operation, write_operation_json};
pub use openapi::build_operation_schema;
pub use parse::{ParseError, parse_operation, parse_operation_into, parse_recorded_operation};

/// Returns `name` in Unicode normalization form C.
pub(crate) fn normalize_name(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc_quick(name.chars()) == IsNormalized::Yes {
        Cow::Borrowed(name)
    } else {
        Cow::Owned(name.nfc().collect())
    }
}
