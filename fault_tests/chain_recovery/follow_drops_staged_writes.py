"""O22, BR1: `recover follow` must refuse if the chosen chain lacks one of the node's writes.

A tablet of the lost chain has an intact, unconfirmed write. All steps of "Two confirmed chains" are followed.
Trigger: the tablet's history file has lost its last quarter, so the write follows checkpoints that the tablet lacks.
Control: no file is damaged.
"""

import os

from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def check_follow(root):
    hubs = start_hubs(root, 3)
    hub, tablet = hubs[0], start_device(root, "tablet", hubs)
    back_up_hubs(hubs)
    for _ in range(30):
        tablet.wait_until_ready().put_value("lost", wait="confirmed", timeout_ms=40000)
    receipt = change_stock(
        tablet.stop_process().start_offline().wait_until_ready(needs_quorum=False), "stock.receive", 100, wait=False
    )
    tablet.stop_process()
    if not IS_CONTROL:
        path = max((tablet.directory / "data" / "history").iterdir(), key=lambda path: path.stat().st_size)
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) * 3 // 4)
    restore_hubs(hubs)
    hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    log_step("before:", tablet.start_offline().wait_until_ready(needs_quorum=False).find_receipt(receipt["id"]))
    tablet.run_command("bundle", "export", root / "lost.kumo")
    hub.run_command("recover", "choose-chain", root / "lost.kumo", "--yes")
    exit_code, output = tablet.stop_process().capture_command(
        "recover", "follow", "--peer", hub.address, "--yes", check=False
    )
    log_step(f"recover follow: exit code {exit_code}: {output}")
    if exit_code:
        return []
    tablet.start_process(peers=hubs).wait_until_ready()
    if poll_until(lambda: "error" not in tablet.find_receipt(receipt["id"]), 10):
        return []
    return [f"the saved write is gone: {tablet.find_receipt(receipt['id'])}; {tablet.describe_status()}"]


run_scenario(check_follow)
