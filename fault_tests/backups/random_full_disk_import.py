"""Exports and imports an incremental backup on disks that fill, and checks that the restored hub has the same digest.

Usage: python3 -m fault_tests.backups.random_full_disk_import --seed 1. After each failed import, the wiped only hub must refuse `trust-disk`.
"""

import argparse
import random
import shutil
import signal
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.operations import build_movement
from fault_tests.harness.recovery import resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import wait_until

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
RANDOM = random.Random(parser.parse_args().seed)


def read_hashes(hub):
    """Omits `heads_hash`, which covers the hub's unconfirmed entries."""
    code, body = hub.send_request("GET", "/v1/digest?view=confirmed&timeout_ms=500")
    return [body[field] for field in ("order_hash", "checkpoint_hash", "view_hash")] if code == 200 else None


def check_import(root):
    volume, stick = Volume(root / "volume", 600), Volume(root / "stick", 100)
    (hub,) = start_proxied_hubs(root, create_volume=lambda _: volume)
    tablet, backup_path, violations = start_proxied_device(root, "tablet", [hub]), stick.path / "backup", []
    backup_path.mkdir()
    for index in range(4):
        put_rows(tablet, f"rows-{index}", 30000, value_bytes=100)
        RANDOM.choice([volume, stick]).fill_volume(RANDOM.choice([0, 100000, 2000000]))
        print(hub.run_command("bundle", "export", str(backup_path), check=False).stderr)
        volume.remove_filler(), stick.remove_filler()
        hub.run_command("bundle", "export", str(backup_path))
    tablet.stop_process()
    expected = read_hashes(hub)
    shutil.rmtree(hub.reboot_machine().data_directory)
    hub.start_process()
    for attempt in range(6):
        volume.fill_volume(int(2 ** RANDOM.uniform(14, 22.5)))
        result = hub.run_command("bundle", "import", str(backup_path), check=False)
        print(attempt, result.returncode, result.stderr[-200:], hub.get_status()["confirmed_length"])
        if RANDOM.random() < 0.5:
            hub.stop_process(signal.SIGKILL)
            volume.remove_filler()
            hub.start_process()
        volume.remove_filler()
        if result.returncode == 0:
            break
        time.sleep(RANDOM.choice([0, 6]))
        if hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False).returncode == 0:
            return [f"trust-disk succeeded after a failed import: {hub.describe_status()}, expected {expected}"]
        if (hashes := read_hashes(hub)) and hashes != expected:
            violations.append(f"the hub serves a part of the backup: {hashes}")
    wait_until(lambda: hub.run_command("bundle", "import", str(backup_path), check=False).returncode == 0, "the import")
    digest = read_hashes(hub.wait_until_ready(needs_quorum=False))
    resume_hubs([hub])
    tablet.start_process().wait_until_ready().confirm_operations(build_movement("receive", 1))
    print(hub.describe_status())
    return violations + ([] if digest == expected else [f"expected {expected}, got {digest}"])


run_scenario(check_import)
