//! Files of compressed JSON records, which may be copied while they grow.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Write};
use std::path::Path;

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Appends `value` to the file at `path` as one Zstandard frame of JSON.
pub fn append_record(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let append = || {
        let frame = zstd::encode_all(&serde_json::to_vec(value)?[..], 0)?;
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(&frame)
    };
    append().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads what [`append_record`] has written. A copy of a growing file may lack the end of its last record.
pub fn read_records<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let read = || {
        let reader = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
        let is_truncated = |error: &serde_json::Error| {
            error.is_eof() || error.io_error_kind() == Some(ErrorKind::UnexpectedEof)
        };
        let records = serde_json::Deserializer::from_reader(reader).into_iter();
        let records = records.take_while(|record| !record.as_ref().is_err_and(is_truncated));
        anyhow::Ok(records.collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_truncated_last_record_is_omitted() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for record in [[1, 2], [3, 4], [5, 6]] {
            append_record(file.path(), &record).unwrap();
        }
        let length = file.as_file().metadata().unwrap().len();
        file.as_file().set_len(length - 3).unwrap();
        let records: Vec<[u8; 2]> = read_records(file.path()).unwrap();
        assert_eq!(records, [[1, 2], [3, 4]]);
    }
}
