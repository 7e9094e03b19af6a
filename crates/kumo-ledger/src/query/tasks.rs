//! Lists of tasks.

use kumo_view::{Rows, ViewError};

use super::{
    InstanceItem, NameFilter, Page, PageRequest, QueryError, TaskItem, convert_text, frozen,
    has_earlier_rules, list_rows,
};
use crate::rows::{Table, Task, decode_key};

impl InstanceItem for TaskItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        if has_earlier_rules(rows) {
            return frozen::InstanceItem::load_instance(self, rows);
        }
        if let Some(value) = rows.get(&Table::Task.encode_key(&[self.task.as_bytes()]))? {
            self.instance = Some(Task::decode(&value)?.compute_instance());
        }
        Ok(())
    }
}

/// Lists tasks by name. A filter scans every task.
pub fn list_tasks(
    rows: &dyn Rows,
    site: Option<&str>,
    owner: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<TaskItem>, QueryError> {
    let ([site, owner], is_earlier) = ([site, owner].map(NameFilter::new), has_earlier_rules(rows));
    list_rows(rows, &[Table::Task as u8], request, |key, value| {
        let row = decode_task(value, is_earlier)?;
        let is_selected = site.matches_any([row.site]) && owner.matches_any(row.owner);
        is_selected.then(|| build_item(key, row)).transpose()
    })
}

/// Returns the open task with exactly this `name`.
pub fn get_task(rows: &dyn Rows, name: &str) -> Result<Option<TaskItem>, ViewError> {
    let key = Table::Task.encode_key(&[name.as_bytes()]);
    let item = rows
        .get(&key)?
        .map(|value| build_item(&key, decode_task(&value, has_earlier_rules(rows))?));
    item.transpose()
}

fn decode_task(value: &[u8], has_earlier_rules: bool) -> Result<Task<'_>, ViewError> {
    if !has_earlier_rules {
        return Ok(Task::decode(value)?);
    }
    let kumo_ledger_frozen::formats::Task {
        stamp,
        site,
        title,
        owner,
        ..
    } = kumo_ledger_frozen::formats::Task::decode(value)?;
    Ok(Task {
        stamp,
        site,
        title,
        owner,
    })
}

fn build_item(key: &[u8], row: Task<'_>) -> Result<TaskItem, ViewError> {
    let [task] = decode_key(key)?;
    Ok(TaskItem {
        task,
        site: convert_text(row.site),
        title: convert_text(row.title),
        owner: row.owner.map(convert_text),
        instance: None,
    })
}
