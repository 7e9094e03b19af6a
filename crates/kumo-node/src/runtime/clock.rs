//! The clocks that a node passes to its replica, and the stored state that verifies them.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use kumo_clock::{ClockId, ClockState, ClockTracker, SystemReading};
use kumo_replica::Time;
use kumo_view::ViewKind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::Node;

/// Allows for one round of samples that times out, because the links were not up yet.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);
const COMPARISON_POLL_INTERVAL: Duration = Duration::from_millis(20);
const FILE_NAME: &str = "clock.json";

/// The content of [`FILE_NAME`]. Its loss only leaves entries unverified, so it is never synced.
#[derive(Serialize, Deserialize)]
enum ClockFile {
    #[serde(rename = "version_1")]
    Version1(StoredClock),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct StoredClock {
    tracker: ClockTracker,
    /// The simulated elapsed time, which is added to the boot clock and the wall clock.
    advance_ms: i64,
}

struct State {
    stored: StoredClock,
    offset_ms: i64,
    /// The clock of the last reading.
    clock: Option<ClockId>,
    /// The [`own_time_ms`](kumo_clock::ClockSteps::own_time_ms) of the last reading.
    step_time_ms: Option<i64>,
    /// When this process last saw that change.
    step_instant: Option<Instant>,
}

pub(crate) struct Clock {
    origin: Instant,
    state: Mutex<State>,
    path: PathBuf,
    /// The last content of the file. Its lock serializes the writes.
    saved: Mutex<StoredClock>,
    /// Signals a new clock id, and a write that changed the tracker.
    pub changed: Notify,
}

impl Clock {
    pub fn open(data_path: &Path, offset_ms: i64) -> Self {
        let path = data_path.join(FILE_NAME);
        let saved = match serde_json::from_slice(&fs::read(&path).unwrap_or_default()) {
            Ok(ClockFile::Version1(stored)) => stored,
            Err(_) => StoredClock::default(),
        };
        let mut stored = saved.clone();
        let random_id = ClockId(crate::generate_random_bytes());
        (stored.tracker).start_process(kumo_platform::read_boot_id().ok(), random_id);
        Self {
            origin: Instant::now(),
            state: Mutex::new(State {
                step_time_ms: stored.tracker.get_steps().own_time_ms,
                step_instant: None,
                stored,
                offset_ms,
                clock: None,
            }),
            path,
            saved: Mutex::new(saved),
            changed: Notify::new(),
        }
    }

    pub fn offset_ms(&self) -> i64 {
        self.state.lock().offset_ms
    }

    /// Shifts the wall clock, and no other. New entries get that time, so the tracker must not correct it.
    pub fn set_offset_ms(&self, offset_ms: i64) {
        let mut state = self.state.lock();
        state.offset_ms = offset_ms;
        state.stored.tracker.suspend_correction();
        drop(state);
        // The file's lower bound would correct a process that restarts with the same offset.
        self.save_file();
        self.changed.notify_one();
    }

    /// Adds `duration` to the boot clock and the wall clock. The monotonic clock is not affected.
    pub fn advance_by(&self, duration: Duration) {
        let duration_ms = i64::try_from(duration.as_millis()).unwrap_or(i64::MAX);
        let mut state = self.state.lock();
        state.stored.advance_ms = state.stored.advance_ms.saturating_add(duration_ms);
        drop(state);
        self.save_file();
    }

    pub fn read_monotonic(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn read_time(&self) -> Time {
        let (wall_clock_ms, clock) = self.read_system_clocks();
        Time {
            monotonic: self.read_monotonic(),
            wall_clock_ms,
            clock: Some(clock),
        }
    }

    pub fn read_state(&self) -> ClockState {
        self.read_system_clocks().1
    }

    /// Returns the corrected wall clock, and the state that verifies it.
    pub fn read_system_clocks(&self) -> (i64, ClockState) {
        let mut state = self.state.lock();
        let system_ms = match SystemTime::now().duration_since(UNIX_EPOCH) {
            Ok(elapsed) => elapsed.as_millis() as i64,
            Err(error) => -(error.duration().as_millis() as i64),
        };
        let boot_ms = kumo_platform::read_boot_clock().as_millis() as i64;
        let advance_ms = state.stored.advance_ms;
        let wall_clock_ms = system_ms
            .saturating_add(advance_ms)
            .saturating_add(state.offset_ms);
        let clock = state.stored.tracker.read_clock(SystemReading {
            boot_clock_ms: boot_ms.saturating_add(advance_ms),
            wall_clock_ms,
        });
        if state.clock.replace(clock.reading.clock) != Some(clock.reading.clock) {
            self.changed.notify_one();
        }
        if std::mem::replace(&mut state.step_time_ms, clock.steps.own_time_ms)
            != clock.steps.own_time_ms
        {
            state.step_instant = Some(Instant::now());
        }
        (wall_clock_ms.saturating_add(clock.correction_ms), clock)
    }

    /// Records that operations were saved. `state` was read before they were stamped.
    pub fn record_write(&self, state: ClockState) {
        if self.with_tracker(|tracker| tracker.record_write(state)) {
            self.changed.notify_one();
        }
    }

    pub fn with_tracker<T>(&self, access: impl FnOnce(&mut ClockTracker) -> T) -> T {
        access(&mut self.state.lock().stored.tracker)
    }

    /// Writes the file if its content has changed.
    pub fn save_file(&self) {
        let mut saved = self.saved.lock();
        // The tracker stores the running time up to its last reading.
        self.read_state();
        let stored = self.state.lock().stored.clone();
        if stored != *saved {
            match self.replace_file(&ClockFile::Version1(stored.clone())) {
                Ok(()) => *saved = stored,
                Err(error) => tracing::debug!("cannot write {}: {error}", self.path.display()),
            }
        }
    }

    fn replace_file(&self, content: &ClockFile) -> io::Result<()> {
        let temporary_path = self.path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(content)?)?;
        fs::rename(temporary_path, &self.path)
    }
}

impl Node {
    /// Simulates elapsed time, for tests. It is added to the clocks that stamp and verify entries, but to no
    /// timeout, and survives restarts.
    pub fn advance_clock(&self, duration: Duration) {
        self.shared().clock.advance_by(duration);
    }

    /// The value of the last [`set_clock_offset_ms`](Self::set_clock_offset_ms).
    pub fn clock_offset_ms(&self) -> i64 {
        self.shared().clock.offset_ms()
    }

    /// Returns what the last sampled hub's clock shows more than this node's. On a hub, it is what most others do.
    pub fn read_hub_offset_ms(&self) -> i64 {
        let (clock, state) = (&self.shared().clock, self.read_clock_state());
        (clock.with_tracker(|tracker| {
            tracker
                .hub_samples()
                .find_majority_offset_ms(state.reading.clock)
        }))
        .unwrap_or_else(|| state.get_hub_offset_ms())
    }

    /// Just after a step of a hub's clock, waits until the other hubs have confirmed or corrected it. Without a quorum,
    /// or with fewer than three hubs, there is nothing to wait for.
    pub(crate) async fn wait_for_clock_comparison(&self) {
        let is_pending = || {
            let state = self.read_clock_state();
            let step_instant = self.shared().clock.state.lock().step_instant;
            step_instant.is_some_and(|instant| instant.elapsed() < COMPARISON_TIMEOUT)
                && !state.is_confirmed
                && state.majority_sample.is_none()
                && self.read_view(ViewKind::Latest).is_ok_and(|reader| {
                    let keys = &reader.chain().confirmers().keys;
                    keys.len() > 2 && keys.contains(&self.public_key())
                })
        };
        while is_pending()
            && self
                .get_status()
                .await
                .is_ok_and(|status| status.has_quorum)
        {
            tokio::time::sleep(COMPARISON_POLL_INTERVAL).await;
        }
    }

    /// Returns the clock that stamps new entries, and the sample that verifies it.
    pub fn read_clock_state(&self) -> ClockState {
        self.shared().clock.read_state()
    }
}

#[cfg(test)]
mod tests {
    use kumo_clock::ClockSample;

    use super::*;

    #[test]
    fn an_offset_is_not_corrected_after_an_immediate_restart() {
        let (directory, offset_ms) = (tempfile::tempdir().unwrap(), -86_400_000);
        let clock = Clock::open(directory.path(), 0);
        let reading = clock.read_state().reading;
        let sample = ClockSample {
            local_ms: reading.time_ms,
            hub: reading,
            error_ms: 1,
        };
        clock.with_tracker(|tracker| tracker.record_sample(reading.clock, sample));
        clock.save_file();
        let read_correction_ms = || {
            Clock::open(directory.path(), offset_ms)
                .read_state()
                .correction_ms
        };
        assert!(read_correction_ms() > 0);
        clock.set_offset_ms(offset_ms);
        assert_eq!(read_correction_ms(), 0);
    }
}
