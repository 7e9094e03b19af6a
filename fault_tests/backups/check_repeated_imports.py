"""No hub confirms over the rest of a backup, and none waits after its whole import.

--importer=hub|only|new|spare selects a wiped hub, a wiped only hub, a new non-member, or an enrolled machine that never ran.
--old-backup: 0.3.0 wrote the files. --crash: the importer is killed after the failure. --middle: the truncated file is not the last.
--courier: a bundle without checkpoints follows the failure. --cut=N: the bytes that remain, or if negative those that are cut.
--single: the backup is one file, of which half remains. With --control, the file is whole.
"""

import signal
import sys
import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until

OPTIONS = dict((argument[2:].split("=") + [True])[:2] for argument in sys.argv[1:])


def run_test(root):
    kind = OPTIONS.get("importer", "hub")
    first_binary = OLD_BINARIES["0.3.0"] if "old-backup" in OPTIONS else None
    hubs, backup_directory = start_hubs(root, 1 if kind == "only" else 3, first_binary), root / "backup"
    backup_directory.mkdir()
    importer = hubs[0] if kind in ("hub", "only") else Node(root, "spare").initialize(hubs[0])
    if kind == "spare":
        hubs[0].add_member(importer, "writer")
    for index in range(3):
        change_stock(hubs[0], "stock.receive", 100)
        if "single" in OPTIONS:
            write_filler_entries(hubs[0], 3000, value_bytes=200, key_count=1000)
        wait_until_synchronized(hubs)
        hubs[0].run_command("bundle", "export", backup_directory)
        if index == 1:
            checkpoint_count = hubs[0].get_status()["checkpoint_count"]
            hubs[0].run_command("bundle", "export", root / "courier.kumo", "--from-checkpoint", checkpoint_count)
    path = sorted(backup_directory.glob("*.kumo"))[1 if "middle" in OPTIONS else 2]
    backup_path = backup_directory
    if "single" in OPTIONS:
        path = backup_path = root / "backup.kumo"
        hubs[0].run_command("bundle", "export", path)
        OPTIONS.setdefault("cut", path.stat().st_size // 2)
    stop_nodes(hubs)
    for hub in hubs:
        hub.binary = BINARY
        hub.wipe_data().reboot_machine().start_process(peers=hubs)
    if importer not in hubs:
        importer.start_process(peers=hubs)

    def trust_all_disks():
        arguments = "confirmer", "trust-disk", "--accept-data-loss"
        log_step("trust-disk:", [hub.capture_command(*arguments, check=False)[1][:70] for hub in hubs])

    content = path.read_bytes()
    if not IS_CONTROL:
        path.write_bytes(content[: int(OPTIONS.get("cut", -100))])
        log_step("import:", importer.capture_command("bundle", "import", backup_path, check=False))
        time.sleep(2)
        if "crash" in OPTIONS:
            importer.stop_process(signal.SIGKILL).start_process()
        if "courier" in OPTIONS:
            log_step("courier:", importer.capture_command("bundle", "import", root / "courier.kumo", check=False))
        time.sleep(6)
        trust_all_disks()
        time.sleep(2)
        path.write_bytes(content)
    exit_code, output = importer.capture_command("bundle", "import", backup_path, check=False)
    log_step("whole import:", exit_code, output[-200:])
    time.sleep(6)
    trust_all_disks()
    if not poll_until(lambda: hubs[0].get_status()["quorum"], 10):
        return [f"the hubs wait after a whole import: {hubs[0].describe_status()}"]
    if not poll_until(
        lambda: hubs[0].get_status()["state"] == "ready" and hubs[0].sum_stock("confirmed") == 300,
        5,
        ignore=CONNECTION_ERRORS,
    ):
        return [f"the hubs confirmed over the backup: the stock is {hubs[0].sum_stock('confirmed')}, not 300"]


run_scenario(run_test)
