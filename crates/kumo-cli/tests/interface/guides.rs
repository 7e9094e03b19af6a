//! The commands of `docs/guides/rollout.md`, and the examples of `docs/ledger.md`.

use std::{os::unix::process::CommandExt, path::Path, process::Command};

use rustix::process::{Pid, Signal, kill_process_group};

const GUIDE: &str = include_str!("../../../../docs/guides/rollout.md");
/// No other test listens on it, so the guide's ports are free.
const LOOPBACK_ADDRESS: &str = "127.254.0.1";
const BLOCK_SEPARATOR: &str = "next block of the guide";

fn normalize_spaces(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

#[test]
fn the_rollout_guide_works_as_written() {
    let (mut script, mut expected_outputs) = (String::new(), Vec::new());
    for block in GUIDE.split("```") {
        if let Some(commands) = block.strip_prefix("sh\n") {
            script += &format!("{commands}echo {BLOCK_SEPARATOR}\n");
            expected_outputs.push("");
        } else if let Some(output) = block.strip_prefix("text\n") {
            *expected_outputs.last_mut().unwrap() = output;
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let output_path = directory.path().join("output");
    let program_directory = Path::new(env!("CARGO_BIN_EXE_kumo")).parent().unwrap();
    let search_path = std::env::var("PATH").unwrap();
    let mut shell = Command::new("bash")
        .args(["-euc", &script.replace("127.0.0.1", LOOPBACK_ADDRESS)])
        .current_dir(&directory)
        .env(
            "PATH",
            format!("{}:{search_path}", program_directory.display()),
        )
        .env("XDG_RUNTIME_DIR", directory.path())
        .env("XDG_STATE_HOME", directory.path())
        .stdout(std::fs::File::create(&output_path).unwrap())
        .process_group(0)
        .spawn()
        .unwrap();
    let status = shell.wait().unwrap();
    let has_left_nodes = kill_process_group(Pid::from_child(&shell), Signal::KILL).is_ok();
    let output = std::fs::read_to_string(output_path).unwrap();
    assert!(status.success() && !has_left_nodes, "{status}: {output}");
    assert!(expected_outputs.iter().any(|text| !text.is_empty()));
    for (actual, expected) in output.split(BLOCK_SEPARATOR).zip(expected_outputs) {
        for line in expected.lines() {
            let is_shown = normalize_spaces(actual).contains(&normalize_spaces(line));
            assert!(is_shown, "{line:?} is missing from {actual}");
        }
    }
}

#[test]
fn the_examples_of_the_ledger_are_valid_operations() {
    let blocks = include_str!("../../../../docs/ledger.md").split("```");
    let examples = String::from_iter(blocks.filter_map(|block| block.strip_prefix("json\n")));
    assert!(!examples.is_empty());
    for example in serde_json::Deserializer::from_str(&examples).into_iter::<serde_json::Value>() {
        let json = example.unwrap().to_string();
        if let Err(error) = kumo_ledger::parse_operation(json.as_bytes()) {
            panic!("{json}: {error}");
        }
    }
}
