"""While a linked node has only part of the backup, the wiped hubs that copied that part must not confirm over the rest.

Three hubs are wiped. The backup's last file is truncated, and is imported on a node that the imported part does not enrol.
Flags: --new-key (that node comes from `kumo init`, and is not wiped), --old-backup (0.3.0 wrote the files), --crash (it is killed
after the import), --restart, --old-hubs, --old-importer. With --control, the file is whole, and the hubs must resume.
"""

import signal
import sys
import time

from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def run_test(root):
    old_binary = OLD_BINARIES["0.3.0"]
    has_flag = lambda name: f"--{name}" in sys.argv
    first_binary = old_binary if any(argument.startswith("--old-") for argument in sys.argv) else None
    hubs, backup_directory = start_hubs(root, 3, first_binary), root / "backup"
    backup_directory.mkdir()
    change_stock(hubs[0], "stock.receive", 100)
    hubs[0].run_command("bundle", "export", backup_directory)
    importer = Node(root, "hub-03", binary=old_binary if has_flag("old-importer") else None)
    importer.initialize(hubs[0])
    if not has_flag("new-key"):
        if not IS_CONTROL:
            hubs[0].add_member(importer, "writer")
        importer.start_process(peers=hubs)
        time.sleep(2)
    change_stock(hubs[0], "stock.receive", 100)
    hubs[0].run_command("bundle", "export", backup_directory)
    stop_nodes([*hubs, importer])
    for hub in hubs:
        hub.binary = old_binary if has_flag("old-hubs") else BINARY
        hub.wipe_data().reboot_machine().start_process(peers=hubs)
    if not has_flag("new-key"):
        importer.wipe_data().reboot_machine()
    importer.start_process(peers=hubs)

    path = max(backup_directory.glob("*.kumo"))
    content = path.read_bytes()
    path.write_bytes(content if IS_CONTROL else content[:-100])
    log_step("import:", importer.capture_command("bundle", "import", backup_directory, check=False))
    checkpoint_count = importer.get_status()["checkpoint_count"]
    wait_until(lambda: all(hub.get_status()["checkpoint_count"] >= checkpoint_count for hub in hubs), "the copies", 30)
    if has_flag("crash") or has_flag("restart"):
        importer.stop_process(signal.SIGKILL if has_flag("crash") else signal.SIGTERM)
        importer.start_process(peers=hubs)
    time.sleep(6)
    for hub in hubs:
        exit_code, output = hub.capture_command("confirmer", "trust-disk", "--accept-data-loss", check=False)
        log_step(f"trust-disk on {hub.name}:", exit_code, output[:100])
    time.sleep(2)

    path.write_bytes(content)
    log_step("complete import:", hubs[0].capture_command("bundle", "import", backup_directory, check=False))
    if poll_until(
        lambda: hubs[0].get_status()["state"] == "ready" and hubs[0].sum_stock("confirmed") == 200,
        15,
        ignore=CONNECTION_ERRORS,
    ):
        return [] if not IS_CONTROL or poll_until(lambda: hubs[0].get_status()["quorum"], 15) else ["no quorum"]
    return [f"expected a confirmed stock of 200: {hubs[0].describe_status()}"]


run_scenario(run_test)
