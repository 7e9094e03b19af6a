//! Faults on the directory of a stopped or paused node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::output::print_step;

const DATA_DIRECTORY: &str = "data";
const BACKUP_DIRECTORY: &str = "data-backup";
const MAX_CORRUPTED_BYTES: u64 = 64;

pub fn wipe_data(node_directory: &Path) -> io::Result<()> {
    remove_tree(&node_directory.join(DATA_DIRECTORY))
}

/// Replaces the node's earlier backup.
pub fn take_backup(node_directory: &Path) -> io::Result<()> {
    replace_tree(node_directory, DATA_DIRECTORY, BACKUP_DIRECTORY)
}

pub fn restore_backup(node_directory: &Path) -> io::Result<()> {
    replace_tree(node_directory, BACKUP_DIRECTORY, DATA_DIRECTORY)
}

/// Inverts a few bytes of one file, or truncates it.
pub fn corrupt_data(node_directory: &Path, random: &mut ChaCha8Rng) -> io::Result<()> {
    let mut files = list_files(&node_directory.join(DATA_DIRECTORY))?;
    files.retain(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0));
    let Some(path) = files.choose(random) else {
        return Ok(());
    };
    let file = File::options().read(true).write(true).open(path)?;
    let size = file.metadata()?.len();
    let offset = random.random_range(0..size);
    let is_truncation = random.random_bool(0.25);
    print_step(format_args!(
        "  {} at {offset} of {size} bytes, truncated: {is_truncation}",
        path.display()
    ));
    if is_truncation {
        return file.set_len(offset);
    }
    let mut bytes = vec![0; MAX_CORRUPTED_BYTES.min(size - offset) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
    file.write_all_at(&bytes, offset)
}

fn remove_tree(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn replace_tree(parent: &Path, source_name: &str, target_name: &str) -> io::Result<()> {
    let target = parent.join(target_name);
    remove_tree(&target)?;
    kumo_platform::copy_path(&parent.join(source_name), &target)
}

/// Lists the files under `path`, sorted.
fn list_files(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        files.extend(list_files(&entry?.path())?);
    }
    files.sort();
    Ok(files)
}
