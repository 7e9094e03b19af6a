"""A site's report must be complete, or name the writer whose upload was interrupted (C7, U9).

The control lets the upload finish.
"""

import json
import time
import uuid

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import require_setup
from fault_tests.harness.waiting import poll_until

ISSUE_COUNT = 8000


def check_promise(network):
    hub = network.create_hubs()[0]
    site = network.create_site("camp-1", 11)
    site.add_delay(0.3, 64_000)
    tablet = network.enrol_device(hub, "tablet", site, 11, "--site", "camp-1")
    tablet.write_operation({"type": "stock.receive", "site": "camp-1", "item": "rice", "quantity": 10_000}, "--wait")
    site.set_uplink(False)
    network.advance_time(DAY_SECONDS)
    issue = {"type": "stock.issue", "site": "camp-1", "item": "rice", "quantity": 1, "completed": True}
    tablet.run_command(
        "write", text="".join(json.dumps({**issue, "note": f"card {uuid.uuid4()}"}) + "\n" for _ in range(ISSUE_COUNT))
    )
    period_end = network.format_time(3600)
    network.advance_time(3 * DAY_SECONDS)

    def get_fleet_row():
        return next(row for row in hub.run_json("fleet")["items"] if row["name"] == "tablet")

    site.set_uplink(True)
    require_setup(
        poll_until(lambda: get_fleet_row()["connected"] and get_fleet_row()["merge"], 60, interval=0.3, ignore=()),
        "the merge did not start",
    )
    if IS_CONTROL:
        tablet.wait_until_confirmed()
    site.set_uplink(False)
    require_setup(
        poll_until(lambda: not get_fleet_row()["connected"], 90, interval=0.3, ignore=()), "the tablet stays connected"
    )
    time.sleep(3)
    result = hub.run_command("site-report", "--site", "camp-1", "--to", period_end, "--json")
    report = json.loads(result.stdout)
    issued, names = report["items"][0]["issued"], [writer["name"] for writer in report["unsynchronized_writers"]]
    print(
        f"issued: {issued} of {ISSUE_COUNT}; unsynchronized_writers: {names}; stderr: {result.stderr!r}; fleet: {get_fleet_row()}"
    )
    if issued != ISSUE_COUNT and "tablet" not in names:
        return f"the report has {issued} of {ISSUE_COUNT} issues, and names no writer whose work may be missing"


run_hosts_scenario(check_promise)
