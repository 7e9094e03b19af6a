//! Keeps the start of slow bulk messages from hubs on disk, so that a later process can resume them.
//!
//! The files are never synced. The digest of the resumed message reveals any damage, and the transfer then starts again.

use std::{
    collections::VecDeque,
    fs,
    io::{self, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};

use bytes::Bytes;
use tokio::{sync::mpsc, task::spawn_blocking};

use crate::{
    MAX_MESSAGE_BYTES,
    resume::{MAX_PARTIAL_MESSAGES, PartialMessage},
};

type Digest = [u8; 16];

/// The bytes to write to a message's file from an offset, or `None` to delete it.
type FileChange = (Digest, Option<(usize, Bytes)>);

/// A directory with one file per message, which is named after its digest.
#[derive(Debug)]
pub(crate) struct PartialFiles {
    /// The length of each file once all changes are written, newest first.
    lengths: VecDeque<(Digest, usize)>,
    changes: mpsc::UnboundedSender<FileChange>,
}

impl PartialFiles {
    /// Returns the files of `directory`, which need not exist, and their messages, oldest first. It needs a tokio runtime.
    pub fn open(directory: PathBuf) -> (Self, Vec<PartialMessage>) {
        let messages = read_messages(&directory);
        let (changes, mut receiver) = mpsc::unbounded_channel::<FileChange>();
        tokio::spawn(async move {
            while let Some((digest, change)) = receiver.recv().await {
                let path = directory.join(format_name(digest));
                if let Ok(Err(error)) = spawn_blocking(move || change_file(&path, change)).await {
                    tracing::debug!(%error, "cannot store a partial message");
                }
            }
        });
        let lengths = messages
            .iter()
            .rev()
            .map(|message| (message.digest, message.bytes.len()));
        let lengths = lengths.collect();
        (Self { lengths, changes }, messages)
    }

    /// Stores those of the first `bytes` of the message with `digest` that its file lacks.
    pub fn store_prefix(&mut self, digest: Digest, bytes: &[u8]) {
        let offset = self.take_length(digest).unwrap_or(0);
        self.lengths.push_front((digest, offset.max(bytes.len())));
        if let Some(suffix @ [_, ..]) = bytes.get(offset..) {
            self.change_file((digest, Some((offset, Bytes::copy_from_slice(suffix)))));
        }
        while self.lengths.len() > MAX_PARTIAL_MESSAGES
            || self.lengths.iter().map(|(_, length)| length).sum::<usize>() > MAX_MESSAGE_BYTES
        {
            self.remove_file(self.lengths[self.lengths.len() - 1].0);
        }
    }

    /// Deletes the file of the message with `digest`, if it has one.
    pub fn remove_file(&mut self, digest: Digest) {
        if self.take_length(digest).is_some() {
            self.change_file((digest, None));
        }
    }

    fn take_length(&mut self, digest: Digest) -> Option<usize> {
        let index = self
            .lengths
            .iter()
            .position(|(other, _)| *other == digest)?;
        self.lengths.remove(index).map(|(_, length)| length)
    }

    /// The task is gone only during shutdown.
    fn change_file(&self, change: FileChange) {
        self.changes.send(change).ok();
    }
}

fn format_name(digest: Digest) -> String {
    format!("{:032x}", u128::from_be_bytes(digest))
}

fn change_file(path: &Path, change: Option<(usize, Bytes)>) -> io::Result<()> {
    let Some((offset, bytes)) = change else {
        return fs::remove_file(path);
    };
    // Its parent must exist, so that a late write does not recreate an erased data directory.
    path.parent().map(fs::create_dir);
    let mut file = (fs::File::options().write(true).create(true).truncate(false)).open(path)?;
    // A write after a failed one would leave a gap.
    if file.seek(SeekFrom::End(0))? == offset as u64 {
        file.write_all(&bytes)?;
    }
    Ok(())
}

/// Reads the newest files within the limits, and deletes the others.
fn read_messages(directory: &Path) -> Vec<PartialMessage> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut files =
        Vec::from_iter(entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?))));
    files.sort_by_key(|(_, metadata)| metadata.modified().unwrap_or(SystemTime::UNIX_EPOCH));
    let (mut messages, mut free_bytes) = (Vec::new(), MAX_MESSAGE_BYTES as u64);
    for (path, metadata) in files.into_iter().rev() {
        let read_message = || {
            let digest = u128::from_str_radix(path.file_name()?.to_str()?, 16)
                .ok()?
                .to_be_bytes();
            let bytes = fs::read(&path).ok()?.into();
            Some(PartialMessage { digest, bytes })
        };
        let has_room =
            messages.len() < MAX_PARTIAL_MESSAGES && (1..=free_bytes).contains(&metadata.len());
        match has_room.then(read_message).flatten() {
            Some(message) => {
                free_bytes -= metadata.len();
                messages.insert(0, message);
            }
            None => drop(fs::remove_file(&path)),
        }
    }
    messages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_newest_prefixes_survive_and_other_files_are_deleted() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("partial");
        let (mut files, _) = PartialFiles::open(directory.clone());
        for index in 0..=MAX_PARTIAL_MESSAGES as u8 {
            for length in [2, 5, 3] {
                files.store_prefix([index; 16], &[index, 1, 2, 3, 4][..length]);
            }
        }
        files.remove_file([1; 16]);
        files.store_prefix([9; 16], &[9]);
        while fs::read(directory.join(format_name([9; 16])))
            .unwrap_or_default()
            .is_empty()
        {
            tokio::task::yield_now().await;
        }
        fs::write(directory.join("other"), "text").unwrap();

        let (_, mut messages) = PartialFiles::open(directory.clone());
        messages.sort_by_key(|message| message.digest);
        let actual = messages
            .iter()
            .map(|message| (message.digest[0], message.bytes.to_vec()));
        let expected = (2..=4)
            .map(|index| (index, vec![index, 1, 2, 3, 4]))
            .chain([(9, vec![9])]);
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 4);
    }
}
