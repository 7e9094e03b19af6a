"""After a refused import, a wiped hub must refuse `trust-disk`, so that it does not confirm over its backup.

Trigger: one file of the incremental backup is missing, so `kumo bundle import DIRECTORY` refuses it. With --control that file is
truncated instead.
"""

from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def run_test(root):
    hub, backup_directory = start_hubs(root, 1)[0], root / "backup"
    backup_directory.mkdir()
    for _ in range(3):
        change_stock(hub, "stock.receive", 100)
        hub.run_command("bundle", "export", backup_directory)
    hub.wipe_data().reboot_machine().start_process()

    path = sorted(backup_directory.glob("*.kumo"))[1]
    content = path.read_bytes()
    path.write_bytes(content[:-100]) if IS_CONTROL else path.unlink()
    log_step("import:", hub.capture_command("bundle", "import", backup_directory, check=False))
    exit_code, output = hub.capture_command("confirmer", "trust-disk", "--accept-data-loss", check=False)
    log_step("trust-disk:", exit_code, output)

    path.write_bytes(content)
    log_step("import of the complete backup:", hub.capture_command("bundle", "import", backup_directory, check=False))
    if poll_until(
        lambda: hub.get_status()["state"] == "ready" and hub.sum_stock("confirmed") == 300, 15, ignore=CONNECTION_ERRORS
    ):
        return []
    return [
        f"trust-disk exited with {exit_code} after the refused import; the confirmed stock is {hub.sum_stock('confirmed')}, expected 300"
    ]


run_scenario(run_test)
