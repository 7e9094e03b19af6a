//! Tasks and their owners. A name that ends with a UUID identifies its task. Any other needs the row's stamp.

use kumo_ledger_frozen::formats::{Prefix, has_uuid};

use super::{Executor, quote_name};
use crate::operation::{EARLIER_RULES_PERIOD, Observed, TaskChange};
use crate::reason::{ALREADY_CLAIMED, ALREADY_EXISTS, NOT_FOUND, NOT_OWNER};
use crate::rows::{Table, Task, is_unique_name};

impl Executor<'_> {
    pub(super) fn create_task(&mut self, name: &[u8], site: &[u8], title: &[u8]) {
        let slot = self.take_slot(|| Table::Task.encode_key(&[name]));
        if self.transaction.get(slot).is_some() {
            return self.reject(ALREADY_EXISTS, || {
                format!("a task named {} is open", quote_name(name))
            });
        }
        // The later entries of a version 2 backlog expect no stamp if any part of the name is a UUID.
        let is_version_2 =
            self.writer_period.period == EARLIER_RULES_PERIOD && !Prefix::is_next(self.bytes);
        let stamp = if is_unique_name(name) || (is_version_2 && has_uuid(name)) {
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

    /// A rejected creation shows that a unique name has two tasks. The open one gets a stamp, so that the operations
    /// which may mean the other are `not_found`.
    pub(super) fn record_rejected_task(&mut self, name: &[u8], site: &[u8], title: &[u8]) {
        let (slot, stamp) = (
            self.take_slot(|| Table::Task.encode_key(&[name])),
            self.compute_stamp(),
        );
        if let Some(Ok(task)) = self.transaction.get(slot).map(Task::decode)
            && task.is_identified_by(name)
            && (task.site, task.title) != (site, title)
        {
            let value = Task { stamp, ..task }.encode();
            self.transaction.put(slot, &value);
        }
    }

    pub(super) fn change_task(&mut self, name: &[u8], change: TaskChange<'_>, observed: &Observed) {
        let slot = self.take_slot(|| Table::Task.encode_key(&[name]));
        // An admin that acted as the owner must not remove the claim that a merge has preferred to its own.
        let acts_as_owner = self.has_rules_6() && observed.counter.is_some();
        let (writer, is_admin) = (
            self.writer(),
            self.context.writer.is_admin && !acts_as_owner,
        );
        let is_observed = |task: &Task<'_>| match observed.instance {
            None => task.stamp == 0 || !is_unique_name(name),
            Some(instance) => task.is_instance(name, instance) || task.is_identified_by(name),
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
