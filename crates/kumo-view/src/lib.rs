//! Deterministic views over the ordered entries.
#![allow(dead_code)]

mod application;
mod conflict;
mod digest;
mod error;
mod outcome;
pub mod reference;

pub use application::{
    Application, Context, FIRST_RESERVED_KEY_BYTE, KeyList, RowVisitor, Rows, Slot, Transaction,
    Writer,
};
pub use conflict::Conflict;
pub use digest::{AdditiveHash, Digest};
pub use error::ViewError;
pub use outcome::{Outcome, OutcomeCode, Reason};
