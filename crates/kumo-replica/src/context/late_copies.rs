//! Copies of operations that an admin has waived as destroyed. Their holder saves each as a conflict.

use bytes::Bytes;
use kumo_chain::{RangeWaiver, Role, set_birth_count};
use kumo_log::{
    EntriesBuilder, Entry, EntryFields, EntryId, LogWriter, Payload, Request, Slice,
    batch::{Batch, read_directory},
    codec,
};
use kumo_store::{RecordChange, Storage, StoreError};
use rand::RngExt;

use super::{environment::Environment, records::RecordKind, storage::ChainStorage};

/// The id and the bytes of a waived entry.
type LateCopy = (EntryId, Bytes);

/// Counts the waived operations that `storage` has yet to save as conflicts. No other node may have them.
pub fn count_late_copies(storage: &Storage) -> usize {
    (storage.iter_records(&RecordKind::LateCopy.build_key(&[]))).count()
}

impl ChainStorage {
    /// Records each unconfirmed operation that one of `waivers` gives up. Call it before the chain can discard it.
    pub(super) fn record_late_copies(&mut self, waivers: &[RangeWaiver]) -> Result<(), StoreError> {
        let mut changes = Vec::new();
        for waiver in waivers {
            let (log, lengths) = (waiver.log, self.graph().get_lengths(&waiver.log));
            for index in
                (lengths.confirmed..lengths.stored).filter(|index| !waiver.keeps_index(*index))
            {
                if let Some(slice) = self.graph().load_slice(&log, index..index + 1)? {
                    changes.extend(self.build_copy_record(&slice, 0));
                }
            }
        }
        match changes.is_empty() {
            true => Ok(()),
            false => self.change_records_before_history(changes),
        }
    }

    /// Records the waived operations of an imported `batch`, since the node that exported them may never return.
    /// Returns the batch without those runs, if their writer has signed their other entries again.
    pub fn record_imported_copies(
        &mut self,
        env: &Environment,
        batch: Bytes,
    ) -> Result<Bytes, StoreError> {
        let (chain, membership) = (self.chain(), self.chain().membership());
        if !read_directory(&batch)?
            .iter()
            .any(|run| membership.get_waiver(&run.log).is_some())
        {
            return Ok(batch);
        }
        let (mut changes, mut runs) = (Vec::new(), Batch::decode(batch)?.into_parts().1);
        runs.retain(|run| {
            let waiver = membership.get_waiver(&run.slice.log);
            let Some(waiver) = waiver.filter(|_| run.verify(&env.database()).is_ok()) else {
                return true;
            };
            let offsets = (0..run.slice.entries.len())
                .filter(|offset| chain.is_waived(run.slice.get_id(*offset)));
            changes.extend(offsets.filter_map(|offset| self.build_copy_record(&run.slice, offset)));
            waiver.is_pending(chain)
        });
        self.change_records(changes)?;
        Ok(Batch::encode(runs).into_parts().0)
    }

    /// The record of the entry at `offset` of `slice`, if that is an operation and has none yet.
    fn build_copy_record(&self, slice: &Slice, offset: usize) -> Option<RecordChange> {
        let Payload::Operation { request, .. } = slice.entries.get_payload(offset) else {
            return None;
        };
        let id = slice.get_id(offset);
        let key =
            RecordKind::LateCopy.build_key(&[&id.log.0[..], &id.index.to_be_bytes()].concat());
        (request != Some(Request::Placeholder) && self.get_record(&key).is_none()).then(|| {
            let copy: LateCopy = (id, Bytes::copy_from_slice(slice.entries.get_bytes(offset)));
            RecordChange::put(&key, codec::encode(&copy))
        })
    }

    /// Saves the recorded operations that have left the graph, in a new log. A view counts each at most once.
    pub fn save_late_copies(&mut self, env: &mut Environment) -> Result<(), StoreError> {
        let mut records = RecordKind::LateCopy.read_all::<LateCopy>(self);
        records.retain(|(_, (id, _))| {
            let lengths = self.graph().get_lengths(&id.log);
            !(lengths.confirmed..lengths.stored).contains(&id.index)
        });
        if records.is_empty() || !self.get_roles(&env.key()).contains(Role::Writer) {
            return Ok(());
        }
        let mut builder = EntriesBuilder::default();
        for (_, (id, bytes)) in records
            .iter()
            .filter(|(_, (id, _))| self.chain().is_waived(*id))
        {
            let entry = Entry::parse(bytes)?;
            if let Payload::Operation {
                bytes,
                writer_applied,
                ..
            } = entry.payload
            {
                let request = Some(Request::LateCopy {
                    series: id.log.to_series(),
                    index: id.index,
                    checkpoint_count: entry.checkpoint_count,
                });
                builder.push(&EntryFields {
                    timestamp_ms: entry.timestamp_ms,
                    checkpoint_count: self.checkpoint_count(),
                    heads: &[],
                    payload: Payload::Operation {
                        bytes,
                        writer_applied,
                        request,
                    },
                });
            }
        }
        let nonce = set_birth_count(env.random().random(), self.chain().next_birth_count());
        let mut writer = LogWriter::new(env.keypair().clone(), env.database(), nonce);
        let runs = writer.append_in_term(&builder.finish(), self.chain().last_term());
        self.append_recovered_runs(&runs)?;
        let end = writer.head();
        if self.graph().get_stored_length(&end.log) < end.length {
            tracing::error!(log = %end.log, "the graph has refused the late copies, so their records are kept");
            return Ok(());
        }
        self.change_records(
            records
                .iter()
                .map(|(key, _)| RecordChange::delete(key))
                .collect(),
        )
    }

    /// The status problem of a node that cannot save its copies.
    pub fn describe_late_copies(&self, env: &Environment) -> Option<String> {
        let count = count_late_copies(self);
        (count > 0 && !self.get_roles(&env.key()).contains(Role::Writer)).then(|| {
            format!("this node has copies of {count} waived operations; give it the writer role, so that it saves them as conflicts")
        })
    }
}
