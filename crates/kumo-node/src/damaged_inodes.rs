//! Works around files whose inodes are damaged. Such a file cannot be read, replaced or deleted, so the rest of its
//! directory moves to a new one. The storage then finds the file missing.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::SetupError;
use crate::directory::{create_private_directory, sync_directory};

/// The extension of a directory whose intact entries are being moved. The next start continues that.
const SALVAGE_EXTENSION: &str = "salvage";
/// The prefix of the extension of a directory that has only damaged entries.
const DAMAGED_EXTENSION: &str = "damaged-";

/// Removes every file with a damaged inode from the subdirectories of `data_path`.
pub(crate) fn isolate_damaged_inodes(data_path: &Path) -> Result<(), SetupError> {
    repair_subdirectories(data_path, &has_damaged_inode)
}

/// Does the same for the entries of `data_path` itself. The moved files then count as restored ones.
pub(crate) fn isolate_damaged_data_entries(data_path: &Path) -> Result<(), SetupError> {
    repair_data_directory(data_path, &has_damaged_inode)
}

fn has_damaged_inode(path: &Path) -> bool {
    (path.symlink_metadata()).is_err_and(|error| kumo_platform::is_media_error(&error))
}

fn repair_data_directory(
    data_path: &Path,
    is_damaged: &dyn Fn(&Path) -> bool,
) -> Result<(), SetupError> {
    // A link's target is renamed instead of the link, and may be missing after an interrupted move.
    let data_path = fs::read_link(data_path).map_or(data_path.to_owned(), |target| {
        data_path.with_file_name("").join(target)
    });
    let salvage_path = data_path.with_added_extension(SALVAGE_EXTENSION);
    if !salvage_path.is_dir() {
        if !data_path.is_dir()
            || !list_paths(&data_path)?
                .iter()
                .any(|entry| is_damaged(entry))
        {
            return Ok(());
        }
        // A mount point cannot be renamed, and the start may not need the damaged file.
        if let Err(error) = fs::rename(&data_path, &salvage_path) {
            tracing::error!(
                "cannot move {} away from its damaged inode: {error}",
                data_path.display()
            );
            return Ok(());
        }
    }
    move_intact_entries(&salvage_path, is_damaged)
}

fn repair_subdirectories(
    parent: &Path,
    is_damaged: &dyn Fn(&Path) -> bool,
) -> Result<(), SetupError> {
    for path in list_paths(parent)? {
        if path.extension() == Some(SALVAGE_EXTENSION.as_ref()) {
            move_intact_entries(&path, is_damaged)?;
        }
    }
    for path in list_paths(parent)? {
        let extension = path.extension().unwrap_or_default().to_string_lossy();
        let is_directory = path.symlink_metadata().is_ok_and(|file| file.is_dir());
        if !is_directory || extension.starts_with(DAMAGED_EXTENSION) {
            continue;
        }
        if list_paths(&path)?.iter().any(|entry| is_damaged(entry)) {
            let salvage_path = path.with_added_extension(SALVAGE_EXTENSION);
            fs::rename(&path, &salvage_path).map_err(SetupError::for_file(&path))?;
            move_intact_entries(&salvage_path, is_damaged)?;
        }
        repair_subdirectories(&path, is_damaged)?;
    }
    Ok(())
}

/// Moves the intact entries of `salvage_path` to a directory with its former name.
fn move_intact_entries(
    salvage_path: &Path,
    is_damaged: &dyn Fn(&Path) -> bool,
) -> Result<(), SetupError> {
    let directory = salvage_path.with_extension("");
    create_private_directory(&directory)?;
    for path in list_paths(salvage_path)? {
        if is_damaged(&path) {
            tracing::error!(
                "{} has a damaged inode, and counts as lost; check the disk",
                path.display()
            );
            continue;
        }
        let target = directory.join(path.file_name().expect("a directory entry has a name"));
        fs::rename(&path, &target).map_err(SetupError::for_file(&path))?;
        // Otherwise the file would look like a restored one.
        kumo_platform::update_file_times(&target).ok();
    }
    sync_directory(&directory)?;
    let damaged_path = (0_u32..)
        .map(|index| directory.with_added_extension(format!("{DAMAGED_EXTENSION}{index}")))
        .find(|path| !path.exists())
        .expect("some index is unused");
    fs::rename(salvage_path, &damaged_path).map_err(SetupError::for_file(salvage_path))?;
    sync_directory(&directory.join(".."))
}

/// A directory that this user may not list, such as `lost+found`, is not the node's.
fn list_paths(directory: &Path) -> Result<Vec<PathBuf>, SetupError> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
    }
    .map_err(SetupError::for_file(directory))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_directly_in_the_data_directory_is_removed_also_after_an_interrupted_move() {
        for first_directory in ["data", "data.salvage"] {
            let root = tempfile::tempdir().unwrap();
            let [data_path, first_path] =
                ["data", first_directory].map(|name| root.path().join(name));
            fs::create_dir_all(first_path.join("wal")).unwrap();
            for name in ["bad", "wal/first"] {
                fs::write(first_path.join(name), "").unwrap();
            }
            repair_data_directory(&data_path, &|path| path.ends_with("bad")).unwrap();
            assert_eq!(list_paths(&data_path).unwrap(), [data_path.join("wal")]);
            assert!(data_path.join("wal/first").exists());
        }
    }

    #[test]
    fn only_intact_files_remain_also_after_an_interrupted_move() {
        let layouts: [&[&str]; 3] = [
            &["wal/first", "wal/bad", "wal/second"],
            &["wal.salvage/first", "wal.salvage/bad", "wal.salvage/second"],
            &[
                "wal/first",
                "wal.salvage/bad",
                "wal.salvage/second",
                "wal.damaged-0/bad",
            ],
        ];
        for layout in layouts {
            let root = tempfile::tempdir().unwrap();
            for name in layout
                .iter()
                .chain(&["view/tables/bad", "view/tables/first"])
            {
                let path = root.path().join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, "").unwrap();
            }
            repair_subdirectories(root.path(), &|path| path.ends_with("bad")).unwrap();
            for (name, expected) in [
                ("wal", &["first", "second"][..]),
                ("view/tables", &["first"]),
            ] {
                let directory = root.path().join(name);
                let mut paths = list_paths(&directory).unwrap();
                paths.sort();
                assert_eq!(
                    paths,
                    Vec::from_iter(expected.iter().map(|name| directory.join(name)))
                );
            }
        }
    }
}
