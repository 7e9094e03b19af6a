//! Hash chains and signed runs.

use sha2::{Digest, Sha256};

use crate::work::{WorkKind, record_work};
use crate::{
    DatabaseId, Entries, Hash, Head, Keypair, LogHeader, LogId, RunSignature, SignedHead, Slice,
    TermId,
};

/// The most entry bytes under one signature, so that a cut transfer keeps its progress.
pub const MAX_RUN_BYTES: usize = 1 << 20;

/// The size at which a writer starts a new run within one append.
const TARGET_RUN_BYTES: usize = 64 << 10;

/// Returns the chain hash after appending `entries` to a log whose chain hash is `hash`.
pub fn extend_chain(hash: Hash, entries: &Entries) -> Hash {
    record_work(WorkKind::HashedEntry, entries.len());
    entries.iter_bytes().fold(hash, |hash, bytes| {
        Hash(
            Sha256::new()
                .chain_update(hash.0)
                .chain_update(bytes)
                .finalize()
                .into(),
        )
    })
}

/// Consecutive entries of one log, with the writer's signature of the chain hash after the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// Identifies the log and its writer.
    pub header: LogHeader,
    /// The chain hash before the first entry.
    pub previous_hash: Hash,
    /// The chain hash after the last entry.
    pub end_hash: Hash,
    /// The signature of the log id, the length after the last entry and `end_hash`.
    pub signature: RunSignature,
    /// The entries.
    pub slice: Slice,
}

/// Why a run is not authentic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RunError {
    /// The run has no entry, or more than [`MAX_RUN_BYTES`].
    #[error("run of log {0} has {1} bytes, outside 1 to {MAX_RUN_BYTES}")]
    Size(LogId, usize),
    /// The header does not belong to the log id in this database.
    #[error("header of log {0} belongs to another log or database")]
    Header(LogId),
    /// The entries do not lead from `previous_hash` to `end_hash`.
    #[error("entries of log {0} do not match its chain hash")]
    Chain(LogId),
    /// The signature is not the writer's.
    #[error("signature of log {0} is invalid")]
    Signature(LogId),
}

impl Run {
    /// Checks the header, the hash chain and the signature.
    pub fn verify(&self, database: &DatabaseId) -> Result<(), RunError> {
        let Slice {
            log,
            start,
            ref entries,
        } = self.slice;
        if !(1..=MAX_RUN_BYTES).contains(&entries.byte_count()) {
            return Err(RunError::Size(log, entries.byte_count()));
        }
        if self.header.log_id(database) != log {
            return Err(RunError::Header(log));
        }
        let has_wrong_start =
            start == 0 && self.previous_hash != self.header.initial_hash(database);
        if has_wrong_start || extend_chain(self.previous_hash, entries) != self.end_hash {
            return Err(RunError::Chain(log));
        }
        if !self.signed_head().verify(&self.header, database) {
            return Err(RunError::Signature(log));
        }
        Ok(())
    }

    /// The signed end of the run.
    pub fn signed_head(&self) -> SignedHead {
        SignedHead {
            head: Head {
                log: self.slice.log,
                length: self.slice.end(),
            },
            hash: self.end_hash,
            signature: self.signature,
        }
    }

    /// The chain hash of the log at `length`, if that is within the run or at one of its ends.
    pub fn compute_hash_at(&self, length: u64) -> Option<Hash> {
        if length == self.slice.end() {
            return Some(self.end_hash);
        }
        (self.slice.start..self.slice.end())
            .contains(&length)
            .then(|| extend_chain(self.previous_hash, &self.slice.intersect(0..length).entries))
    }

    /// The part of the run from index `start` on, if it has an entry there or later.
    pub fn trim_front(&self, start: u64) -> Option<Self> {
        let slice = self.slice.intersect(start..u64::MAX);
        let previous_hash = self.compute_hash_at(slice.start)?;
        (!slice.entries.is_empty()).then_some(Self {
            previous_hash,
            slice,
            ..*self
        })
    }

    /// The part of the run before index `end`, without a signature, if it has an entry there.
    pub fn split_unsigned(&self, end: u64) -> Option<Self> {
        let slice = self.slice.intersect(0..end);
        (!slice.entries.is_empty()).then(|| Self {
            end_hash: extend_chain(self.previous_hash, &slice.entries),
            signature: RunSignature::default(),
            slice,
            ..*self
        })
    }

    /// Whether this is the result of [`Self::split_unsigned`], which verifies only together with the rest.
    pub fn is_unsigned(&self) -> bool {
        self.signature == RunSignature::default()
    }

    /// Joins consecutive runs of one log under the last one's signature. Panics if there is none.
    pub fn concatenate(runs: &[Self]) -> Self {
        let (first, last) = (&runs[0], &runs[runs.len() - 1]);
        let parts: Vec<_> = runs.iter().map(|run| run.slice.entries.clone()).collect();
        let slice = Slice {
            entries: Entries::concatenate(&parts),
            ..first.slice
        };
        assert_eq!((slice.log, slice.end()), (last.slice.log, last.slice.end()));
        Self {
            previous_hash: first.previous_hash,
            slice,
            ..*last
        }
    }
}

impl SignedHead {
    /// Whether the signature is that of `header`'s writer.
    #[must_use]
    pub fn verify(&self, header: &LogHeader, database: &DatabaseId) -> bool {
        (self.signature).verify(&header.writer, database, (self.head, self.hash))
    }
}

/// The appending end of one incarnation of a writer's log.
#[derive(Clone, Debug)]
pub struct LogWriter {
    keypair: Keypair,
    database: DatabaseId,
    header: LogHeader,
    head: Head,
    hash: Hash,
}

impl LogWriter {
    /// Opens a new incarnation. `nonce` must never have been used with `keypair`.
    pub fn new(keypair: Keypair, database: DatabaseId, nonce: [u8; 16]) -> Self {
        let header = LogHeader {
            writer: keypair.public_key(),
            nonce,
        };
        let head = Head {
            log: header.log_id(&database),
            length: 0,
        };
        Self {
            keypair,
            database,
            header,
            head,
            hash: header.initial_hash(&database),
        }
    }

    /// Continues the log at `length`, where its chain has `hash`. That forks the log, unless its entries are waived.
    pub fn with_end(mut self, length: u64, hash: Hash) -> Self {
        (self.head.length, self.hash) = (length, hash);
        self
    }

    /// Identifies the log and its writer.
    pub fn header(&self) -> LogHeader {
        self.header
    }

    /// The log's id and length.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Appends `entries` and returns them as signed runs that state no term.
    pub fn append(&mut self, entries: &Entries) -> Vec<Run> {
        self.append_in_term(entries, None)
    }

    /// Like [`Self::append`], for `entries` whose checkpoint counts all have `term` on the writer's chain.
    pub fn append_in_term(&mut self, entries: &Entries, term: Option<TermId>) -> Vec<Run> {
        let mut runs = Vec::new();
        let (mut start, mut byte_count) = (0, 0);
        for (offset, bytes) in entries.iter_bytes().enumerate() {
            if offset > start && byte_count + bytes.len() > TARGET_RUN_BYTES {
                runs.push(self.sign_run(entries.slice(start..offset), term));
                (start, byte_count) = (offset, 0);
            }
            byte_count += bytes.len();
        }
        if start < entries.len() {
            runs.push(self.sign_run(entries.slice(start..entries.len()), term));
        }
        runs
    }

    fn sign_run(&mut self, entries: Entries, term: Option<TermId>) -> Run {
        let previous_hash = self.hash;
        self.hash = extend_chain(previous_hash, &entries);
        let slice = Slice {
            log: self.head.log,
            start: self.head.length,
            entries,
        };
        self.head.length = slice.end();
        let signature =
            RunSignature::sign(&self.keypair, &self.database, (self.head, self.hash), term);
        Run {
            header: self.header,
            previous_hash,
            end_hash: self.hash,
            signature,
            slice,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntriesBuilder, EntryFields, Payload};

    const DATABASE: DatabaseId = DatabaseId([1; 32]);

    fn build_entries(entry_count: i64, body: &[u8]) -> Entries {
        let mut builder = EntriesBuilder::default();
        for timestamp_ms in 0..entry_count {
            let payload = Payload::Operation {
                bytes: body,
                writer_applied: true,
                request: None,
            };
            builder.push(&EntryFields {
                timestamp_ms,
                checkpoint_count: 0,
                heads: &[],
                payload,
            });
        }
        builder.finish()
    }

    fn open_writer() -> LogWriter {
        LogWriter::new(Keypair::from_seed([2; 32]), DATABASE, [3; 16])
    }

    #[test]
    fn runs_verify_after_concatenation_and_trimming() {
        let runs = open_writer().append(&build_entries(200, &[0; 1000]));
        assert_eq!(runs.len(), 4);
        let joined = Run::concatenate(&runs);
        assert_eq!(joined.verify(&DATABASE), Ok(()));
        assert_eq!(joined.trim_front(199).unwrap().verify(&DATABASE), Ok(()));
        assert_eq!(joined.trim_front(200), None);
    }

    #[test]
    fn altered_runs_fail_verification() {
        let run = open_writer().append(&build_entries(3, b"a")).remove(0);
        let log = run.slice.log;
        assert_eq!(run.verify(&DatabaseId([9; 32])), Err(RunError::Header(log)));

        let mut altered = run.clone();
        altered.slice.entries = build_entries(3, b"b");
        assert_eq!(altered.verify(&DATABASE), Err(RunError::Chain(log)));
        altered.end_hash = extend_chain(altered.previous_hash, &altered.slice.entries);
        assert_eq!(altered.verify(&DATABASE), Err(RunError::Signature(log)));

        let mut shifted = run;
        shifted.slice.start = 1;
        assert_eq!(shifted.verify(&DATABASE), Err(RunError::Signature(log)));
    }
}
