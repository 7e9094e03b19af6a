//! Runs the CPU work of requests. Reads use only a part of the blocking pool, so they never delay a write.

use std::sync::OnceLock;

use tokio::sync::Semaphore;

use super::error::{ApiError, ApiResult};

/// The blocking threads per network thread, for each kind of work.
const WRITE_THREAD_COUNT: usize = 2;
const READ_THREAD_COUNT: usize = 2;
/// The node's searches of history, and its checks of writes against history.
const SCAN_THREAD_COUNT: usize = 2;

/// The shares of the process's blocking pool.
static THREAD_PERMITS: OnceLock<ThreadPermits> = OnceLock::new();

struct ThreadPermits {
    writes: Semaphore,
    reads: Semaphore,
}

impl ThreadPermits {
    /// The first call in the process decides `network_thread_count`.
    fn get_or_create(network_thread_count: usize) -> &'static Self {
        THREAD_PERMITS.get_or_init(|| Self {
            writes: Semaphore::new(WRITE_THREAD_COUNT * network_thread_count),
            reads: Semaphore::new(READ_THREAD_COUNT * network_thread_count),
        })
    }
}

/// Divides the blocking pool for `network_thread_count` threads, and returns the size that it needs.
pub fn divide_blocking_pool(network_thread_count: usize) -> usize {
    ThreadPermits::get_or_create(network_thread_count);
    (WRITE_THREAD_COUNT + READ_THREAD_COUNT + SCAN_THREAD_COUNT) * network_thread_count
}

/// Where work runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cost {
    /// On the network thread, which saves two context switches. It must take under a millisecond.
    Light,
    /// A part of a write, on the blocking pool.
    Write,
    /// A read of one page, on the blocking pool.
    Heavy,
}

impl Cost {
    pub fn heavy_if(is_heavy: bool) -> Self {
        if is_heavy { Self::Heavy } else { Self::Light }
    }

    pub fn for_write(is_heavy: bool) -> Self {
        if is_heavy { Self::Write } else { Self::Light }
    }

    /// If the future is dropped while it waits for a thread, `work` never runs.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let permits = ThreadPermits::get_or_create(1);
        let permits = match self {
            Self::Light => return work(),
            Self::Write => &permits.writes,
            Self::Heavy => &permits.reads,
        };
        let permit = permits.acquire().await.map_err(ApiError::internal)?;
        let task = tokio::task::spawn_blocking(move || (work(), permit));
        task.await.map_err(ApiError::internal)?.0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, RwLock};
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn blocked_reads_delay_no_write_and_queued_ones_are_dropped() {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(divide_blocking_pool(1))
            .enable_time()
            .build()
            .unwrap();
        let lock = Arc::new(RwLock::new(()));
        let _guard = lock.write().unwrap();
        runtime.block_on(async {
            for cost in [Cost::Heavy; 64] {
                let lock = lock.clone();
                assert!(
                    cost.run(move || Ok(lock.read().is_ok()))
                        .now_or_never()
                        .is_none()
                );
            }
            let write = tokio::time::timeout(Duration::from_secs(60), Cost::Write.run(|| Ok(())));
            write.await.unwrap().unwrap();
        });
        assert_eq!(Arc::strong_count(&lock) - 1, READ_THREAD_COUNT);
    }
}
