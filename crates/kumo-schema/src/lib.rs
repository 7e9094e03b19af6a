//! Converts between the JSON of an operation and its [fields](kumo_log::field), as a [`Schema`] describes them.
//!
//! Each version of the ledger's rules has its own schema.

#![deny(clippy::disallowed_methods)]

mod format;
pub mod limits;
mod openapi;
mod parse;
pub mod patch;
mod schema;
pub mod value;

use std::borrow::Cow;

use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfc_quick};

pub use format::{format_date, format_value};
pub use parse::{Members, ParseError};
pub use schema::{
    EXTENDED_TYPE, FIRST_EXTENDED_TYPE, Field, Kind, MemberCheck, OperationType, Presence, Schema,
    TYPE, write_type,
};

/// Returns `name` in Unicode normalization form C.
pub fn normalize_name(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc_quick(name.chars()) == IsNormalized::Yes {
        Cow::Borrowed(name)
    } else {
        Cow::Owned(name.nfc().collect())
    }
}
