"""Restores all hubs to an old backup, merges the tablets' chain, and compares the result with the tablets' last view.

Usage: python3 -m fault_tests.backups.random_restored_hubs --seed 1. The restored hubs write only unrelated keys, so the merge must change no
outcome and no row. The seed selects the hub count, the release of the backup, and faults during the merge and `follow`.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    wait_for_automatic_writes,
)
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY
from fault_tests.harness.recovery import resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.upgrades import raise_to_newest_rules
from fault_tests.harness.volume import Volume
from fault_tests.harness.workload import Workload, compare_views, list_unflagged_changes, read_view

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--release", help="The variable that names the program of the backup")
parser.add_argument("--raised", choices=["abandoned", "chosen", "both", "none"], default="abandoned")
parser.add_argument("--fault", choices=["none", "kill", "full"], default="none")
parser.add_argument("--protected", action="store_true")
OPTIONS = parser.parse_args()
RANDOM = random.Random(OPTIONS.seed)


def run_with_faults(node, arguments, is_node_running):
    """Repeats the command under `OPTIONS.fault`, and then without it."""
    for attempt in range(0 if OPTIONS.fault == "none" else 8):
        if OPTIONS.fault == "full":
            node.volume.fill_volume(int(2 ** (16 + attempt + RANDOM.random())))
        process = subprocess.Popen(
            [node.binary, *arguments], env=node.build_environment(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        if OPTIONS.fault == "kill":
            time.sleep(RANDOM.uniform(0.02, 0.15) * (attempt + 1))
            node.stop_process(signal.SIGKILL).start_process() if is_node_running else process.kill()
        output = process.communicate()[0]
        print(node.name, arguments[1], node.volume and node.volume.get_free_bytes(), process.returncode, output[-260:])
        if node.volume:
            node.volume.remove_filler()
        if process.returncode == 0:
            return None
    for _ in range(4):
        if (result := node.run_command(*arguments, check=False)).returncode == 0:
            return print(node.name, result.stdout, result.stderr[-500:])
        print(node.name, arguments[1], result.stderr[-500:])
        time.sleep(10)
    return f"{arguments[1]} fails on {node.name}: {result.stderr}"


def check_merge(root):
    hub_count, workload = RANDOM.choice([1, 2, 3]), Workload(RANDOM)
    create_volume = lambda name: Volume(root / f"{name}-volume", 400) if OPTIONS.fault == "full" else None
    Node.default_binary = os.environ[OPTIONS.release] if OPTIONS.release else BINARY
    hubs = start_proxied_hubs(root, hub_count, create_volume)
    hub, names = hubs[0], ["north", "south"]
    tablets = [start_proxied_device(root, name, hubs, create_volume(name)) for name in names]
    for tablet in tablets:
        workload.write_random(tablet, [tablet.site], 20, "confirmed")
    wait_for_automatic_writes(*hubs, *tablets)
    for node in hubs + tablets:
        node.stop_process().binary = BINARY
        if node in hubs:
            shutil.copytree(node.directory, root / f"{node.name}-backup")
    for node in hubs + tablets:
        node.start_process()
    for node in hubs + tablets:
        node.wait_until_ready()
    if OPTIONS.release and OPTIONS.raised in ("abandoned", "both"):
        raise_to_newest_rules(hub)
    if OPTIONS.protected:
        workload.write_operation(hub, {"type": "item.set", "item": "insulin", "protected": True}, "confirmed")
    for _ in range(4):
        for node in [*tablets, hub]:
            workload.write_random(node, [node.site], 20, RANDOM.choice([None, "confirmed"]))
    if OPTIONS.fault != "none":
        put_rows(tablets[0], "filler", 30000, value_bytes=100)
    wait_for_automatic_writes(*hubs, *tablets)
    for tablet in tablets:
        disconnect_device(tablet)
    workload.write_random(tablets[0], ["north"], 30)
    expected, history = read_view(tablets[0]), tablets[0].list_items("/v1/history?from=0", limit=10000)
    for node in hubs:
        node.stop_process().restore_backup(root / f"{node.name}-backup")
    for node in hubs:
        node.start_process()
    resume_hubs(hubs)
    if OPTIONS.release and OPTIONS.raised in ("chosen", "both"):
        raise_to_newest_rules(hub)
    add_checkpoints(hub, checkpoint_count := RANDOM.choice([1, 10, 300]))
    print(f"{hub_count=} {checkpoint_count=} write_count={len(workload.receipts)}")
    if RANDOM.random() < 0.5:
        for tablet in tablets:
            tablet.set_connected(True)
        time.sleep(5)
    paths = [str(root / f"{tablet.name}.kumo") for tablet in tablets]
    for tablet, path in zip(tablets, paths):
        tablet.run_command("bundle", "export", path)
    if failure := run_with_faults(hub, ["recover", "choose-chain", *paths, "--yes"], True):
        return [failure, hub.describe_status()]
    for tablet in tablets:
        arguments = ["recover", "follow", "--peer", hub.address, "--yes"]
        if failure := run_with_faults(tablet.stop_process(), arguments, False):
            return [failure]
        tablet.set_connected(True)
        tablet.start_process().wait_until_ready()
    for node in hubs + tablets:
        node.confirm_operations({"type": "kv.put", "key": "end", "value": 1})
    wait_for_automatic_writes(*hubs, *tablets)
    time.sleep(8)
    wait_for_automatic_writes(*hubs, *tablets)
    for node in hubs + tablets:
        print(node.describe_status(), node.get_status()["rules_version"])
    if log_directory := os.environ.get("KUMO_LOG_DIRECTORY"):
        os.makedirs(log_directory, exist_ok=True)
        Path(log_directory, "histories.json").write_text(
            json.dumps([history, hub.list_items("/v1/history?from=0", limit=10000)])
        )
    violations = workload.check_outcomes(hub)[:6] + list_unflagged_changes(expected, read_view(hub))
    for node in hubs[1:] + tablets:
        violations += compare_views(read_view(hub), read_view(node))
    return violations


run_scenario(check_merge)
