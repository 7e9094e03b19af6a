"""A connected tablet with a wrong clock must not select an expired lot for `first_expiring` (L13, R8).

The tablet reboots with a wall clock that is 3 years behind. In the control, its clock is right.
A refusal, or a warning in its status, also passes.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hub = network.create_hubs()[0]
    tablet = network.enrol_device(hub, "tablet", network.create_site("camp-1", 11), 11, "--site", "camp-1")
    for lot, day_offset in [("expired", -180), ("usable", 500)]:
        hub.write_operation(
            {"type": "stock.receive", "site": "camp-1", "item": "insulin", "lot": lot, "quantity": 100}, "--wait"
        )
        hub.write_operation(
            {
                "type": "lot.set",
                "item": "insulin",
                "lot": lot,
                "expires_on": network.format_time(day_offset * DAY_SECONDS)[:10],
            },
            "--wait",
        )
    tablet.cut_power()
    tablet.start_process(clock_error_seconds=0 if IS_CONTROL else -3 * 365 * DAY_SECONDS)
    tablet.run_command("status", "--wait")
    time.sleep(10)
    tablet.write_operation(
        {"type": "stock.issue", "site": "camp-1", "item": "insulin", "quantity": 7, "first_expiring": True},
        "--wait",
        check=False,
    )
    quantities = {row["lot"]: row["quantity"] for row in tablet.run_json("stock")["items"]}
    messages = [message for field in ("problems", "notices", "warnings") for message in tablet.get_status()[field]]
    print(quantities, messages)
    if quantities["expired"] != 100 and not messages:
        return f"the issue took {100 - quantities['expired']} vials that expired 180 days ago, and nothing warns"


run_hosts_scenario(check_promise)
