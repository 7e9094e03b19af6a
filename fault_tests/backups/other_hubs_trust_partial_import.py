"""While one of three wiped hubs has only part of the backup, the hubs that copied that part must not confirm over the rest.

Trigger: `trust-disk --accept-data-loss` runs on each hub, as their status says, after the import of a truncated backup on hub-00.
--control runs it on hub-00 only.
"""

import time

from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def run_test(root):
    hubs, backup_directory = start_hubs(root, 3), root / "backup"
    backup_directory.mkdir()
    for _ in range(2):
        change_stock(hubs[0], "stock.receive", 100)
        hubs[0].run_command("bundle", "export", backup_directory)
    stop_nodes(hubs)
    for hub in hubs:
        hub.wipe_data().reboot_machine().start_process()

    path = max(backup_directory.glob("*.kumo"))
    content = path.read_bytes()
    path.write_bytes(content[:-100])
    log_step("import:", hubs[0].capture_command("bundle", "import", backup_directory, check=False))
    poll_until(lambda: len({hub.get_status()["checkpoint_count"] for hub in hubs}) == 1, 20)
    time.sleep(6)
    log_step(hubs[1].describe_status())
    for hub in hubs[:1] if IS_CONTROL else hubs:
        exit_code, output = hub.capture_command("confirmer", "trust-disk", "--accept-data-loss", check=False)
        log_step(f"trust-disk on {hub.name}:", exit_code, output[:100])
    poll_until(lambda: hubs[0].get_status()["confirmer_state"] == "current", 8)

    path.write_bytes(content)
    log_step(
        "import of the complete backup:", hubs[0].capture_command("bundle", "import", backup_directory, check=False)
    )
    if poll_until(
        lambda: hubs[0].get_status()["state"] == "ready" and hubs[0].sum_stock("confirmed") == 200,
        15,
        ignore=CONNECTION_ERRORS,
    ):
        return []
    return [
        f"the hubs confirmed over the backup; the confirmed stock is {hubs[0].sum_stock('confirmed')}, expected 200"
    ]


run_scenario(run_test)
