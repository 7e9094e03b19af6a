"""A hub that knows that it lost data must not replace a backup that has the confirmed entries which it lacks.

Trigger: the regular `kumo bundle export FILE` runs after the hubs were restored from older copies of their directories, and before
the operator imports FILE. --control leaves that export out.
"""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def run_test(root):
    hubs = start_hubs(root, 3)
    change_stock(hubs[0], "stock.receive", 100)
    back_up_hubs(hubs)
    receipts = [change_stock(hubs[0], "stock.issue", 1) for _ in range(60)]
    wait_until_synchronized(hubs)
    backup_path = root / "backup.kumo"
    hubs[0].run_command("bundle", "export", backup_path)
    log_step(
        f"the bundle has {hubs[0].get_status()['confirmed_length']} confirmed entries, and a stock of {hubs[0].sum_stock('confirmed')}"
    )

    for hub in hubs:
        hub.reboot_machine().restore_backup()
    for hub in hubs:
        hub.start_process()
    poll_until(lambda: hubs[0].get_status()["state"] == "ready", 45)
    log_step(hubs[0].describe_status())
    if not IS_CONTROL:
        log_step("regular export:", hubs[0].capture_command("bundle", "export", backup_path, check=False))

    log_step("import:", hubs[0].capture_command("bundle", "import", backup_path))
    count_missing = lambda: sum(
        hubs[0].find_receipt(receipt["id"]).get("status") != "confirmed" for receipt in receipts
    )
    if poll_until(lambda: count_missing() == 0, 10):
        return []
    return [
        f"the backup has lost {count_missing()} of {len(receipts)} confirmed issues; the stock is {hubs[0].sum_stock('confirmed')}, expected 40"
    ]


run_scenario(run_test)
