"""A tablet that has been offline for 4 days must not report a hub contact of seconds ago (O3, U1).

The offline tablet reboots with a wall clock that is 3 years behind. In the control, its clock is right.
An unknown age also passes.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hub = network.create_hubs()[0]
    site = network.create_site("camp-1", 11)
    tablet = network.enrol_device(hub, "tablet", site, 11)
    tablet.write_operation({"type": "stock.receive", "site": "camp-1", "item": "soap", "quantity": 100}, "--wait")
    site.set_uplink(False)
    network.advance_time(4 * DAY_SECONDS)
    time.sleep(2)
    print(f"before the reboot: {tablet.get_status()['seconds_since_hub_contact']} s")
    tablet.cut_power()
    tablet.start_process(clock_error_seconds=0 if IS_CONTROL else -3 * 365 * DAY_SECONDS)
    print(tablet.run_command("status").stdout)
    age = tablet.get_status()["seconds_since_hub_contact"]
    if age is not None and age < 3 * DAY_SECONDS:
        return f"the last hub contact was 4 days ago, but seconds_since_hub_contact is {age}"


run_hosts_scenario(check_promise)
