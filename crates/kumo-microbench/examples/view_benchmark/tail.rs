//! A long anchored tail: applying and spilling it, a restart, its confirmation, and a plain rebuild.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use kumo_view::{ViewConfig, ViewHandle, ViewKind, ViewWorker};

use crate::{
    fixture::{Fixture, read_cpu_ms, verify_view},
    open_disk_view, run_until_idle,
};

const WRITER_COUNT: usize = 30;
const ANCHOR_ENTRIES: usize = 30_000;

/// Builds a tail from a workload's device files, which are repeated as often as needed.
#[derive(clap::Args)]
pub struct TailArguments {
    workload_directory: PathBuf,
    #[arg(long, default_value_t = 9_600_000)]
    tail_entries: usize,
}

/// The view's share of one stage.
struct Stage {
    name: &'static str,
    cpu_ms: f64,
    first_applied_count: u64,
    max_overlay_bytes: usize,
}

impl Stage {
    fn new(name: &'static str, handle: &ViewHandle) -> Self {
        let first_applied_count = handle.get_status().entries_applied;
        Self {
            name,
            cpu_ms: 0.0,
            first_applied_count,
            max_overlay_bytes: 0,
        }
    }

    fn apply_target(&mut self, fixture: &Fixture, (handle, worker): &mut (ViewHandle, ViewWorker)) {
        let start_ms = read_cpu_ms();
        handle.set_target(fixture.graph.snapshot());
        run_until_idle(worker, Duration::ZERO);
        self.cpu_ms += read_cpu_ms() - start_ms;
        self.max_overlay_bytes = self
            .max_overlay_bytes
            .max(handle.get_status().overlay_bytes);
    }

    fn print_result(&self, handle: &ViewHandle) {
        let applied_count = handle.get_status().entries_applied - self.first_applied_count;
        let (name, cpu_ms, overlay_mib) = (self.name, self.cpu_ms, self.max_overlay_bytes >> 20);
        println!(
            "{name}: {cpu_ms:.0} ms, {applied_count} applies, overlay at most {overlay_mib} MiB"
        );
    }
}

pub fn run_tail(arguments: &TailArguments) -> Result<()> {
    let mut fixture = Fixture::new(WRITER_COUNT as u8 + 1)?;
    fixture.confirm_setup(&arguments.workload_directory)?;
    let paths = list_device_files(&arguments.workload_directory)?;
    let texts = paths
        .iter()
        .map(fs::read_to_string)
        .collect::<Result<Vec<_>, _>>()?;
    let mut lines = texts.iter().flat_map(|text| text.lines()).cycle();
    let directory = tempfile::tempdir()?;
    let open_view = |name, fixture: &Fixture| {
        open_disk_view(
            &directory.path().join(name),
            ViewConfig::default(),
            &fixture.history,
        )
    };
    let mut view = open_view("device", &fixture)?;
    Stage::new("setup", &view.0).apply_target(&fixture, &mut view);
    run_until_idle(&mut view.1, Duration::from_secs(1000));

    let mut stage = Stage::new("tail", &view.0);
    for start in (0..arguments.tail_entries as i64).step_by(ANCHOR_ENTRIES) {
        for writer in 1..=WRITER_COUNT {
            let lines = lines
                .by_ref()
                .take(ANCHOR_ENTRIES / WRITER_COUNT)
                .map(str::to_owned);
            fixture.append_operations(writer, &(start..).zip(lines).collect::<Vec<_>>())?;
        }
        fixture.append_anchor(start)?;
        stage.apply_target(&fixture, &mut view);
    }
    stage.print_result(&view.0);
    let read_digest = |handle: &ViewHandle, kind| handle.read(kind).map(|reader| reader.digest());
    let expected = read_digest(&view.0, ViewKind::Latest);

    drop(view);
    let mut view = open_view("device", &fixture)?;
    let mut stage = Stage::new("restart", &view.0);
    stage.apply_target(&fixture, &mut view);
    stage.print_result(&view.0);
    let mut stage = Stage::new("confirmation", &view.0);
    while fixture.confirm_entries(100_000)? {
        stage.apply_target(&fixture, &mut view);
    }
    stage.print_result(&view.0);
    ensure!(
        read_digest(&view.0, ViewKind::Confirmed) == expected,
        "confirmation changed the digest"
    );

    let mut view = open_view("rebuilt", &fixture)?;
    let mut stage = Stage::new("rebuild from history", &view.0);
    stage.apply_target(&fixture, &mut view);
    stage.print_result(&view.0);
    ensure!(
        read_digest(&view.0, ViewKind::Confirmed) == expected,
        "the rebuilt digest differs"
    );
    verify_view(&view.0.read(ViewKind::Latest).expect("the worker is idle")).map(drop)
}

fn list_device_files(workload_directory: &std::path::Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(workload_directory.join("devices"))?;
    let mut paths = files
        .map(|file| Ok(file?.path()))
        .collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}
