"""Shares go to the members that are limited to the site, also if the only one is its `escrow_owner` (L14).

camp-1 has one tablet, which is limited to it and is its escrow owner. It receives 100 vials in an outage, and issues 60.
In the control, a second tablet is limited to camp-1, and each of the two issues 30.
"""

import time

from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import require_setup
from fault_tests.harness.waiting import poll_until


def check_promise(network):
    hub = network.create_hubs()[0]
    site = network.create_site("camp-1", 11)
    tablets = [
        network.enrol_device(hub, f"tablet-{index}", site, 10 + index, "--site", "camp-1")
        for index in range(1, 2 + IS_CONTROL)
    ]
    (network.directory / "items.csv").write_text("item,name,protected\ninsulin,Insulin,yes\n")
    (network.directory / "sites.csv").write_text("site,name,escrow_owner\ncamp-1,Camp One,tablet-1\n")
    hub.run_command("import", "sites", "sites.csv")
    hub.run_command("import", "items", "items.csv")

    def has_escrow(tablet):
        rows = tablet.run_json("sites", "--view", "confirmed")["items"]
        return (
            rows
            and not rows[0].get("previous_escrow_owner")
            and tablet.run_json("items", "--view", "confirmed")["items"]
        )

    require_setup(
        poll_until(lambda: all(map(has_escrow, tablets)), 30, interval=0.3, ignore=()), "the policies did not arrive"
    )
    time.sleep(5)
    site.set_uplink(False)
    stock = {"site": "camp-1", "item": "insulin", "lot": "A17"}
    tablets[0].write_operation({"type": "stock.receive", "quantity": 100, **stock})
    time.sleep(10)
    print(tablets[0].run_command("reservations").stdout)
    holders = [row["holder"] for row in tablets[0].run_json("reservations")["items"]]
    issue = {"type": "stock.issue", "quantity": 60 // len(tablets), "completed": True, **stock}
    errors = [tablet.write_operation(issue, check=False).get("error") for tablet in tablets]
    print(errors)
    foreign_holders = sorted(set(holders) - {tablet.name for tablet in tablets})
    if foreign_holders or any(errors):
        return f"camp-1's insulin is reserved for {foreign_holders}; its issue of 60 of 100 got {errors}"


run_hosts_scenario(check_promise)
