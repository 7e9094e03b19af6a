//! Adaptive codecs for entries and view rows on slow links.
//!
//! Those for entries and for snapshots use context mixing, and the one for the changes of a step uses one context per
//! symbol. All keep their model from one message to the next. They know no application's schema, and use only integer arithmetic.
//!
//! Each `code_*` function serves both directions, so the two sides cannot diverge. It takes the value to
//! encode, which a decoder fills with a default, and returns or appends the coded value. Any change to a
//! model needs a new format version. `docs/formats/compression.md` describes the formats.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic)]

mod changes;
mod entries;
mod model;
mod rows;

pub use changes::{Change, ChangeDecoder, ChangeEncoder};
pub use entries::{EntryDecoder, EntryEncoder};
pub use model::{Costs, Part};
pub use rows::{MAX_PIECE_BYTES, MAX_PIECE_ROWS, Row, RowDecoder, RowEncoder, RowList};
