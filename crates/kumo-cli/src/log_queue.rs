//! Writes the log on its own thread, so that a blocked standard error cannot stop the node.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Further lines are dropped.
const MAX_QUEUED_LINES: usize = 4096;
/// How long the process waits for the queued lines before it exits.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// A writer that never blocks. Each write is one line of the log.
#[derive(Clone)]
pub struct LogQueue {
    sender: SyncSender<Vec<u8>>,
    counts: Arc<LineCounts>,
}

#[derive(Default)]
struct LineCounts {
    unwritten_count: Mutex<usize>,
    line_written: Condvar,
    dropped_count: AtomicU64,
}

impl LineCounts {
    fn lock_unwritten_count(&self) -> MutexGuard<'_, usize> {
        self.unwritten_count
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

/// Waits for the queued lines when it is dropped.
pub struct FlushGuard(Arc<LineCounts>);

impl Drop for FlushGuard {
    fn drop(&mut self) {
        let count = self.0.lock_unwritten_count();
        drop(
            self.0
                .line_written
                .wait_timeout_while(count, FLUSH_TIMEOUT, |count| *count > 0),
        );
    }
}

impl LogQueue {
    /// Starts the thread that copies the queue to standard error.
    pub fn start_thread() -> io::Result<(Self, FlushGuard)> {
        let (sender, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_LINES);
        let counts = Arc::<LineCounts>::default();
        let (queue, guard) = (
            Self {
                sender,
                counts: counts.clone(),
            },
            FlushGuard(counts.clone()),
        );
        std::thread::Builder::new()
            .name("kumo-log".to_owned())
            .spawn(move || {
                for line in receiver {
                    let _ = io::stderr().write_all(&line);
                    let is_last_line = *counts.lock_unwritten_count() == 1;
                    if is_last_line
                        && let line_count @ 1.. = counts.dropped_count.swap(0, Ordering::Relaxed)
                    {
                        tracing::warn!(
                            line_count,
                            "log lines were dropped while standard error was blocked"
                        );
                    }
                    *counts.lock_unwritten_count() -= 1;
                    counts.line_written.notify_all();
                }
            })?;
        Ok((queue, guard))
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut unwritten_count = self.counts.lock_unwritten_count();
        if self.sender.try_send(line.to_vec()).is_ok() {
            *unwritten_count += 1;
        } else {
            self.counts.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
