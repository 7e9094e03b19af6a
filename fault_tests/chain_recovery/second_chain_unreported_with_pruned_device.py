"""O1, O20, G26: linked nodes with different chains must report that, and no write may stall for 20 s without a cause.

All hubs are restored from a backup and confirm a write. A tablet of the lost chain then connects and writes.
Trigger: the tablet got the lost chain's end through a snapshot, so it lacks the hubs' last checkpoint index.
Control: the tablet replayed every checkpoint.
"""

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_chain_report(root):
    hubs = start_hubs(root, 3)
    hub, tablet = hubs[0], start_device(root, "tablet", hubs)
    back_up_hubs(hubs)
    tablet.wait_until_ready() if IS_CONTROL else tablet.stop_process()
    for _ in range(40):
        hub.put_value("lost", wait="confirmed", timeout_ms=40000)
    write_filler_entries(hub, 70_000, key_count=1000)
    wait_for_snapshot(hubs, 65_536)
    if not IS_CONTROL:
        tablet.start_process().wait_until_ready()
    tablet.put_value("confirmed-on-lost-chain", wait="confirmed", timeout_ms=40000)
    wait_until_synchronized([hub, tablet])
    tablet.stop_process()

    restore_hubs(hubs)
    hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    receipt = tablet.start_process(peers=[hub]).wait_until_ready(needs_quorum=False).put_value("stalled")
    has_report = lambda node: any(
        "chain" in problem or "conflict" in problem for problem in node.get_status()["problems"]
    )
    poll_until(lambda: has_report(tablet) and has_report(hub), 40)
    log_step("receipt:", tablet.find_receipt(receipt["id"]))
    return [
        f"no report of the other chain after 40 s: {node.describe_status()}"
        for node in (tablet, hub)
        if not has_report(node)
    ]


run_scenario(check_chain_report)
