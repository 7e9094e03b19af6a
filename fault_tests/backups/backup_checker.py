"""Exports scheduled backups during random faults, restores each kind, and compares the result.

Usage: backup_checker.py [SEED] [SECONDS]. `--control` injects no faults.
"""

import contextlib
import random
import shutil
import signal
import sys
import threading
import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import wait_until

NUMBERS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, DURATION_SECONDS = NUMBERS + [1, 25][len(NUMBERS) :]


def read_order(node):
    return node.list_items("/v1/history?view=confirmed", limit=10000)


def inject_fault(generator, hubs, devices, root):
    hub, device = generator.choice(hubs[1:]), generator.choice(devices)
    fault = generator.choice(["kill", "wipe", "truck", "courier", "promote", "demote", "interrupt"])
    log_step(fault)
    if fault == "kill":
        hub.stop_process(signal.SIGKILL).start_process()
    elif fault == "wipe":
        if all(node.get_status()["confirmer_state"] == "current" for node in hubs):
            hub.wipe_data().start_process()
    elif fault in ("truck", "courier"):
        device.stop_process(signal.SIGKILL).start_offline().wait_until_ready(needs_quorum=False)
        write_filler_entries(device, 1500, key_count=1000, wait=False)
        if fault == "courier":
            device.run_command("bundle", "export", root / "courier.kumo", check=False)
            for node in hub, hubs[0]:
                node.run_command("bundle", "import", root / "courier.kumo", check=False)
        device.stop_process().start_process(peers=hubs)
    else:
        roles = "writer" if fault == "demote" else "writer,confirmer"
        node = devices[0]
        arguments = [node.public_key, "--name", node.name, "--role", roles, "--demote"]
        process = hubs[0].spawn_command("member", "add", *arguments)
        if fault == "interrupt":
            time.sleep(generator.random() * 0.1)
            process.kill()
        process.communicate()


def check_backups(root):
    generator = random.Random(SEED)
    hubs = start_hubs(root, 3)
    devices = [start_device(root, f"tablet-{index}", hubs) for index in range(3)]
    (root / "series").mkdir()
    stop_event, full_paths, entry_ids = threading.Event(), [], []

    def write_entries():
        while not stop_event.wait(0.01):
            with contextlib.suppress(Exception):
                node = random.choice([hubs[0], *devices])
                entry_ids.append(change_stock(node, "stock.receive", 1, wait=False)["id"])

    def export_backups():
        while not stop_event.wait(0.2):
            is_full = random.random() < 0.1
            path = root / (f"full-{len(full_paths)}.kumo" if is_full else "series")
            exit_code, _ = random.choice(hubs).capture_command("bundle", "export", path, check=False)
            if is_full and exit_code == 0:
                full_paths.append(path)

    threads = [threading.Thread(target=f, daemon=True) for f in (write_entries, export_backups)]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(generator.random())
        if not IS_CONTROL:
            inject_fault(generator, hubs, devices, root)
    stop_event.set()
    for thread in threads:
        thread.join()
    wait_until_synchronized(hubs + devices)
    hubs[0].run_command("bundle", "export", root / "series")
    expected = read_order(hubs[0])
    stop_nodes(hubs + devices)
    missing_ids = set(entry_ids) - {entry["id"] for entry in expected}
    violations = [f"{len(missing_ids)} saved writes are missing"] if missing_ids else []
    for path in [root / "series", *full_paths]:
        hub = generator.choice(hubs).reboot_machine()
        shutil.rmtree(hub.directory / "data")
        shutil.rmtree(hub.state_directory, ignore_errors=True)
        hub.start_process(peers=[])
        exit_code, output = hub.capture_command("bundle", "import", path, check=False)
        if exit_code:
            violations.append(f"{path.name}: {output}")
        else:
            wait_until(lambda hub=hub: hub.get_status()["state"] == "ready", "the restored view")
            actual = read_order(hub)
            log_step(path.name, len(actual), "of", len(expected), "entries")
            if actual != (expected if path.is_dir() else expected[: len(actual)]):
                violations.append(f"{path.name}: the restored order differs")
        hub.stop_process()
    return violations


run_scenario(check_backups)
