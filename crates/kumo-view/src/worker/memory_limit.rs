//! Pauses a round while the disk refuses the writes that would free its memory.
//!
//! The published view stays readable, and has every local write. See `journal/bugs/k34.md`.

use std::time::Duration;

use super::{Phase, Step, ViewWorker};
use crate::ViewError;

impl ViewWorker {
    /// Whether the next step of the round would add to rows that exceed their limit and cannot be stored.
    pub(super) fn is_at_memory_limit(&self) -> bool {
        let Some(round) = self
            .round
            .as_ref()
            .filter(|_| self.status.write_error.is_some())
        else {
            return false;
        };
        let applied_count = self.confirmed.point().checkpoint_count;
        let byte_count = match round.phase {
            Phase::Confirm if applied_count < round.target.chain().checkpoint_count() => {
                self.confirmed.unflushed_bytes()
            }
            Phase::Apply if self.overlay.end() < self.get_order().length() => {
                self.overlay.memory_bytes()
            }
            _ => return false,
        };
        // Local writes are refused first, so that a restart on the full disk can apply all of them again.
        byte_count / 3 > self.config.unspilled_bytes / 2
    }

    /// Retries the refused writes. The round continues once they have succeeded.
    pub(super) fn wait_for_disk_space(&mut self, now: Duration) -> Result<Step, ViewError> {
        let step = self.run_maintenance(now, None)?;
        let cause = self.status.write_error.as_ref();
        self.status.last_error =
            cause.map(|cause| format!("{cause}, and the view has reached its memory limit"));
        Ok(if cause.is_some() { step } else { Step::Busy })
    }
}
