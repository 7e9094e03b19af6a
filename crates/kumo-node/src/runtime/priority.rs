//! How the operating system schedules each kind of thread. See `journal/replication/core-thread.md`.

/// What waits for a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    /// Local requests, or confirmation.
    Normal,
    /// Reads of other writers' entries, or of reconciled stock. `SCHED_IDLE` would cut the latency of local requests further,
    /// but a busy process on the same cores would then starve the view.
    View,
    /// The camps' uploads and downloads. Steps need the view's rows, and a later step repeats fewer of them.
    Bulk,
    /// Nothing soon.
    Background,
}

impl Priority {
    /// Applies the priority to the calling thread.
    pub fn apply_to_current_thread(self) {
        let niceness = match self {
            Self::Normal => return,
            Self::View => 10,
            Self::Bulk => 14,
            Self::Background => 19,
        };
        kumo_platform::lower_thread_priority(niceness);
    }
}
