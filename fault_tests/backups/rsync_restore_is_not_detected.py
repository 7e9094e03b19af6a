"""G23, G26, CHANGELOG: hubs that were restored from copied files confirm again only after `trust-disk`.

Each hub's directory is copied, put back later, and the machine is rebooted. Nobody runs `trust-disk`.
Trigger: the copy is put back as `rsync -a --delete` does, which skips files with the same size and modification time.
Control: the directory is deleted first.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def synchronize_directory(source, target):
    """Runs `rsync -a --delete`, or does the same if rsync is not installed."""
    if shutil.which("rsync"):
        return subprocess.run(["rsync", "-a", "--delete", f"{source}/", f"{target}/"], check=True)
    for path in sorted(target.rglob("*"), reverse=True):
        if not (source / path.relative_to(target)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    describe_file = lambda path: os.path.exists(path) and (os.stat(path).st_size, os.stat(path).st_mtime_ns)
    copy_changed_file = lambda first, second: (
        describe_file(first) == describe_file(second) or shutil.copy2(first, second)
    )
    shutil.copytree(source, target, dirs_exist_ok=True, copy_function=copy_changed_file)


def check_restore(root):
    hubs = start_hubs(root, 3)
    hub, tablet = hubs[0], start_device(root, "tablet", hubs)
    change_stock(hub, "stock.receive", 100)
    back_up_hubs(hubs)
    time.sleep(1)
    receipt = change_stock(tablet.wait_until_ready(), "stock.issue", 100)
    stop_nodes([tablet, *hubs])
    for other in hubs:
        other.restore_backup() if IS_CONTROL else synchronize_directory(
            Path(f"{other.directory}-backup"), other.directory
        )
        other.reboot_machine().start_process()
    has_quorum = poll_until(lambda: hub.get_status()["quorum"], 25)
    log_step(hub.describe_status())
    if not has_quorum:
        return []
    return [
        (
            f"the hubs confirm without trust-disk; the last 100 units were issued as {receipt} and again as "
            f"{change_stock(hub, 'stock.issue', 100)}"
        )
    ]


run_scenario(check_restore)
