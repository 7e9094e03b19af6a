//! The child processes of a launcher.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

type SpawnRequest = (Command, Option<CpuSet>, mpsc::Sender<io::Result<Child>>);

/// At most one child per node. Children are killed when this is dropped or the process dies.
pub(super) struct Processes {
    children: Vec<Mutex<Option<Child>>>,
    /// The kernel sends the parent-death signal when the spawning *thread* ends, so one thread that
    /// lives as long as this value spawns every child.
    spawner: mpsc::Sender<SpawnRequest>,
}

impl Processes {
    pub(super) fn new(node_count: usize) -> io::Result<Processes> {
        let (spawner, requests) = mpsc::channel::<SpawnRequest>();
        thread::Builder::new()
            .name("spawner".into())
            .spawn(move || {
                for (command, cores, reply) in requests {
                    // The requester waits for the reply, so the send cannot fail.
                    let _ = reply.send(spawn_on_cores(command, cores));
                }
            })?;
        Ok(Processes {
            children: (0..node_count).map(|_| Mutex::new(None)).collect(),
            spawner,
        })
    }

    /// Runs `executable` with `arguments` as the process of `node`, unless that has one.
    /// `cores` replaces the launcher's CPU affinity. Returns whether it started a process.
    pub(super) fn spawn(
        &self,
        node: usize,
        executable: &Path,
        arguments: &[OsString],
        log_path: &Path,
        cores: Option<CpuSet>,
    ) -> io::Result<bool> {
        let mut child = self.children[node].lock();
        if child.is_some() {
            return Ok(false);
        }
        let log_file = fs::File::options()
            .create(true)
            .append(true)
            .open(log_path)?;
        let mut command = Command::new(executable);
        command.args([
            "cluster",
            "exec-node",
            "--parent",
            &std::process::id().to_string(),
            "--",
        ]);
        command.arg(executable).args(arguments);
        // In its own process group, the child does not get the terminal's SIGINT before the launcher.
        command
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .process_group(0);
        let (reply, result) = mpsc::channel();
        self.spawner
            .send((command, cores, reply))
            .map_err(|_| io::Error::other("the spawner thread has ended"))?;
        *child = Some(result.recv().map_err(io::Error::other)??);
        Ok(true)
    }

    pub(super) fn get_pid(&self, node: usize) -> Option<u32> {
        self.children[node].lock().as_ref().map(Child::id)
    }

    /// Returns false if `node` has no process. A child is reaped only under the same lock, so the
    /// signal cannot reach another process that reuses its id.
    pub(super) fn send_signal(&self, node: usize, signal: Signal) -> bool {
        let child = self.children[node].lock();
        child
            .as_ref()
            .is_some_and(|child| process::kill_process(Pid::from_child(child), signal).is_ok())
    }

    /// Reaps the process of `node` if it has exited.
    pub(super) fn reap_exited(&self, node: usize) -> Option<ExitStatus> {
        let mut child = self.children[node].lock();
        let status = child.as_mut()?.try_wait().ok()??;
        *child = None;
        Some(status)
    }

    /// Sends SIGKILL to the processes of `nodes`, and waits until they have exited.
    pub(super) fn kill(&self, nodes: impl IntoIterator<Item = usize>) {
        let mut children: Vec<Child> = nodes
            .into_iter()
            .filter_map(|node| self.children[node].lock().take())
            .collect();
        // Both calls fail only for a child that is already gone.
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }

    /// Sends SIGTERM to every process, and SIGKILL to those that remain after `timeout`.
    pub(super) fn terminate_all(&self, timeout: Duration) {
        let mut nodes: Vec<usize> = (0..self.children.len()).collect();
        nodes.retain(|&node| {
            self.send_signal(node, Signal::TERM) && self.send_signal(node, Signal::CONT)
        });
        let deadline = Instant::now() + timeout;
        while !nodes.is_empty() && Instant::now() < deadline {
            thread::sleep(EXIT_POLL_INTERVAL);
            nodes.retain(|&node| self.reap_exited(node).is_none() && self.get_pid(node).is_some());
        }
        self.kill(0..self.children.len());
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.kill(0..self.children.len());
    }
}

/// A child inherits the affinity of the spawning thread, so it has `cores` before it starts any thread.
fn spawn_on_cores(mut command: Command, cores: Option<CpuSet>) -> io::Result<Child> {
    let Some(cores) = cores else {
        return command.spawn();
    };
    let own_cores = sched_getaffinity(None)?;
    sched_setaffinity(None, &cores)?;
    let child = command.spawn();
    sched_setaffinity(None, &own_cores)?;
    child
}

/// Replaces this process by `command_line`, which gets SIGKILL when the process `parent` dies.
///
/// Doing this in a separate step lets the launcher use `posix_spawn`; a `pre_exec` hook would make
/// it copy its page tables for each of a thousand children.
pub fn execute_as_child(parent: u32, command_line: &[OsString]) -> anyhow::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(
        std::os::unix::process::parent_id() == parent,
        "the launcher (process {parent}) has ended"
    );
    let (program, arguments) = command_line
        .split_first()
        .context("the command line is empty")?;
    Err(Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot execute {program:?}"))
}

/// Raises the soft limit on open files to the hard limit: the emulator has two sockets per link.
pub(super) fn raise_file_limit() -> io::Result<()> {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    Ok(process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?)
}
