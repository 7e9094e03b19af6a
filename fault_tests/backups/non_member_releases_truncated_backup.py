"""A crash does not end the wait for the rest of a backup, so the wiped hubs must not confirm over that rest.

Three hubs are wiped. The backup's last file is truncated, and is imported on a new machine that is no member yet. That machine
then crashes and restarts. With --control, it keeps running.
"""

import signal
import time

from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def run_test(root):
    hubs, backup_directory = start_hubs(root, 3), root / "backup"
    backup_directory.mkdir()
    for _ in range(2):
        change_stock(hubs[0], "stock.receive", 100)
        hubs[0].run_command("bundle", "export", backup_directory)
    stop_nodes(hubs)
    for hub in hubs:
        hub.wipe_data().reboot_machine().start_process(peers=hubs)
    importer = Node(root, "hub-03").initialize(hubs[0]).start_process(peers=hubs)

    path = max(backup_directory.glob("*.kumo"))
    content = path.read_bytes()
    path.write_bytes(content[:-100])
    log_step("import:", importer.capture_command("bundle", "import", backup_directory, check=False))
    checkpoint_count = importer.get_status()["checkpoint_count"]
    wait_until(lambda: all(hub.get_status()["checkpoint_count"] == checkpoint_count for hub in hubs), "the copies")
    if not IS_CONTROL:
        importer.stop_process(signal.SIGKILL)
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
        return []
    return [f"the hubs confirmed over the backup: {hubs[0].describe_status()}"]


run_scenario(run_test)
