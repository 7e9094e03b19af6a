//! Copies of operations that an admin has waived as destroyed. Their holder saves each as a conflict.

use bytes::Bytes;
use kumo_chain::{RangeWaiver, Role};
use kumo_log::{EntriesBuilder, Entry, EntryFields, EntryId, LogWriter, Payload, Request, codec};
use kumo_store::{RecordChange, StoreError};
use rand::RngExt;

use super::{environment::Environment, records::RecordKind, storage::ChainStorage};

/// The id and the bytes of a waived entry.
type LateCopy = (EntryId, Bytes);

impl ChainStorage {
    /// Records each unconfirmed operation that one of `waivers` gives up. Call it before the chain can discard it.
    pub(super) fn record_late_copies(&mut self, waivers: &[RangeWaiver]) -> Result<(), StoreError> {
        let mut changes = Vec::new();
        for waiver in waivers {
            let (log, lengths) = (waiver.log, self.graph().get_lengths(&waiver.log));
            for index in
                (lengths.confirmed..lengths.stored).filter(|index| !waiver.keeps_index(*index))
            {
                let key =
                    RecordKind::LateCopy.build_key(&[&log.0[..], &index.to_be_bytes()].concat());
                if self.get_record(&key).is_none()
                    && let Some(slice) = self.graph().load_slice(&log, index..index + 1)?
                    && let Payload::Operation { request, .. } = slice.entries.get(0).payload
                    && request != Some(Request::Placeholder)
                {
                    let copy: LateCopy = (
                        EntryId { log, index },
                        Bytes::copy_from_slice(slice.entries.get_bytes(0)),
                    );
                    changes.push(RecordChange::put(&key, codec::encode(&copy)));
                }
            }
        }
        match changes.is_empty() {
            true => Ok(()),
            false => self.change_records_before_history(changes),
        }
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
        let mut writer =
            LogWriter::new(env.keypair().clone(), env.database(), env.random().random());
        let runs = writer.append_in_term(&builder.finish(), self.chain().last_term());
        self.append_recovered_runs(&runs)?;
        self.change_records(
            records
                .iter()
                .map(|(key, _)| RecordChange::delete(key))
                .collect(),
        )
    }

    /// The status problem of a node that cannot save its copies.
    pub fn describe_late_copies(&self, env: &Environment) -> Option<String> {
        let count = self
            .iter_records(&RecordKind::LateCopy.build_key(&[]))
            .count();
        (count > 0 && !self.get_roles(&env.key()).contains(Role::Writer)).then(|| {
            format!("this node has copies of {count} waived operations; give it the writer role, so that it saves them as conflicts")
        })
    }
}
