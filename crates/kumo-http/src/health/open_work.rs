//! Counts the open conflicts and recounts, with a bounded share of the processor.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use kumo_ledger::query::{self, PageRequest};
use kumo_view::{Conflict, Digest, ViewKind, ViewReader};

use crate::error::ApiResult;
use crate::limits::MAX_PAGE_LIMIT;
use crate::read::Cost;
use crate::state::ApiState;

/// A count that takes less time is repeated for each changed view.
const MIN_CACHED_DURATION: Duration = Duration::from_millis(50);
/// A longer one is reused for this many times its duration.
const LIFETIME_FACTOR: u32 = 50;
const MAX_LIFETIME: Duration = Duration::from_secs(60);
/// A count can wait behind long reads. A scrape of the metrics must not, so it then gets the previous counts.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(super) struct OpenWork {
    pub conflict_count: u64,
    pub recount_count: u64,
}

#[derive(Clone, Copy)]
struct CachedCounts {
    counts: OpenWork,
    /// Identifies the view that was counted.
    digest: Digest,
    /// Until then, the counts also serve other views.
    deadline: Instant,
}

#[derive(Default)]
pub struct OpenWorkCache {
    last: parking_lot::Mutex<Option<CachedCounts>>,
    /// Held during a count.
    update_lock: tokio::sync::Mutex<()>,
}

/// Returns `None` if the node has no readable view, which its status reports, or has yet to finish its first count.
pub(super) async fn count_open_work(state: &ApiState) -> Option<OpenWork> {
    let (reader, task_state) = (state.node.read_view(ViewKind::Latest).ok()?, state.clone());
    let update = tokio::spawn(async move { task_state.open_work.update_counts(reader).await });
    if let Ok(result) = tokio::time::timeout(UPDATE_TIMEOUT, update).await {
        result.ok()?.ok()?;
    }
    Some(state.open_work.last.lock().as_ref()?.counts)
}

impl OpenWorkCache {
    async fn update_counts(&self, reader: ViewReader) -> ApiResult<()> {
        // Only the waiting requests may keep their views in memory.
        let Ok(_guard) = tokio::time::timeout(UPDATE_TIMEOUT, self.update_lock.lock()).await else {
            return Ok(());
        };
        let (digest, last) = (reader.digest(), *self.last.lock());
        if last.is_some_and(|last| last.digest == digest || Instant::now() < last.deadline) {
            return Ok(());
        }
        let count_rows = move || {
            let start = Instant::now();
            Ok((scan_rows(&reader)?, start.elapsed()))
        };
        let (counts, duration) = Cost::Heavy.run(count_rows).await?;
        let lifetime = match duration < MIN_CACHED_DURATION {
            true => Duration::ZERO,
            false => MAX_LIFETIME.min(duration * LIFETIME_FACTOR),
        };
        let deadline = Instant::now() + lifetime;
        *self.last.lock() = Some(CachedCounts {
            counts,
            digest,
            deadline,
        });
        Ok(())
    }
}

fn scan_rows(reader: &ViewReader) -> ApiResult<OpenWork> {
    let (mut counts, mut cursor) = (OpenWork::default(), None::<String>);
    Conflict::scan(reader, None, |_| {
        counts.conflict_count += 1;
        ControlFlow::Continue(())
    })?;
    loop {
        let request = PageRequest {
            after: cursor.as_deref(),
            limit: MAX_PAGE_LIMIT,
        };
        let page = query::list_recounts(reader, None, None, request)?;
        counts.recount_count += page.items.len() as u64;
        cursor = page.next;
        if cursor.is_none() {
            return Ok(counts);
        }
    }
}
