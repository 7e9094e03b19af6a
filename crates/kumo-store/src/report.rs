//! What opening the storage found.

use std::ops::Range;

/// Synced bytes of a file that are invalid or missing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamagedRange {
    /// The path inside the file system.
    pub path: String,
    /// The byte offsets. A missing file ends at `u64::MAX`.
    pub range: Range<u64>,
}

/// The defects that [`Storage::open`](crate::Storage::open) found and worked around.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    /// Damage to synced WAL data. Every intact write before and after it was recovered. A record
    /// may be missing or have an older value.
    pub wal_damage: Vec<DamagedRange>,
    /// Checkpoints that were durable and are no longer part of the chain.
    pub lost_checkpoint_count: u64,
    /// Bytes discarded from the WAL's unsynced end. This is normal after a crash.
    pub torn_wal_bytes: u64,
}

impl RecoveryReport {
    /// Returns whether synced state was lost, so that a confirmer must be `recovering`.
    pub fn has_lost_state(&self) -> bool {
        !self.wal_damage.is_empty() || self.lost_checkpoint_count > 0
    }

    /// Describes each loss for an operator.
    pub fn describe_problems(&self) -> Vec<String> {
        let describe_range = |DamagedRange { path, range }: &DamagedRange| {
            format!(
                "{path} is damaged at offset {}: entries stored there are refetched if a peer has \
                 them, and are otherwise lost",
                range.start
            )
        };
        let mut problems: Vec<_> = self.wal_damage.iter().map(describe_range).collect();
        if self.lost_checkpoint_count > 0 {
            problems.push(format!(
                "the history was damaged: its last {} checkpoints are refetched from peers",
                self.lost_checkpoint_count
            ));
        }
        problems
    }
}
