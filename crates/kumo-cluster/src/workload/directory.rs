//! Workloads on disk: `setup.jsonl`, `earlier/NAME.jsonl`, `devices/NAME.jsonl` and `scenario.json`.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::{OperationLines, Scenario, Workload};

const SETUP_FILE: &str = "setup.jsonl";
const SCENARIO_FILE: &str = "scenario.json";
const DEVICES_DIRECTORY: &str = "devices";
const EARLIER_DIRECTORY: &str = "earlier";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A workload that is read from a directory.
pub struct WorkloadDirectory {
    directory: PathBuf,
    scenario: Scenario,
    writers: Vec<String>,
}

impl WorkloadDirectory {
    /// Reads `scenario.json` and lists the device files of `directory`.
    pub fn open(directory: &Path) -> anyhow::Result<WorkloadDirectory> {
        let scenario_path = directory.join(SCENARIO_FILE);
        let scenario = open_text(&scenario_path)
            .and_then(|reader| Ok(serde_json::from_reader(reader)?))
            .with_context(|| format!("cannot read {}", scenario_path.display()))?;
        let devices_path = directory.join(DEVICES_DIRECTORY);
        let entries = fs::read_dir(&devices_path)
            .with_context(|| format!("cannot list {}", devices_path.display()))?;
        let mut writers = Vec::new();
        for entry in entries {
            let file_name = entry?.file_name();
            let name = file_name
                .to_str()
                .and_then(|name| name.strip_suffix(".jsonl"));
            writers.extend(name.map(str::to_owned));
        }
        writers.sort();
        Ok(WorkloadDirectory {
            directory: directory.to_owned(),
            scenario,
            writers,
        })
    }
}

impl Workload for WorkloadDirectory {
    fn get_scenario(&self) -> Scenario {
        self.scenario.clone()
    }

    fn list_writers(&self) -> Vec<String> {
        self.writers.clone()
    }

    fn open_setup(&self) -> io::Result<OperationLines> {
        open_lines(&self.directory.join(SETUP_FILE))
    }

    fn open_earlier(&self, name: &str) -> io::Result<OperationLines> {
        open_lines(&get_device_path(&self.directory, EARLIER_DIRECTORY, name))
    }

    fn open_device(&self, name: &str) -> io::Result<OperationLines> {
        open_lines(&get_device_path(&self.directory, DEVICES_DIRECTORY, name))
    }
}

/// Writes `workload` into `output_directory`, which is created if it is missing.
pub fn write_workload(workload: &dyn Workload, output_directory: &Path) -> io::Result<()> {
    fs::create_dir_all(output_directory.join(DEVICES_DIRECTORY))?;
    let scenario = serde_json::to_vec_pretty(&workload.get_scenario())?;
    fs::write(output_directory.join(SCENARIO_FILE), scenario)?;
    write_lines(workload.open_setup()?, &output_directory.join(SETUP_FILE))?;
    for name in workload.list_writers() {
        write_lines(
            workload.open_device(&name)?,
            &get_device_path(output_directory, DEVICES_DIRECTORY, &name),
        )?;
        let mut earlier_lines = workload.open_earlier(&name)?.peekable();
        if earlier_lines.peek().is_some() {
            fs::create_dir_all(output_directory.join(EARLIER_DIRECTORY))?;
            let path = get_device_path(output_directory, EARLIER_DIRECTORY, &name);
            write_lines(Box::new(earlier_lines), &path)?;
        }
    }
    Ok(())
}

fn get_device_path(directory: &Path, subdirectory: &str, name: &str) -> PathBuf {
    directory.join(subdirectory).join(format!("{name}.jsonl"))
}

/// Opens a UTF-8 file after its byte order mark, if it has one.
fn open_text(path: &Path) -> io::Result<BufReader<File>> {
    let mut reader = BufReader::new(File::open(path)?);
    if reader.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        reader.consume(BYTE_ORDER_MARK.len());
    }
    Ok(reader)
}

/// Skips blank lines. A missing file is an empty stream.
fn open_lines(path: &Path) -> io::Result<OperationLines> {
    let is_blank =
        |line: &io::Result<String>| line.as_ref().is_ok_and(|text| text.trim().is_empty());
    match open_text(path) {
        Ok(reader) => Ok(Box::new(reader.lines().filter(move |line| !is_blank(line)))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Box::new(std::iter::empty())),
        Err(error) => Err(io::Error::new(
            error.kind(),
            format!("{}: {error}", path.display()),
        )),
    }
}

fn write_lines(lines: OperationLines, path: &Path) -> io::Result<()> {
    let mut writer = BufWriter::new(File::create(path)?);
    for line in lines {
        writeln!(writer, "{}", line?)?;
    }
    writer.flush()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{StandardWorkload, WorkloadArgs};

    #[test]
    fn files_may_have_a_byte_order_mark_and_crlf() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs::create_dir(path.join(DEVICES_DIRECTORY)).unwrap();
        let scenario = "\u{feff}{\"offline_devices\": [\"device-0001\"]}\r\n";
        fs::write(path.join(SCENARIO_FILE), scenario).unwrap();
        fs::write(path.join(SETUP_FILE), "\u{feff}{}\r\n\r\n{}").unwrap();
        let workload = WorkloadDirectory::open(path).unwrap();
        assert_eq!(workload.get_scenario().offline_devices, ["device-0001"]);
        let lines = workload.open_setup().unwrap().map(Result::unwrap);
        assert_eq!(Vec::from_iter(lines), ["{}", "{}"]);
    }

    #[test]
    fn written_workload_reads_back_equal() {
        let args = WorkloadArgs {
            scale: 0.002,
            ..WorkloadArgs::default()
        };
        let expected = StandardWorkload::new(&args).unwrap();
        let directory = tempfile::tempdir().unwrap();
        write_workload(&expected, directory.path()).unwrap();
        let actual = WorkloadDirectory::open(directory.path()).unwrap();
        let collect = |lines: io::Result<OperationLines>| -> Vec<String> {
            lines.unwrap().map(Result::unwrap).collect()
        };
        assert_eq!(actual.get_scenario(), expected.get_scenario());
        assert_eq!(actual.list_writers(), expected.list_writers());
        assert_eq!(collect(actual.open_setup()), collect(expected.open_setup()));
        for name in ["device-0001", "device-0031", "device-9999"] {
            assert_eq!(
                collect(actual.open_device(name)),
                collect(expected.open_device(name))
            );
        }
    }
}
