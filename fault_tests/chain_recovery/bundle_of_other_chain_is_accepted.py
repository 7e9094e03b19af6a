"""O8, O6: after a successful `bundle import`, the node must have the bundle's writes or report another chain.

All hubs are restored from a backup. The bundle of a tablet that has a later confirmed write arrives afterwards.
Trigger: the hubs have confirmed more checkpoints than the bundle has.
Control: they have confirmed fewer, and the import is refused.
"""

from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def check_import(root):
    hubs = start_hubs(root, 3)
    hub, tablet = hubs[0], start_device(root, "tablet", hubs)
    change_stock(hub, "stock.receive", 100)
    back_up_hubs(hubs)
    receipts = [change_stock(tablet.wait_until_ready(), "stock.issue", 5) for _ in range(15)]
    tablet.run_command("bundle", "export", root / "tablet.kumo")
    tablet.stop_process()
    restore_hubs(hubs)
    for _ in range(1 if IS_CONTROL else 30):
        hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    exit_code, output = hub.capture_command("bundle", "import", root / "tablet.kumo", check=False)
    log_step(f"import: exit code {exit_code}: {output}")
    count_missing = lambda: sum("error" in hub.find_receipt(receipt["id"]) for receipt in receipts)
    if exit_code or poll_until(lambda: count_missing() == 0 or hub.get_status()["problems"], 10):
        return []
    return [
        (
            f"the import succeeded, but the hub lacks {count_missing()} of {len(receipts)} confirmed writes of the bundle; "
            f"stock is {hub.sum_stock('confirmed')}, expected 25; {hub.describe_status()}"
        )
    ]


run_scenario(check_import)
