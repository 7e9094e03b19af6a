"""An offline owner must reserve shares at its confirmed site while the transfer of another site to it is unconfirmed.

--control does not transfer the other site.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until

SITES = ["pharmacy", "store"]


def run_test(fleet):
    hub = fleet.hub
    owner, previous, tablet = (fleet.add_device(name, SITES) for name in ("owner", "previous", "tablet"))
    hub.write_confirmed({"type": "site.set", "site": "pharmacy", "escrow_owner": "owner"})
    hub.write_confirmed({"type": "site.set", "site": "store", "escrow_owner": "previous"})
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(owner, previous, tablet)
    fleet.disconnect(owner, previous, tablet)
    if not IS_CONTROL:
        hub.write_confirmed({"type": "site.set", "site": "store", "escrow_owner": "owner"})
    previous.import_from(hub)
    time.sleep(3)
    owner.import_from(previous)
    owner.write_operations([build_stock("receive", site, "insulin", 30) for site in SITES])
    poll_until(lambda: owner.get_reserved_quantities(site="pharmacy"), 70)
    tablet.import_from(owner)
    status = owner.get_json("/v1/status")
    print(
        f"sites: {owner.list_items('/v1/sites')}; status: { {field: status[field] for field in ('problems', 'warnings', 'notices')} }"
    )
    receipt = tablet.try_operation(build_stock("issue", "pharmacy", "insulin", 1))
    check_condition(
        receipt, f"issue of 1 of 30 units: {receipt}; shares: {owner.get_reserved_quantities(site='pharmacy')}"
    )


run_fleet_scenario(run_test)
