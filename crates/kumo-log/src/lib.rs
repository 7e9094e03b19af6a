//! Signed per-writer logs and the pack codec.
//!
//! A writer's log is a hash chain of [`Entry`] values. One signature over the chain hash verifies a
//! whole [`Run`].

#![deny(clippy::disallowed_methods)]

pub mod batch;
mod budget;
pub mod codec;
mod crypto;
mod entry;
pub mod field;
mod id;
pub mod pack;
mod request;
mod run;
mod run_signature;
mod slice;
pub mod work;

pub use codec::DecodeError;
pub use crypto::{Domain, Keypair, PublicKey, Signature, verify_confirmer_signatures};
pub use entry::{
    Anchor, Entry, EntryFields, ForkProof, Heads, MAX_ENTRY_BYTES, MAX_HEADS, Payload, SignedHead,
    TIMESTAMP_UNIT_MS,
};
pub use id::{DatabaseId, EntryId, Hash, Head, LogHeader, LogId, ParseIdError};
pub use request::{Request, RequestFields};
pub use run::{LogWriter, MAX_RUN_BYTES, Run, RunError, extend_chain};
pub use run_signature::{RunSignature, TermId};
pub use slice::{Entries, EntriesBuilder, Slice};
