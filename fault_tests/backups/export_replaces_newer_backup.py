"""A hub that knows that it lost data must not replace a backup that has the confirmed entries which it lacks.

Trigger: the regular `kumo bundle export FILE` runs after the hubs were restored from older copies of their directories, and before
the operator imports FILE. --control leaves that export out.
"""

from fault_tests.harness.restore_support import *


def run_test(root):
    hubs = create_hubs(root, 3)
    hubs[0].change_stock("stock.receive", 100)
    back_up_hubs(hubs)
    receipts = [hubs[0].change_stock("stock.issue", 1) for _ in range(60)]
    wait_until_synchronized(hubs)
    backup_path = root / "backup.kumo"
    hubs[0].run_command("bundle", "export", backup_path)
    log_step(
        f"the bundle has {hubs[0].get_status()['confirmed_length']} confirmed entries, and a stock of {hubs[0].get_confirmed_stock()}"
    )

    for hub in hubs:
        hub.reboot_machine().restore_backup()
    for hub in hubs:
        hub.start_process()
    poll_until(lambda: hubs[0].get_status()["state"] == "ready", 45)
    log_step(hubs[0].describe_status())
    if not IS_CONTROL:
        log_step("regular export:", hubs[0].run_command("bundle", "export", backup_path, check=False))

    log_step("import:", hubs[0].run_command("bundle", "import", backup_path))
    count_missing = lambda: sum(hubs[0].get_receipt(receipt["id"]).get("status") != "confirmed" for receipt in receipts)
    if poll_until(lambda: count_missing() == 0, 10):
        return []
    return [
        f"the backup has lost {count_missing()} of {len(receipts)} confirmed issues; the stock is {hubs[0].get_confirmed_stock()}, expected 40"
    ]


run_scenario(run_test)
