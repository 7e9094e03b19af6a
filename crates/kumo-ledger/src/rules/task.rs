//! Tasks and their owners. A name with a UUID identifies its task by itself, and any other needs the row's stamp.

use kumo_ledger_frozen::formats::has_uuid;

use super::{Executor, quote_name};
use crate::operation::{Observed, TaskChange};
use crate::reason::{ALREADY_CLAIMED, ALREADY_EXISTS, NOT_FOUND, NOT_OWNER};
use crate::rows::{Table, Task};

impl Executor<'_> {
    pub(super) fn create_task(&mut self, name: &[u8], site: &[u8], title: &[u8]) {
        let slot = self.take_slot(|| Table::Task.encode_key(&[name]));
        if self.transaction.get(slot).is_some() {
            return self.reject(ALREADY_EXISTS, || {
                format!("a task named {} is open", quote_name(name))
            });
        }
        let stamp = if has_uuid(name) {
            0
        } else {
            self.compute_stamp()
        };
        self.transaction.put(
            slot,
            &Task {
                stamp,
                site,
                title,
                owner: None,
            }
            .encode(),
        );
    }

    pub(super) fn change_task(&mut self, name: &[u8], change: TaskChange<'_>, observed: &Observed) {
        let slot = self.take_slot(|| Table::Task.encode_key(&[name]));
        let (writer, is_admin) = (self.writer(), self.context.writer.is_admin);
        let is_observed = |task: &Task<'_>| {
            observed
                .instance
                .is_none_or(|instance| task.is_instance(name, instance) || has_uuid(name))
        };
        let Some(task) = self
            .transaction
            .get(slot)
            .and_then(|value| Task::decode(value).ok())
            .filter(is_observed)
        else {
            return self.reject(NOT_FOUND, || {
                format!("no task named {} is open", quote_name(name))
            });
        };
        let owner = match change {
            TaskChange::Claim if task.owner.is_some() => {
                return self.reject(ALREADY_CLAIMED, || {
                    format!("task {} has an owner", quote_name(name))
                });
            }
            TaskChange::Claim => Some(writer),
            _ if task.owner != Some(writer) && !is_admin => {
                return self.reject(NOT_OWNER, || {
                    format!(
                        "only the owner of task {} or an admin may do that",
                        quote_name(name)
                    )
                });
            }
            TaskChange::Release => None,
            TaskChange::HandOff(recipient) => Some(recipient),
            TaskChange::Complete => return self.transaction.delete(slot),
        };
        let value = Task { owner, ..task }.encode();
        self.transaction.put(slot, &value);
    }
}
