//! Tasks and their owners.

use super::instance::compute_task_instance;
use super::{Executor, Verdict, decode_row, ensure};
use crate::identity::Identity;
use crate::observed::Observed;
use crate::operation::TaskChange;
use crate::reason::{ALREADY_CLAIMED, NOT_FOUND, NOT_OWNER};
use crate::rows::Task;

/// Whether `task`, the row of `name`, is the one that the writer saw.
pub(crate) fn is_observed_task(name: &[u8], task: &Task<'_>, observed: &Observed<'_>) -> bool {
    observed.matches_instance(
        task.id,
        || task.compute_identity(),
        || compute_task_instance(name, task),
    )
}

impl Executor<'_> {
    pub(super) fn create_task(&mut self, name: &[u8], site: &[u8], title: &[u8]) -> Verdict {
        let slot = self.take_unused_slot()?;
        let task = Task {
            site,
            title,
            owner: None,
            stamp: self.compute_row_stamp(name),
            id: Identity::ZERO,
        };
        self.transaction.put(slot, &task.encode());
        Ok(())
    }

    pub(super) fn change_task(
        &mut self,
        name: &[u8],
        change: TaskChange<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let slot = self.take_slot();
        let task = decode_row(self.transaction.get(slot), Task::decode)?;
        ensure(is_observed_task(name, &task, observed), NOT_FOUND)?;
        let owner = match change {
            TaskChange::Claim if task.owner.is_some() => return Err(ALREADY_CLAIMED),
            TaskChange::Claim => Some(self.writer),
            _ if task.owner != Some(self.writer) && !self.is_admin => return Err(NOT_OWNER),
            TaskChange::Release => None,
            TaskChange::HandOff(recipient) => Some(recipient),
            TaskChange::Complete => {
                self.transaction.delete(slot);
                return Ok(());
            }
        };
        let value = Task { owner, ..task }.encode();
        self.transaction.put(slot, &value);
        Ok(())
    }
}
