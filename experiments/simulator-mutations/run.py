#!/usr/bin/env python3
"""Removes one safeguard at a time from the production code, and counts the seeds that catch it.

Usage, from the root of a clean checkout: run.py SEED_COUNT [NAME...]
"""

import collections
import pathlib
import re
import subprocess
import sys

# Name: file under crates/, original text, replacement.
MUTATIONS = {
    "reply-before-fsync": (
        "kumo-replica/src/durability.rs",
        "self.wait_for_sync(Waiter::Reply(id, reply));",
        "self.reply(id, Ok(reply));",
    ),
    "vote-before-fsync": (
        "kumo-replica/src/confirmation.rs",
        "self.wait_for_sync(Waiter::Vote);",
        "self.with_confirmer(|confirmer, _| confirmer.on_persisted()); self.wake_at(self.now());",
    ),
    "send-before-fsync": (
        "kumo-replica/src/local_logs.rs",
        "self.durable_lengths.get(log).copied().unwrap_or(u64::MAX)",
        "u64::MAX",
    ),
    "spill-before-fsync": (
        "kumo-replica/src/writes.rs",
        ".append_local_batch(",
        ".append_batch(",
    ),
    "ignore-boot-marker": (
        "kumo-replica/src/confirmation.rs",
        "marker: self.marker.votes(),",
        "marker: Some(Default::default()),",
    ),
    "serve-reads-behind-marker": (
        "kumo-replica/src/readiness.rs",
        "if is_regained || (",
        "if true || (",
    ),
    "skip-majority-probe": (
        "kumo-replica/src/membership.rs",
        "has_majority: false,",
        "has_majority: true,",
    ),
    "adopt-lowest-chain": (
        "kumo-confirm/src/election.rs",
        "promises[index].accepted).max();",
        "promises[index].accepted).min();",
    ),
    "count-recovering-promises": (
        "kumo-confirm/src/election.rs",
        "current_count >= confirmers.majority()",
        "count.max(current_count) >= confirmers.majority()",
    ),
    "one-reference-covers-a-head": (
        "kumo-order/src/log_tail.rs",
        "COVERING_WRITER_COUNT: usize = 2;",
        "COVERING_WRITER_COUNT: usize = 1;",
    ),
    "skip-wal-directory-sync": (
        "kumo-store/src/wal/mod.rs",
        "targets.push(SyncTarget::Directory(DIRECTORY));",
        "let _ = DIRECTORY;",
    ),
    "skip-history-sync": (
        "kumo-store/src/history/mod.rs",
        "targets.push(SyncTarget::File(active.file.clone()));",
        "let _ = active;",
    ),
    "keep-wal-ahead-of-history": (
        "kumo-store/src/wal/recovery.rs",
        "write.checkpoint_count > checkpoint_count",
        "write.checkpoint_count > checkpoint_count && false",
    ),
}


def run_simulator(seed_count: str) -> dict[str, str]:
    """Returns the violated property of each failing seed."""
    command = ["cargo", "build", "--quiet", "--profile", "simulation", "-p", "kumo-sim"]
    subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
    command = ["target/simulation/kumo-sim", "--threads", "8", "--count", seed_count]
    output = subprocess.run(command, check=False, capture_output=True, text=True).stdout
    return dict(re.findall(r"^seed (\d+): (\w+)", output, re.MULTILINE))


def main() -> None:
    seed_count, *names = sys.argv[1:]
    for name in names or MUTATIONS:
        relative_path, original, replacement = MUTATIONS[name]
        path = pathlib.Path("crates") / relative_path
        source = path.read_text()
        if original not in source:
            sys.exit(f"{path} no longer contains {original!r}")
        try:
            path.write_text(source.replace(original, replacement))
            failures = run_simulator(seed_count)
        finally:
            path.write_text(source)
        counts = dict(collections.Counter(failures.values()))
        print(f"{name}: {len(failures)} of {seed_count} seeds fail {counts}", flush=True)


if __name__ == "__main__":
    main()
