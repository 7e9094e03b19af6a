"""A site's report for a period must name an absent writer that worked at the site in that period (C7, U9).

A tablet of camp-1 issues 30 offline. Before it reconnects, an admin limits it to camp-2, where it is going.
In the control, its sites stay unchanged.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hub = network.create_hubs()[0]
    site = network.create_site("camp-1", 11)
    tablet = network.enrol_device(hub, "tablet", site, 11, "--site", "camp-1")
    tablet.write_operation({"type": "stock.receive", "site": "camp-1", "item": "rice", "quantity": 100}, "--wait")
    time.sleep(3)
    site.set_uplink(False)
    network.advance_time(DAY_SECONDS)
    tablet.write_operation({"type": "stock.issue", "site": "camp-1", "item": "rice", "quantity": 30, "completed": True})
    period_end = network.format_time(3600)
    network.advance_time(2 * DAY_SECONDS)
    hub.wait_until_confirmed()
    if not IS_CONTROL and "error" in hub.write_operation(
        {"type": "member.set_sites", "member": "tablet", "sites": ["camp-2"]}, "--wait", check=False
    ):
        return None
    time.sleep(5)
    report = hub.run_json("site-report", "--site", "camp-1", "--to", period_end)
    issued, names = report["items"][0]["issued"], [writer["name"] for writer in report["unsynchronized_writers"]]
    site.set_uplink(True)
    tablet.wait_until_confirmed()
    print(
        issued,
        names,
        hub.run_command("conflicts").stdout,
        hub.run_command("stock").stdout,
        hub.run_command("site-report", "--site", "camp-1", "--to", period_end).stdout,
    )
    if issued != 30 and "tablet" not in names:
        return f"the report has issued {issued} instead of 30, and names no writer whose work may be missing"


run_hosts_scenario(check_promise)
