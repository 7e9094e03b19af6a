"""L13: an offline tablet whose clock goes back must continue from its last known time (docs/reconciliation.md).

The tablet's clock is reset at each boot. It is off for 60 days, during which a lot expires, and then takes the hub's
time. It reboots offline, and issues that lot. `--control` leaves out that reboot.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL

CLOCK_ERROR_SECONDS = -3 * 365 * DAY_SECONDS


def check_promise(network):
    [hub], site = network.create_hubs(1), network.create_site("camp-1", 11)
    tablet = network.enrol_device(hub, "tablet", site, 11, "--site", "camp-1")
    expires_on = network.format_time(30 * DAY_SECONDS)[:10]
    hub.write_operation({"type": "lot.set", "item": "insulin", "lot": "old", "expires_on": expires_on}, "--wait")
    stock = {"site": "camp-1", "item": "insulin", "lot": "old"}
    tablet.write_operation({"type": "stock.receive", **stock, "quantity": 100}, "--wait")
    time.sleep(3)
    tablet.stop_process()
    network.advance_time(60 * DAY_SECONDS)
    tablet.reset_boot()
    tablet.start_process(clock_error_seconds=CLOCK_ERROR_SECONDS)
    tablet.wait_until_confirmed()
    time.sleep(3)
    tablet.write_operation({"type": "stock.receive", "site": "camp-1", "item": "soap", "quantity": 1}, "--wait")
    site.set_uplink(False)
    if not IS_CONTROL:
        tablet.stop_process()
        tablet.reset_boot()
        tablet.start_process(clock_error_seconds=CLOCK_ERROR_SECONDS)
    receipt = tablet.write_operation({"type": "stock.issue", **stock, "quantity": 7}, check=False)
    print(receipt, tablet.get_status()["notices"])
    if "error" not in receipt:
        return f"on {network.format_time()[:10]}, the tablet issued a lot that expired on {expires_on}"


run_hosts_scenario(check_promise)
