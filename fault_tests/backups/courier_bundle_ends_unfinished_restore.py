"""runbooks7: A courier's bundle lifts the guard of a partly imported backup.

`--control` leaves the import of the courier's bundle out.
"""

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import replace_machine
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def check_guard(root):
    (hub,) = start_hubs(root, 1)
    device = start_device(root, "tablet", [hub])
    change_stock(device, "stock.receive", 100)
    device.stop_process().start_offline().wait_until_ready(needs_quorum=False)
    device.put_value("offline")
    device.run_command("bundle", "export", root / "north.kumo")
    device.stop_process()
    for _ in range(6):
        write_filler_entries(hub, 1000, value_bytes=200, key_count=1000)
    change_stock(hub, "stock.issue", 60)
    backup_path, truncated_path = root / "backup.kumo", root / "truncated.kumo"
    hub.run_command("bundle", "export", backup_path)
    truncated_path.write_bytes(backup_path.read_bytes()[: backup_path.stat().st_size // 2])

    replace_machine(hub)
    log_step(hub.capture_command("bundle", "import", truncated_path, check=False))
    log_step(hub.describe_status())
    if not IS_CONTROL:
        log_step(hub.capture_command("bundle", "import", root / "north.kumo", check=False))
    trust_arguments = ["confirmer", "trust-disk", "--accept-data-loss"]
    if not poll_until(lambda: hub.run_command(*trust_arguments, check=False).returncode == 0, 8):
        return []
    hub.wait_until_ready().put_value("after-restore", wait="confirmed", timeout_ms=40000)
    stock = hub.sum_stock("confirmed")
    output = hub.capture_command("bundle", "import", backup_path, check=False)[1]
    return [f"trust-disk succeeded on a partial backup; the confirmed stock is {stock}, not 40; {output}"]


run_scenario(check_guard)
