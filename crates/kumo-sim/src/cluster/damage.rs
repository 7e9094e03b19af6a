//! Damage to files, what a node may forget because of it, and the check that it reports a loss.

use std::collections::{BTreeMap, BTreeSet};

use kumo_store::FileSystem;
use rand::{RngExt, seq::IndexedRandom, seq::IteratorRandom};

use super::{Cluster, NodeId};
use crate::violation::ensure;
use crate::{Defect, Violation, WriteId};

const WAL_PREFIX: &str = "wal/";
const MIRROR_PATH: &str = "integrity/synced-end";
/// Part of the problem that reports lost writes, and of no other.
const LOSS_TEXT: &str = "enter this node's missing writes again";
/// The same for writes that are intact, and follow lost confirmed entries of their log.
const DETACHED_TEXT: &str = "saved entries follow a damaged one";
/// The lengths of the end of a file that [`Cluster::damage_newest_file`] affects.
const TAIL_BYTE_COUNTS: [u64; 3] = [30, 300, 4096];

/// Damage that the storage has not been opened with yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LatentDamage {
    /// Only confirmed data is affected, so unconfirmed writes must survive.
    OutsideWal,
    /// The node's own unconfirmed writes must survive unless its mirror is damaged too, but they may lose a dependency.
    Wal,
    Anywhere,
}

impl Cluster {
    /// Inverts a random bit of a random file whose path starts with `prefix`.
    pub fn flip_bit(&mut self, node: NodeId, prefix: &str) {
        if let Some((path, offset)) = self.choose_damage(node, prefix) {
            tracing::info!(now = ?self.now, "flip a bit of node {node} in {path} at {offset}");
            self.nodes[node]
                .disk
                .flip_bit(&path, offset * 8 + self.random.random_range(0..8));
        }
    }

    /// Shortens or deletes a random file whose path starts with `prefix`.
    pub fn truncate_file(&mut self, node: NodeId, prefix: &str) {
        if let Some((path, length)) = self.choose_damage(node, prefix) {
            // A process that appends to a deleted file cannot tell, so only a stopped one loses files.
            let is_deleted = self.nodes[node].process.is_none() && self.random.random();
            let length = Some(length).filter(|_| !is_deleted);
            tracing::info!(now = ?self.now, "truncate a file of node {node}, {path}, to {length:?}");
            self.nodes[node].disk.truncate_file(&path, length);
        }
    }

    /// Kills the process of `node` and deletes a random file whose path starts with `prefix`.
    pub fn delete_file(&mut self, node: NodeId, prefix: &str) {
        self.stop_node(node, false);
        self.unlink_file(node, prefix);
    }

    /// Like [`Self::delete_file`], but the process keeps running, with its open files.
    pub fn unlink_file(&mut self, node: NodeId, prefix: &str) {
        if let Some((path, _)) = self.choose_damage(node, prefix) {
            self.nodes[node].disk.truncate_file(&path, None);
        }
    }

    /// Kills the process of `node`, and flips a bit of each copy of `pattern` in the files whose path starts with `prefix`.
    /// Returns whether there was a copy.
    pub fn damage_bytes(&mut self, node: NodeId, prefix: &str, pattern: &[u8]) -> bool {
        self.stop_node(node, false);
        let (disk, mut is_found) = (self.nodes[node].disk.clone(), false);
        for (path, length) in
            (disk.list_files().into_iter()).filter(|file| file.0.starts_with(prefix))
        {
            let mut bytes = vec![0; length as usize];
            let file = disk.open_file(&path).expect("the file was listed");
            file.read_at(0, &mut bytes).expect("the range exists");
            for (offset, _) in (0..)
                .zip(bytes.windows(pattern.len()))
                .filter(|item| item.1 == pattern)
            {
                self.record_damage(node, &path);
                is_found |= disk.flip_bit(&path, offset * 8);
            }
        }
        is_found
    }

    /// Kills the process of `node`, and deletes its stored record with `key`.
    pub fn delete_record(&mut self, node: NodeId, key: &[u8]) {
        self.stop_node(node, false);
        let disk = std::sync::Arc::new(self.nodes[node].disk.clone());
        let mut storage =
            kumo_store::Storage::open(disk, self.config.storage).expect("the disk is intact");
        storage
            .delete_record(key)
            .and_then(|()| storage.sync_now())
            .expect("the disk is writable");
    }

    /// Kills the process of `node`, draws a kind of file, and deletes the newest one or damages its end.
    pub(crate) fn damage_newest_file(&mut self, node: NodeId) {
        self.stop_node(node, false);
        let disk = self.nodes[node].disk.clone();
        let mut newest_files = BTreeMap::new();
        for (path, length) in disk.list_files().into_iter().filter(|file| file.1 > 0) {
            let directory = path.split('/').next().map(str::to_owned);
            let extension = path.rsplit_once('.').map(|(_, text)| text.to_owned());
            newest_files.insert((directory, extension), (path, length));
        }
        let Some((path, length)) = newest_files.into_values().choose(&mut self.random) else {
            return;
        };
        self.record_damage(node, &path);
        let start =
            length.saturating_sub(crate::config::choose(&mut self.random, &TAIL_BYTE_COUNTS));
        let damage = match self.random.random_range(0..4) {
            0 => {
                disk.flip_bit(&path, self.random.random_range(start * 8..length * 8));
                "flip a bit"
            }
            1 => {
                let mut bytes = vec![0; (length - start) as usize];
                let file = disk.open_file(&path).expect("the file was listed");
                file.read_at(start, &mut bytes).expect("the range exists");
                let is_set = |bit: &usize| bytes[bit / 8] & (1 << (bit % 8)) != 0;
                for bit in (0..bytes.len() * 8).filter(is_set) {
                    disk.flip_bit(&path, start * 8 + bit as u64);
                }
                "zero"
            }
            2 => {
                disk.truncate_file(&path, Some(start));
                "truncate"
            }
            _ => {
                disk.truncate_file(&path, None);
                "delete"
            }
        };
        tracing::info!(now = ?self.now, "damage {path} of node {node}: {damage}, {start}..{length}");
    }

    /// Draws a file and an offset in it, and records that the file is about to be damaged.
    fn choose_damage(&mut self, node: NodeId, prefix: &str) -> Option<(String, u64)> {
        let mut files = self.nodes[node].disk.list_files();
        files.retain(|(path, length)| path.starts_with(prefix) && *length > 0);
        let (path, length) = files.choose(&mut self.random)?.clone();
        self.record_damage(node, &path);
        Some((path, self.random.random_range(0..length)))
    }

    fn record_damage(&mut self, node: NodeId, path: &str) {
        let damage = match path.starts_with(WAL_PREFIX) {
            true => LatentDamage::Wal,
            false => LatentDamage::OutsideWal,
        };
        self.record_mirror_repair(node);
        let state = &mut self.nodes[node];
        state.is_mirror_damaged |= path == MIRROR_PATH;
        (state.is_damaged, state.needs_repair) = (true, true);
        state.latent_damage = state.latent_damage.max(Some(damage));
        self.record_latent_damage(node);
    }

    /// Notes if the process of `node` has replaced a damaged mirror.
    pub(super) fn record_mirror_repair(&mut self, node: NodeId) {
        let is_complete =
            (self.get_storage(node)).is_some_and(|storage| storage.is_mirror_complete());
        let state = &mut self.nodes[node];
        if is_complete && state.latent_damage.is_none() && !state.is_disk_failing {
            state.is_mirror_damaged = false;
        }
    }

    /// Records what `node` may lose if its storage is opened now.
    pub(super) fn record_latent_damage(&mut self, node: NodeId) {
        let damage = match self.nodes[node].latent_damage {
            None => return,
            Some(LatentDamage::Wal) if self.nodes[node].is_mirror_damaged => LatentDamage::Anywhere,
            Some(damage) => damage,
        };
        let retained_writes: BTreeSet<_> = (0..self.checker.ledger.writes.len())
            .map(WriteId)
            .filter(|write| damage != LatentDamage::Anywhere && !self.is_confirmed(*write))
            .filter(|write| !self.checker.ledger.get(*write).is_replayed)
            .collect();
        for write in &mut self.checker.ledger.writes {
            write.is_key_stored &= write.node != node || damage != LatentDamage::Anywhere;
        }
        for write in &retained_writes {
            let write = &mut self.checker.ledger.writes[write.0];
            write.has_torn_dependency |= write.node == node && damage == LatentDamage::Wal;
        }
        for write in std::mem::take(&mut self.nodes[node].reported_losses) {
            self.checker.ledger.writes[write.0].is_expected_on_disk = false;
        }
        self.record_disk_loss(node, &retained_writes);
    }

    /// Records that `node` may have lost everything but `retained_writes`.
    pub(super) fn record_disk_loss(&mut self, node: NodeId, retained_writes: &BTreeSet<WriteId>) {
        let (ledger, state) = (&mut self.checker.ledger, &mut self.nodes[node]);
        ledger.record_disk_loss(node, |write| retained_writes.contains(&write));
        // A reply may be that of an attempt which the lost data had.
        for write in ledger.writes.iter_mut().filter(|write| write.node == node) {
            write.expected_first = write.expected_first.filter(|_| write.is_key_stored);
        }
        let retained = ledger
            .iter_saved(node)
            .filter(|(id, _)| ledger.get(*id).can_retry);
        state.shown.lengths.clear();
        state.shown.recalled_lots.clear();
        state.shown.revoked_view_count = None;
        state
            .shown
            .extend_lengths(retained.map(|(_, end)| (end.log, end.length)));
        state.shown.may_be_lost = true;
        state.disk_loss = Some(super::operator::DiskLoss::Possible);
        state.lost_state_at = Some(self.checker.chain().checkpoint_count());
    }

    /// P1: the just started `node` stores each saved, unconfirmed write, or reports that it lost writes.
    pub(super) fn check_losses_are_reported(&mut self, node: NodeId) -> Result<(), Violation> {
        let ledger = &self.checker.ledger;
        let has_graph = (self.get_storage(node)).is_some_and(|storage| storage.graph().is_some());
        let is_lost = |(write, end): &(WriteId, _)| {
            // Without a genesis record, no entry is readable yet. Convergence requires the writes that cannot be lost.
            (has_graph || (ledger.get(*write).may_be_lost && self.nodes[node].is_mirror_damaged))
                && ledger.get(*write).is_expected_on_disk
                && !ledger.is_confirmed(*write)
                && !self.nodes[node].is_stored(*end)
        };
        let lost_writes: Vec<_> = ledger.iter_saved(node).filter(is_lost).collect();
        for (write, end) in lost_writes {
            let replica = &self.get_process(node).replica;
            let is_detached = (replica.storage().list_detached_ranges().iter())
                .any(|(log, indexes)| *log == end.log && indexes.contains(&(end.length - 1)));
            let expected = if is_detached {
                DETACHED_TEXT
            } else {
                LOSS_TEXT
            };
            let status = replica.get_status();
            ensure!(
                (status.problems.iter()).any(|problem| problem.contains(expected))
                    && self.config.defect != Some(Defect::EmptyStatus),
                ExactlyOnce,
                "node {node} lost the saved {write:?}, and reports only {:?}",
                status.problems
            );
            self.statistics.count_event("reported loss of a write");
            self.nodes[node].reported_losses.insert(write);
        }
        Ok(())
    }
}
