"""O22: `recover follow` must refuse if the chosen chain lacks one of the node's writes.

A tablet has a confirmed write that the restored hubs lack, and nobody has merged its chain.
Trigger: the tablet has since installed a snapshot, and stores no later checkpoint with a write.
Control: it stores one.
"""

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def check_follow(root):
    hubs = start_hubs(root, 3)
    hub, tablet = hubs[0], start_device(root, "tablet", hubs)
    change_stock(hub, "stock.receive", 100)
    back_up_hubs(hubs)
    receipt = change_stock(tablet.wait_until_ready(), "stock.issue", 60)
    tablet.stop_process()
    write_filler_entries(hub, 60_000, key_count=1000)
    write_filler_entries(hub, 65_535 - hub.get_status()["confirmed_length"], key_count=1000)
    hub.put_value("last-entry-of-snapshot", wait="confirmed", timeout_ms=40000)
    wait_for_snapshot(hubs, 65_536)
    if IS_CONTROL:
        hub.put_value("after-snapshot", wait="confirmed", timeout_ms=40000)
    wait_until_synchronized([hub, tablet.start_process().wait_until_ready()])
    tablet.stop_process()
    restore_hubs(hubs)
    hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    exit_code, output = tablet.capture_command("recover", "follow", "--peer", hub.address, "--yes", check=False)
    log_step(f"recover follow: exit code {exit_code}: {output}")
    if exit_code:
        return []
    tablet.start_process().wait_until_ready()
    if poll_until(lambda: "error" not in hub.find_receipt(receipt["id"]), 10):
        return []
    return [
        (
            f"the tablet's confirmed write is gone: {tablet.find_receipt(receipt['id'])}; stock is {tablet.sum_stock('confirmed')}, "
            f"and was 40; {tablet.describe_status()}"
        )
    ]


run_scenario(check_follow)
