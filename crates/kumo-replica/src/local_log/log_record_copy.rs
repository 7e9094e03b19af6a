//! A second copy of the records that name this node's own logs, in a file outside the WAL.
//!
//! Damage to the WAL can take such a record and leave the log's entries. Nothing else tells them from a clone's.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kumo_log::codec;
use kumo_store::{
    RecordChange, Storage, StoreError,
    blob::{read_blob, write_blob},
};

use crate::context::records::RecordKind;

const PATH: &str = "own-logs-1";

type Records = BTreeMap<Bytes, Bytes>;

/// Durably stores the log records as they are after `changes`. Call it before `changes` are appended.
pub(crate) fn write_copy(storage: &Storage, changes: &[RecordChange]) -> Result<(), StoreError> {
    let mut records = read_records(storage);
    for RecordChange { key, value } in changes {
        match value {
            Some(value) => records.insert(key.clone(), value.clone()),
            None => records.remove(key),
        };
    }
    write_blob(&**storage.file_system(), PATH, &codec::encode(&records))
}

/// Stores the copy's last log, and each of its previous logs that has no record. An outdated copy is ignored.
pub(crate) fn restore_from_copy(storage: &mut Storage) -> Result<(), StoreError> {
    let Some(content) = read_blob(&**storage.file_system(), PATH)? else {
        return Ok(());
    };
    let copy: Records = codec::decode(PATH, &content)?;
    if !list_logs(&read_records(storage)).is_subset(&list_logs(&copy)) {
        return Ok(());
    }
    let last_log_key = RecordKind::LastLog.build_key(&[]);
    for (key, value) in copy {
        // The loss of a record exposes its earlier value, if the WAL still has that.
        let is_intact = (storage.get_record(&key))
            .is_some_and(|stored| key != last_log_key || *stored == value);
        if !is_intact {
            storage.put_record(&key, value)?;
        }
    }
    Ok(())
}

fn read_records(storage: &Storage) -> Records {
    let prefixes = [RecordKind::LastLog, RecordKind::PreviousLog].map(|kind| kind.build_key(&[]));
    (prefixes
        .iter()
        .flat_map(|prefix| storage.iter_records(prefix)))
    .map(|(key, value)| (Bytes::copy_from_slice(key), value.clone()))
    .collect()
}

/// The log ids in `records`: the suffix of a previous log's key, and the value of the last log.
fn list_logs(records: &Records) -> BTreeSet<&[u8]> {
    (records.iter())
        .map(|(key, value)| match &key[..] {
            [_, log @ ..] if !log.is_empty() => log,
            _ => &value[..],
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kumo_log::LogId;
    use kumo_store::{MemoryFileSystem, StorageConfig};

    use super::*;

    fn start_log(storage: &mut Storage, index: u8, is_copied: bool) {
        let changes = [
            RecordChange::put(
                &RecordKind::PreviousLog.build_key(&[index - 1; 16]),
                vec![index],
            ),
            RecordChange::put(
                &RecordKind::LastLog.build_key(&[]),
                codec::encode(&LogId([index; 16])),
            ),
        ];
        if is_copied {
            write_copy(storage, &changes).unwrap();
        }
        for RecordChange { key, value } in changes {
            storage.put_record(&key, value.unwrap()).unwrap();
        }
    }

    #[test]
    fn the_newer_last_log_is_kept() {
        for is_copied in [true, false] {
            let file_system = Arc::new(MemoryFileSystem::new());
            let mut storage = Storage::open(file_system, StorageConfig::default()).unwrap();
            start_log(&mut storage, 1, true);
            start_log(&mut storage, 2, is_copied);
            let expected = read_records(&storage);
            if is_copied {
                start_log(&mut storage, 1, false);
            }
            restore_from_copy(&mut storage).unwrap();
            assert_eq!(read_records(&storage), expected, "is_copied {is_copied}");
        }
    }
}
