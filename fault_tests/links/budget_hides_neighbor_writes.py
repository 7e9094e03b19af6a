"""With a budget, a site's devices see each other's writes at once, so they do not issue the same goods.

One tablet saves 2,000 entries at once, as an import does, and then issues the last pallet. With --returning, it saves them
offline. With --control, it saves 20.
"""

import os
import sys
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until

ISSUE = build_stock("issue", "relay", "rice", 1)


def check_neighbor_writes(fleet):
    hub, relay = fleet.hub, fleet.add_device("relay")
    tablet = fleet.add_device("tablet", relay=relay)
    hub.write_confirmed(build_stock("receive", "relay", "rice", 1))
    fleet.connect(relay, tablet, idle_seconds=0)
    relay.stop_process().start_process("--uplink-budget-mb-per-day", "1").wait_until_ready()
    wait_until(lambda: tablet.get_status()["uplink"]["budget_member"], "the budget on the tablet")
    for index in range(8):
        hub.write_confirmed({"type": "kv.put", "key": f"photo/{index}", "value": os.urandom(30_000).hex()})
    wait_until(lambda: "budget of" in (relay.get_status()["uplink"]["view_wait"] or ""), "the delay of the view")

    entry_count = 20 if IS_CONTROL else 2000
    if "--returning" in sys.argv:
        fleet.disconnect(tablet)
    tablet.write_operations([build_stock("receive", "relay", f"item-{index}", 1) for index in range(entry_count)])
    if "--returning" in sys.argv:
        # Timestamps have whole seconds, and those of a backlog precede its link.
        time.sleep(2)
        tablet.proxy.set_open(True)
    receipt = tablet.write_operation(ISSUE, wait="decided")
    check_condition(receipt["decision"]["outcome"] == "applied", f"the hub has confirmed the issue: {receipt}")
    is_shown = poll_until(lambda: not relay.get_stock_row("relay", "rice")["quantity"], 60)
    status = relay.get_status()
    check_condition(is_shown, f"the relay shows the issue; it hides {status.get('hidden_entry_count')} entries")
    status, body = relay.send_operation(ISSUE)
    check_condition(status == 409, f"the relay refuses to issue the same pallet: {status} {body}")


run_fleet_scenario(check_neighbor_writes)
