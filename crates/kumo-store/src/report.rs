//! What opening the storage found.

use std::ops::Range;

/// Synced bytes of a file that are invalid or missing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamagedRange {
    /// The path inside the file system.
    pub path: String,
    /// The byte offsets. A missing file, or a missing end of the WAL, ends at `u64::MAX`.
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
    /// Whether the record of the last sync is damaged, so that a truncation cannot be ruled out.
    pub is_synced_end_lost: bool,
    /// Whether the mirror had every saved, unconfirmed run of this node, so that `wal_damage` took none of them.
    pub is_mirror_intact: bool,
    /// Bytes discarded from the WAL's unsynced end. This is normal after a crash.
    pub torn_wal_bytes: u64,
}

impl RecoveryReport {
    /// Returns whether synced state was lost, so that a confirmer must be `recovering`.
    pub fn has_lost_state(&self) -> bool {
        !self.wal_damage.is_empty() || self.lost_checkpoint_count > 0 || self.is_synced_end_lost
    }

    /// Describes each item of `wal_damage` for an operator.
    pub fn describe_wal_damage(&self) -> impl Iterator<Item = String> {
        let effect = match self.is_mirror_intact {
            true => {
                "this node's own writes are complete, since they have a second copy, and other entries are refetched"
            }
            false => {
                "saved entries that were stored there are refetched if a peer has them, and are otherwise lost"
            }
        };
        (self.wal_damage.iter()).map(move |DamagedRange { path, range }| {
            format!("{path} is damaged at offset {}: {effect}", range.start)
        })
    }

    /// Describes `lost_checkpoint_count` for an operator, unless it is 0.
    pub fn describe_lost_checkpoints(&self) -> Option<String> {
        let count = self.lost_checkpoint_count;
        (count > 0).then(|| {
            format!(
                "the history was damaged: its last {count} checkpoints are refetched from peers"
            )
        })
    }
}
