"""`kumo bundle import DIRECTORY` must restore the history of a wiped hub that a pruned device has reached first.

Trigger: one early increment of the backup has an entry that was unconfirmed at its export, and whose log is retired later.
`kumo bench bootstrap` only ages the database (80,000 process starts, two generations of 32 per member, about 16 days of the brief's fleet).
--control exports no increment while an entry is unconfirmed.
"""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY, IS_CONTROL
from fault_tests.harness.recovery import trust_disks
from fault_tests.harness.scenario import kill_at_exit, log_step, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until

PROCESS_START_COUNT = 80_000
BATCH_MESSAGE_PREFIX = b"\x01\x08"


def list_child_pids(parent_pid):
    child_pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((path / "stat").read_text().rpartition(")")[2].split()[1]) == parent_pid:
                child_pids.append(int(path.name))
    return child_pids


def count_batch_bytes(bundle_path):
    """Returns the size of the records with unconfirmed entries. docs/formats/bundle.md has the layout."""
    content, offset, byte_count = bundle_path.read_bytes(), 41, 0
    while length := int.from_bytes(content[offset : offset + 4], "little"):
        byte_count += length * content.startswith(BATCH_MESSAGE_PREFIX, offset + 12)
        offset += 12 + length
    return byte_count


def age_database(root, backup_directory):
    """Runs the benchmark until its process starts are confirmed. Returns the directory of its stopped nodes."""
    cluster_directory = root / "cluster"
    environment = {
        "PATH": os.environ["PATH"],
        "XDG_RUNTIME_DIR": str(root / "bench-run"),
        "XDG_STATE_HOME": str(root / "bench-state"),
    }
    (root / "bench-run").mkdir()
    arguments = [
        "bench",
        "bootstrap",
        "--directory",
        cluster_directory,
        "--operations",
        PROCESS_START_COUNT,
        "--operations-per-start",
        1,
        "--items",
        10,
        "--camps",
        1,
        "--confirmers",
        1,
        "--digests-only",
    ]
    with open(root / "bench.log", "w") as log:
        benchmark = subprocess.Popen([BINARY, *map(str, arguments)], stdout=log, stderr=log, env=environment)
    kill_at_exit(benchmark)

    def run_on_hub(*arguments):
        command = [BINARY, *map(str, arguments), "--json", "--data-dir", cluster_directory / "nodes/hub-00"]
        return json.loads(subprocess.run(command, capture_output=True, text=True, env=environment, check=True).stdout)

    wait_until(
        lambda: f"writing {PROCESS_START_COUNT} operations" in (root / "bench.log").read_text(),
        "the benchmark's cluster",
        120,
    )
    wait_until(lambda: run_on_hub("status")["checkpoint_count"] > 10, "the first process starts")
    if not IS_CONTROL:
        export_increment = lambda: Path(run_on_hub("bundle", "export", backup_directory, "--no-encryption")["file"])
        wait_until(
            lambda: count_batch_bytes(export_increment()) > 10_000,
            "an increment with the unconfirmed entries of process starts",
            20,
        )
    while run_on_hub("status")["confirmed_length"] < 2 * PROCESS_START_COUNT + 4000:
        time.sleep(1)
    node_pids = list_child_pids(benchmark.pid)
    benchmark.terminate()
    benchmark.wait(60)
    wait_until(
        lambda: not any(os.path.exists(f"/proc/{pid}/exe") for pid in node_pids), "the benchmark's nodes to exit"
    )
    return cluster_directory / "nodes"


def adopt_node(root, nodes_directory, name):
    """Moves a stopped node of the benchmark to `root`, with ports of this script."""
    node = Node(root, name)
    (nodes_directory / name).rename(node.directory)
    node.read_identity()
    (node.directory / "data/addresses").unlink(missing_ok=True)
    (node.directory / "kumo.toml").write_text(
        f'listen = "{node.address}"\napi = "127.0.0.1:{node.api_port}"\nsite = "{name}"\ndiscovery = false\nconfigured_peers_only = true\n'
    )
    return node


def run_test(root):
    backup_directory = root / "backup"
    backup_directory.mkdir()
    hub = adopt_node(root, age_database(root, backup_directory), "hub-00").start_process(peers=[])
    trust_disks([hub])
    confirmed_length = write_filler_entries(hub, 66_000, key_count=1000)["confirmed_length"]
    wait_for_snapshot([hub], confirmed_length - 66_000)
    device = start_device(root, "tablet", [hub])
    wait_until_synchronized([hub, device])
    hub.run_command("bundle", "export", backup_directory)
    log_step(f"the backup has {len(list(backup_directory.glob('*.kumo')))} files")

    hub.wipe_data().reboot_machine().start_process(peers=[device]).wait_until_ready(needs_quorum=False)
    list_gaps = lambda: [problem for problem in hub.get_status()["problems"] if "missing or damaged" in problem]
    log_step("before the import:", wait_until(list_gaps, "a history gap on the wiped hub"))
    log_step("import:", hub.capture_command("bundle", "import", backup_directory, check=False))
    if poll_until(lambda: not list_gaps(), 5):
        return []
    log_step("trust-disk:", hub.capture_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
    return [f"the backup has all {confirmed_length} entries, but its import restores no history: {list_gaps()}"]


run_scenario(run_test)
