"""H17: a tablet with a right clock takes the time of one wrong hub of three, so its issues leave the site's report.

Two hubs are stopped, and the third is 400 days ahead. The tablet reboots, reaches that hub, goes offline and issues 30.
Every clock is right again when all merge. `--control` leaves the hub's clock right.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hubs, site = network.create_hubs(), network.create_site("camp-1", 11)
    tablet = network.enrol_device(hubs[0], "tablet", site, 11, "--site", "camp-1")
    tablet.write_operation({"type": "stock.receive", "site": "camp-1", "item": "soap", "quantity": 100}, "--wait")
    time.sleep(3)
    tablet.cut_power()
    for hub in hubs:
        hub.stop_process()
    hubs[0].start_process(clock_error_seconds=0 if IS_CONTROL else 400 * DAY_SECONDS)
    tablet.start_process()
    time.sleep(25)
    site.set_uplink(False)
    print(tablet.get_status()["notices"])
    tablet.write_operation({"type": "stock.issue", "site": "camp-1", "item": "soap", "quantity": 30})
    hubs[0].stop_process()
    for hub in hubs:
        hub.start_process()
    site.set_uplink(True)
    tablet.wait_until_confirmed()
    period = ["--from", network.format_time(-DAY_SECONDS), "--to", network.format_time(DAY_SECONDS)]
    [row] = hubs[0].run_json("site-report", "--site", "camp-1", *period)["items"]
    print(row)
    if row["issued"] != 30:
        return f"today's report has issued={row['issued']}, expected 30"


run_hosts_scenario(check_promise)
