//! Searches of history. Only confirmers keep all of it, so a confirmer runs the confirmed part for a device.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::{Reason, ViewError, ViewReader};

/// What a search reads.
#[derive(Clone, Copy)]
pub struct SearchContext<'a> {
    /// The view to search.
    pub reader: &'a ViewReader,
    /// The directory that a wipe removes. An application may keep an index in a subdirectory.
    pub data_directory: &'a Path,
    /// Set once nobody waits for the result.
    pub cancellation: &'a AtomicBool,
}

impl SearchContext<'_> {
    /// Whether the search may stop with any result.
    pub fn is_cancelled(&self) -> bool {
        self.cancellation.load(Ordering::Relaxed)
    }
}

/// The device that keeps a [local index](HistoryService::update_local_index).
pub struct LocalIndexOwner<'a> {
    /// Its member's key.
    pub key: kumo_log::PublicKey,
    /// Its setting `site`.
    pub site: Option<&'a str>,
    /// Its wall clock, which may be wrong.
    pub now_ms: i64,
}

/// The result of [`HistoryService::update_local_index`].
pub enum LocalIndexStep {
    /// The index needs no further step for this view.
    Complete,
    /// Another step is due.
    Progress,
    /// The next step needs a confirmer's result of [`HistoryService::search_confirmed`] for these arguments.
    #[allow(missing_docs)]
    Query { end: u64, query: Vec<u8> },
}

/// The result of [`HistoryService::search_local_index`].
pub struct LocalAnswer {
    /// The answer, in the form of a confirmer's.
    pub bytes: Vec<u8>,
    /// Whether the whole history would add nothing.
    pub is_complete: bool,
}

/// The result of [`HistoryService::build_repeat_reversals`].
#[derive(Default)]
pub struct RepeatPage {
    /// The operations that cancel the later attempt. A node of the retry's member saves them, with a precheck.
    pub operations: Vec<Vec<u8>>,
    /// The index in the write of the first operation that was not compared. `None` if the write has no further one.
    pub next_index: Option<u64>,
}

/// The part of an application that reads history. No method affects outcomes, and each may block for seconds.
pub trait HistoryService: Send + Sync {
    /// Answers `query` about the confirmed positions below `end`. Any member may have sent it.
    fn search_confirmed(
        &self,
        query: &[u8],
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<Vec<u8>, ViewError>;

    /// On a confirmer, does one step of indexing the confirmed `order`. Returns false if there was nothing to do.
    fn extend_index(
        &self,
        _order: &dyn crate::OrderedHistory,
        _data_directory: &Path,
        _is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, ViewError> {
        Ok(false)
    }

    /// The number of entries that [`extend_index`](Self::extend_index) has stored. With it, a confirmer indexes a merge
    /// in large batches.
    fn read_indexed_length(&self, _data_directory: &Path) -> Option<u64> {
        None
    }

    /// Does one step of making the index faster to read. Returns false if there was nothing to do. Another thread may be
    /// in [`extend_index`](Self::extend_index).
    fn compact_index(
        &self,
        _order: &dyn crate::OrderedHistory,
        _data_directory: &Path,
        _is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, ViewError> {
        Ok(false)
    }

    /// Deletes what [`extend_index`](Self::extend_index) has stored for the positions from `length` on.
    fn truncate_index(&self, _length: u64, _data_directory: &Path) -> std::io::Result<()> {
        Ok(())
    }

    /// On a device, does one step of indexing what it must answer without a confirmer after pruning. The view of
    /// `context` is the confirmed one. `answer` belongs to the query of an earlier step.
    fn update_local_index(
        &self,
        _owner: &LocalIndexOwner<'_>,
        _answer: Option<&[u8]>,
        _context: SearchContext<'_>,
    ) -> Result<LocalIndexStep, ViewError> {
        Ok(LocalIndexStep::Complete)
    }

    /// Like [`search_confirmed`](Self::search_confirmed), from the local index. Returns `None` for a `query` about other data.
    fn search_local_index(
        &self,
        _query: &[u8],
        _end: u64,
        _context: SearchContext<'_>,
    ) -> Option<Result<LocalAnswer, ViewError>> {
        None
    }

    /// Returns the query for [`search_confirmed`](Self::search_confirmed) that compares two attempts of one write, which
    /// the view [did not recognize](crate::Context::may_be_duplicate), from the operation at `start_index` on. `attempts`
    /// are their first entries.
    fn build_repeat_query(
        &self,
        _attempts: [kumo_log::EntryId; 2],
        _start_index: u64,
    ) -> Option<Vec<u8>> {
        None
    }

    /// Reads the `answer` to that query.
    fn build_repeat_reversals(
        &self,
        _answer: &[u8],
        _context: SearchContext<'_>,
    ) -> Result<RepeatPage, ViewError> {
        Ok(RepeatPage::default())
    }

    /// Returns the entries that `operation` changes by their ids. It must not block.
    fn list_decided_entries(&self, _operation: &[u8]) -> Vec<kumo_log::EntryId> {
        Vec::new()
    }

    /// Returns the query for [`search_confirmed`](Self::search_confirmed) that finds those of the `entry_count` entries
    /// from `first` on that were rejected, because a retry has replaced an entry that they decide on.
    fn build_lost_decision_query(
        &self,
        _first: kumo_log::EntryId,
        _entry_count: u64,
    ) -> Option<Vec<u8>> {
        None
    }

    /// Reads the `answer` to that query: the same decisions on the retries. Their writer saves them, with a precheck.
    fn read_lost_decisions(&self, _answer: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(Vec::new())
    }

    /// Whether a write of `operations` needs [`check_write`](Self::check_write). It must not block.
    fn needs_write_check(&self, _operations: &[Vec<u8>], _reader: &ViewReader) -> bool {
        false
    }

    /// Returns the queries for [`search_confirmed`](Self::search_confirmed) whose answers a write of `operations` needs.
    fn list_write_queries(
        &self,
        _operations: &[Vec<u8>],
        _context: SearchContext<'_>,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        Ok(Vec::new())
    }

    /// Runs before [`check_write`](Self::check_write), with those `answers` that the node could get. Completes
    /// `operations` from them. With `precheck`, returns the index of an operation that an index of history refuses.
    fn apply_answers(
        &self,
        _operations: &mut [Vec<u8>],
        _precheck: bool,
        _answers: &[Vec<u8>],
        _context: SearchContext<'_>,
    ) -> Result<Option<(usize, crate::Refusal)>, ViewError> {
        Ok(None)
    }

    /// Completes `operations` from history. With `precheck`, returns the index and reason of one to refuse.
    /// `now_ms` is the wall clock, unless that may be wrong.
    fn check_write(
        &self,
        _operations: &mut [Vec<u8>],
        _precheck: bool,
        _now_ms: Option<i64>,
        _reader: &ViewReader,
    ) -> Result<Option<(usize, Reason)>, ViewError> {
        Ok(None)
    }
}

/// One search of a whole view.
pub trait HistorySearch: Send + 'static {
    /// The result.
    type Output: Send + 'static;

    /// Returns the query for [`HistoryService::search_confirmed`], unless the unconfirmed entries suffice.
    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError>;

    /// Combines the `answer` to that query with the unconfirmed entries.
    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Self::Output, ViewError>;
}
