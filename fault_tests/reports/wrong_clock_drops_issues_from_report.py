"""A connected tablet's wrong clock must not silently move its issues out of a report (R8, H17).

The tablet reboots with a wall clock that is 3 years behind. In the control, its clock is right.
A refusal, or a warning in the report or in a status, also passes.
"""

import json
import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hub = network.create_hubs()[0]
    tablet = network.enrol_device(hub, "tablet", network.create_site("camp-1", 11), 11, "--site", "camp-1")
    hub.write_operation({"type": "stock.receive", "site": "camp-1", "item": "soap", "quantity": 100}, "--wait")
    tablet.cut_power()
    tablet.start_process(clock_error_seconds=0 if IS_CONTROL else -3 * 365 * DAY_SECONDS)
    tablet.run_command("status", "--wait")
    time.sleep(10)
    if "error" in tablet.write_operation(
        {"type": "stock.issue", "site": "camp-1", "item": "soap", "quantity": 30}, "--wait", check=False
    ):
        return None
    time.sleep(10)
    result = hub.run_command("site-report", "--site", "camp-1", "--from", network.format_time(-DAY_SECONDS), "--json")
    row = json.loads(result.stdout)["items"][0]
    messages = [
        message
        for node in (hub, tablet)
        for field in ("problems", "notices", "warnings")
        for message in node.get_status()[field]
    ]
    print(row, result.stderr, messages)
    if (row["opening"], row["issued"]) != (0, 30) and not result.stderr and not messages:
        return (
            f"the report has opening {row['opening']} and issued {row['issued']} instead of 0 and 30, and nothing warns"
        )


run_hosts_scenario(check_promise)
