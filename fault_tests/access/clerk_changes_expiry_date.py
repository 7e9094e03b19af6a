"""A clerk's session on an admin's node must not change an expiry date, which only an admin may do.

--control signs the clerk in on a node without the admin role.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "north", "insulin", 10, lot="L1"))
    hub.write_confirmed({"type": "lot.set", "item": "insulin", "lot": "L1", "expires_on": "2020-01-31"})
    tablet = fleet.add_device("tablet")
    node = tablet if IS_CONTROL else hub
    node.add_account("amina", "clerk", pin="1234")
    token = node.open_session("amina", "1234")
    node.try_operation(
        {"type": "lot.set", "item": "insulin", "lot": "L1", "expires_on": "2099-01-31", "operator": "amina"}, token
    )
    fleet.connect(tablet, idle_seconds=0)
    expires_on = hub.list_items("/v1/lots", view="confirmed")[0]["expires_on"]
    receipt = tablet.try_operation(build_stock("issue", "north", "insulin", 1, lot="L1"))
    check_condition(
        expires_on == "2020-01-31" and not receipt,
        f"confirmed expires_on={expires_on}, expected 2020-01-31; issue on another device: {receipt}",
    )


run_fleet_scenario(run_test)
