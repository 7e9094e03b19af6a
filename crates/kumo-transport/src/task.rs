//! How the transport's tasks end, and how they report to the engine.

use std::sync::Arc;

use tokio::task::AbortHandle;

/// Takes the reports of a task. It never blocks.
pub(crate) type Reporter<T> = Arc<dyn Fn(T) + Send + Sync>;

/// Aborts a task when it is dropped.
pub(crate) struct TaskGuard(pub AbortHandle);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}
