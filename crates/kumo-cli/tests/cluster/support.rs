//! Runs the `kumo` program with a private runtime directory and temporary directory.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Sandbox(TempDir);

/// A launcher in the background. Dropping it kills the launcher, and with it the nodes.
pub struct Launcher(Child);

impl Sandbox {
    pub fn new() -> Sandbox {
        let sandbox = Sandbox(tempfile::tempdir().unwrap());
        for name in ["runtime/kumo", "temporary"] {
            fs::create_dir_all(sandbox.get_path(name)).unwrap();
        }
        sandbox
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `command_line` is split at whitespace. Relative paths are inside the sandbox.
    fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kumo"));
        command
            .args(command_line.split_whitespace())
            .current_dir(self.0.path());
        command
            .env("XDG_RUNTIME_DIR", self.get_path("runtime"))
            .env("TMPDIR", self.get_path("temporary"));
        command
    }

    fn run_command(&self, command_line: &str) -> (Output, String) {
        let output = self.build_command(command_line).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        (output, stderr)
    }

    pub fn run_json(&self, command_line: &str) -> Value {
        let (output, stderr) = self.run_command(&format!("{command_line} --json"));
        let stdout = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success(), "{command_line}: {stderr}{stdout}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    pub fn assert_command_fails(&self, command_line: &str, expected_fragment: &str) {
        let (output, stderr) = self.run_command(command_line);
        assert!(
            !output.status.success() && stderr.contains(expected_fragment),
            "{command_line}: {stderr}"
        );
    }

    pub fn spawn_launcher(&self, command_line: &str) -> Launcher {
        Launcher(
            self.build_command(command_line)
                .stdout(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }

    /// Asserts that no boot marker and no temporary directory is left.
    pub fn assert_clean(&self) {
        for name in ["runtime/kumo", "temporary"] {
            let entries: Vec<_> = fs::read_dir(self.get_path(name)).unwrap().collect();
            assert!(entries.is_empty(), "{entries:?}");
        }
    }
}

impl Launcher {
    pub fn assert_running(&mut self) {
        assert_eq!(self.0.try_wait().unwrap(), None, "the launcher has exited");
    }

    /// Sends SIGTERM, and asserts that the launcher exits with success.
    pub fn terminate(mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        sleep(Duration::from_millis(20));
    }
}
