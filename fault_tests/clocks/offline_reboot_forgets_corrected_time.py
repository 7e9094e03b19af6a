"""L13: an offline tablet whose clock goes back must continue from its last known time (docs/reconciliation.md).

The tablet's clock is reset at each boot. It is off for 60 days, during which a lot expires, and then takes the hub's
time. It reboots offline, and issues that lot. `--control` leaves out that reboot.
"""

import time

from fault_tests.harness.rollout_support import DAY, IS_CONTROL, run_script

CLOCK_ERROR_SECONDS = -3 * 365 * DAY


def check_promise(network):
    [hub], site = network.create_hubs(1), network.create_site("camp-1", 11)
    tablet = network.enrol_device(hub, "tablet", site, 11, "--site", "camp-1")
    expires_on = network.format_time(30 * DAY)[:10]
    hub.write({"type": "lot.set", "item": "insulin", "lot": "old", "expires_on": expires_on}, "--wait")
    stock = {"site": "camp-1", "item": "insulin", "lot": "old"}
    tablet.write({"type": "stock.receive", **stock, "quantity": 100}, "--wait")
    time.sleep(3)
    tablet.stop()
    network.advance_time(60 * DAY)
    tablet.reset_boot()
    tablet.start(clock_error_seconds=CLOCK_ERROR_SECONDS)
    tablet.wait_until_confirmed()
    time.sleep(3)
    tablet.write({"type": "stock.receive", "site": "camp-1", "item": "soap", "quantity": 1}, "--wait")
    site.set_uplink(False)
    if not IS_CONTROL:
        tablet.stop()
        tablet.reset_boot()
        tablet.start(clock_error_seconds=CLOCK_ERROR_SECONDS)
    receipt = tablet.write({"type": "stock.issue", **stock, "quantity": 7}, check=False)
    print(receipt, tablet.get_status()["notices"])
    if "error" not in receipt:
        return f"on {network.format_time()[:10]}, the tablet issued a lot that expired on {expires_on}"


run_script(check_promise)
