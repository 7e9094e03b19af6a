//! Pauses downloads while the disk refuses writes, and resumes them once a local probe finds space.

use std::time::Duration;

use super::Backoff;
use kumo_store::StoreError;

/// The size of the first probe. It doubles whenever a download fails although the probe succeeded.
const MIN_PROBE_BYTES: usize = 1 << 20;
/// The delay before each probe, which doubles likewise.
const PROBE_DELAY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(32));
/// The largest probe then exceeds the largest message.
const MAX_DOUBLING_COUNT: u32 = 5;

/// Whether downloads run, and when the disk is probed next.
#[derive(Debug, Default)]
pub struct DownloadBackoff {
    state: State,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Running,
    Paused {
        cause: String,
        has_probe_failed: bool,
        probe_at: Duration,
        doubling_count: u32,
    },
    /// A probe succeeded, and nothing has been stored since.
    Resumed { doubling_count: u32 },
}

impl DownloadBackoff {
    /// Takes the result of storing downloaded data.
    pub fn record_download<T>(&mut self, now: Duration, result: &Result<T, StoreError>) {
        match (result, &self.state) {
            (_, State::Paused { .. }) => {}
            (Ok(_), _) => self.state = State::Running,
            (Err(error), State::Running) => self.pause_downloads(now, error, 0),
            (Err(error), State::Resumed { doubling_count }) => {
                self.pause_downloads(now, error, MAX_DOUBLING_COUNT.min(doubling_count + 1))
            }
        }
    }

    /// Takes the failure of a local write, whose size says nothing about that of downloads.
    pub fn record_write_failure(&mut self, now: Duration, error: &StoreError) {
        if !self.is_paused() {
            self.pause_downloads(now, error, 0);
        }
    }

    /// Whether the disk has refused a write, and no probe has succeeded since.
    pub fn is_paused(&self) -> bool {
        matches!(self.state, State::Paused { .. })
    }

    /// Whether a probe has confirmed the failure, so that it is not just one oversized write.
    pub fn is_persistent(&self) -> bool {
        matches!(
            self.state,
            State::Paused {
                has_probe_failed: true,
                ..
            }
        )
    }

    /// Asks `has_space` about a byte count if a probe is due. Returns when to call again.
    pub fn advance(&mut self, now: Duration, has_space: impl FnOnce(usize) -> bool) -> Duration {
        let State::Paused {
            ref mut probe_at,
            ref mut has_probe_failed,
            doubling_count,
            ..
        } = self.state
        else {
            return Duration::MAX;
        };
        if now >= *probe_at {
            if has_space(MIN_PROBE_BYTES << doubling_count) {
                self.state = State::Resumed { doubling_count };
                return Duration::MAX;
            }
            *has_probe_failed = true;
            *probe_at = now + PROBE_DELAY.compute_delay(doubling_count);
        }
        *probe_at
    }

    /// Describes the pause, if there is one.
    pub fn describe_problem(&self) -> Option<String> {
        let State::Paused {
            cause,
            doubling_count,
            ..
        } = &self.state
        else {
            return None;
        };
        let mebibytes = (MIN_PROBE_BYTES << doubling_count) >> 20;
        Some(format!(
            "{cause}; downloads are paused, and resume once {mebibytes} MiB of disk space can be written"
        ))
    }

    fn pause_downloads(&mut self, now: Duration, error: &StoreError, doubling_count: u32) {
        let cause = match error {
            _ if error.is_disk_full() => format!("the disk is full ({error})"),
            StoreError::Io { .. } | StoreError::Stopped { .. } => {
                format!("the disk refuses writes ({error})")
            }
            _ => return,
        };
        let probe_at = now + PROBE_DELAY.compute_delay(doubling_count);
        self.state = State::Paused {
            has_probe_failed: false,
            cause,
            probe_at,
            doubling_count,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails a download, and returns the delay and the size of the probe that ends the pause.
    fn fail_download(backoff: &mut DownloadBackoff) -> (u64, usize) {
        let error = StoreError::Io {
            operation: "write",
            path: "history".into(),
            source: std::io::ErrorKind::StorageFull.into(),
        };
        backoff.record_download(Duration::ZERO, &Err::<(), _>(error));
        let probe_at = backoff.advance(Duration::ZERO, |_| true);
        assert!(backoff.is_paused());
        let mut probe_bytes = 0;
        backoff.advance(probe_at, |byte_count| {
            probe_bytes = byte_count;
            true
        });
        assert!(!backoff.is_paused());
        (probe_at.as_secs(), probe_bytes >> 20)
    }

    #[test]
    fn probes_grow_until_a_download_is_stored() {
        let mut backoff = DownloadBackoff::default();
        for expected in [1, 2, 4, 8, 16, 32, 32] {
            assert_eq!(fail_download(&mut backoff), (expected as u64, expected));
        }
        backoff.record_download(Duration::ZERO, &Ok(()));
        assert_eq!(fail_download(&mut backoff), (1, 1));
    }
}
