"""`kumo recover follow` must accept a node whose writes have all been merged, however long ago that was.

Trigger: the node follows 140,000 process starts after `recover choose-chain`, when the chosen chain has retired the merged logs.
`kumo bench bootstrap` only ages the database. With --control, the node follows right after the merge.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

from fault_tests.harness.deployment import start_device, stop_nodes
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY, IS_CONTROL
from fault_tests.harness.recovery import trust_disks
from fault_tests.harness.scenario import kill_at_exit, log_step, run_scenario
from fault_tests.harness.waiting import wait_until

PROCESS_START_COUNT = 140_000


def list_child_pids(parent_pid):
    child_pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((path / "stat").read_text().rpartition(")")[2].split()[1]) == parent_pid:
                child_pids.append(int(path.name))
    return child_pids


def run_test(root):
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
        PROCESS_START_COUNT + 20_000,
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
    wait_until(
        lambda: f"writing {PROCESS_START_COUNT + 20_000} operations" in (root / "bench.log").read_text(),
        "the benchmark's cluster",
        120,
    )
    benchmark.send_signal(signal.SIGSTOP)
    node_pids = list_child_pids(benchmark.pid)
    try:
        hub = Node(root, "hub-00")
        hub.directory = cluster_directory / "nodes/hub-00"
        hub.read_identity()
        settings = tomllib.loads((hub.directory / "kumo.toml").read_text())
        hub.address = settings["listen"]
        read_hub_status = lambda: json.loads(hub.capture_command("status", "--json")[1])
        device = start_device(root, "tablet", [hub])
        wait_until(
            lambda: device.get_status()["confirmed_length"] == read_hub_status()["confirmed_length"],
            "the device to synchronize",
        )

        device.stop_process()

        # A second chain: a disk image of the hub runs elsewhere, and the operator trusts its disk.
        image = Node(root, "hub-00", directory_name="image")
        for pid in node_pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            shutil.copytree(hub.directory, image.directory)
        finally:
            for pid in node_pids:
                os.kill(pid, signal.SIGCONT)
        image.read_identity()
        (image.directory / "data/addresses").unlink(missing_ok=True)
        (image.directory / "kumo.toml").write_text(
            f'listen = "{image.address}"\napi = "127.0.0.1:{image.api_port}"\nsite = "hub-00"\ndiscovery = false\nconfigured_peers_only = true\n'
        )
        trust_disks([image.start_process(peers=[])])
        device.start_process(peers=[image]).wait_until_ready()
        entry_id = device.put_value("abandoned", wait="confirmed", timeout_ms=40000)["id"]
        device.run_command("bundle", "export", root / "lost.kumo")
        stop_nodes([device, image])
        hub.run_command("write", json.dumps({"type": "kv.put", "key": "chosen", "value": 1}))
        wait_until(
            lambda: (status := read_hub_status())["confirmed_length"] == status["length"], "the chosen chain's write"
        )
        log_step("choose-chain:", hub.capture_command("recover", "choose-chain", root / "lost.kumo", "--yes")[1])
        log_step("the merged write:", entry_id, hub.capture_command("kv", "--prefix", "abandoned")[1])

        if not IS_CONTROL:
            target_length = read_hub_status()["confirmed_length"] + 2 * PROCESS_START_COUNT
            benchmark.send_signal(signal.SIGCONT)
            wait_until(lambda: read_hub_status()["confirmed_length"] >= target_length, "the process starts", 300)
            benchmark.send_signal(signal.SIGSTOP)
        follow = lambda: device.capture_command("recover", "follow", "--peer", hub.address, "--yes", check=False)
        exit_code, output = follow()
        log_step("follow:", exit_code, output)
        if exit_code == 0:
            return []
        log_step(
            "choose-chain again:",
            hub.capture_command("recover", "choose-chain", root / "lost.kumo", "--yes", check=False),
        )
        exit_code, output = follow()
        return (
            [f"every write is merged, but `recover follow` refuses, also after another merge: {output}"]
            if exit_code
            else []
        )
    finally:
        benchmark.terminate()
        benchmark.send_signal(signal.SIGCONT)
        benchmark.wait(60)
        wait_until(
            lambda: not any(os.path.exists(f"/proc/{pid}/exe") for pid in node_pids), "the benchmark's nodes to exit"
        )


run_scenario(run_test)
