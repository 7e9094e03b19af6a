//! The changes of rows between two checkpoints: the migration after a raise, and the sweep for expired rows.
//!
//! A sweep starts with a period, and each checkpoint advances it by a bounded number of rows. Its cursor is a row of
//! the view, so every node deletes a row after the same checkpoint, also across restarts and snapshots.

use std::{collections::BTreeSet, ops::ControlFlow};

use kumo_chain::{ChainState, Periods};

use crate::{
    Application, Conflict, MAX_VALUE_BYTES, Raise, RowWriter, Rows, ViewError,
    application::is_application_key,
    requests,
    rows::{SEQUENCE_PREFIX, SWEEP_CURSOR_KEY},
};

/// A checkpoint sweeps this many small rows, and more for each of its entries.
const MIN_SWEPT_ROWS: u64 = 32_768;
const SWEPT_ROWS_PER_ENTRY: u64 = 4;
/// A value counts as one more row for each multiple of this size.
const BYTES_PER_SWEPT_ROW: usize = 256;

/// The state after one checkpoint, and how it differs from the state before.
pub(crate) struct Transition {
    pub raise: Option<Raise>,
    pub starts_period: bool,
    /// Whether the next entries have another context than the previous ones.
    pub changes_context: bool,
    pub rules_version: u32,
    pub periods: Periods,
    pub max_swept_rows: u64,
}

impl Transition {
    /// Follows `checkpoint_count` checkpoints, of which the last confirms `entry_count` entries.
    pub fn new(chain: &ChainState, checkpoint_count: u64, entry_count: u64) -> Self {
        let counts = [checkpoint_count - 1, checkpoint_count];
        let versions = counts.map(|count| chain.membership().get_rules_version_at(count));
        Self::from_states(
            versions,
            counts.map(|count| chain.get_periods_at(count)),
            entry_count,
        )
    }

    /// Takes the rules versions and the periods before and after a checkpoint.
    pub fn from_states(
        [old_version, new_version]: [u32; 2],
        [old_periods, periods]: [Periods; 2],
        entry_count: u64,
    ) -> Self {
        let raise = Raise {
            old_version,
            new_version,
            last_period: old_periods.current(),
        };
        Self {
            raise: (old_version != new_version).then_some(raise),
            changes_context: old_version != new_version || old_periods != periods,
            starts_period: old_periods.index() != periods.index(),
            rules_version: new_version,
            periods,
            max_swept_rows: MIN_SWEPT_ROWS + SWEPT_ROWS_PER_ENTRY * entry_count,
        }
    }

    /// Continues the sweep of `rows`, or starts one with a period.
    pub fn sweep_rows(
        &self,
        application: &dyn Application,
        rows: &dyn Rows,
        write_row: &mut RowWriter<'_>,
    ) -> Result<(), ViewError> {
        let Some(cursor) = (rows.get(SWEEP_CURSOR_KEY)?).or(self.starts_period.then(Vec::new))
        else {
            return Ok(());
        };
        let prefixes = application
            .list_expiring_prefixes(self.rules_version)
            .iter();
        let prefixes = prefixes.filter(|&&prefix| is_application_key(&[prefix]));
        let (mut row_count, mut next_cursor) = (0, None);
        for &prefix in BTreeSet::from_iter(prefixes.chain([&SEQUENCE_PREFIX])) {
            if next_cursor.is_some() || cursor.first() > Some(&prefix) {
                continue;
            }
            let mut visit_row = |key: &[u8], value: &[u8]| {
                if row_count >= self.max_swept_rows {
                    next_cursor = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                row_count += 1 + (value.len() / BYTES_PER_SWEPT_ROW) as u64;
                let is_expired = match prefix {
                    SEQUENCE_PREFIX => requests::is_block_expired(value, &self.periods),
                    _ => application.is_expired(
                        key,
                        value,
                        self.rules_version,
                        self.periods.current(),
                    ),
                };
                if is_expired {
                    write_row(key, None);
                }
                ControlFlow::Continue(())
            };
            rows.scan(
                cursor.as_slice().max(&[prefix]),
                Some(&[prefix + 1]),
                &mut visit_row,
            )?;
        }
        write_row(SWEEP_CURSOR_KEY, next_cursor.as_deref());
        Ok(())
    }
}

/// Runs [`Application::migrate_rows`], and ignores its writes of rows that no application may have.
pub(crate) fn migrate_rows(
    application: &dyn Application,
    raise: Raise,
    rows: &dyn Rows,
    write_row: &mut RowWriter<'_>,
) -> Result<(), ViewError> {
    application.migrate_rows(raise, rows, &mut |key, value| {
        if (is_application_key(key) || Conflict::is_key(key))
            && value.is_none_or(|value| value.len() <= MAX_VALUE_BYTES)
        {
            write_row(key, value);
        }
    })
}
