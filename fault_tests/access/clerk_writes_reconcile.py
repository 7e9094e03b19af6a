"""A clerk on a hub that is limited to `north` must not change the held, protected stock of `south` with `stock.reconcile`.

--control sends the same change as a `stock.adjust`.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device("tablet", ["south"])
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "south", "insulin", 100, lot="L1"))
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    hub.write_confirmed({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "L1"})
    hub.write_confirmed({"type": "member.set_sites", "member": "hub", "sites": ["north"]})
    hub.add_account("amina", "clerk", pin="1234")
    line = {
        "site": "south",
        "item": "insulin",
        "lot": "L1",
        "delta": -60,
        "counts": 0,
        "flags": 0,
        "needs_recount": False,
    }
    operation = (
        build_stock("adjust", "south", "insulin", -60, lot="L1")
        if IS_CONTROL
        else {"type": "stock.reconcile", "period": 0, "lines": [line]}
    )
    try:
        hub.write_operation({**operation, "operator": "amina"}, token=hub.open_session("amina", "1234"))
    except RequestError as error:
        if error.status not in (400, 403, 409):
            raise
        print(f"refused: {error}")
    hub.wait_for_confirmation()
    print(f"card: {hub.list_items('/v1/stock-card', site='south', item='insulin')}")
    row = hub.get_stock_row("south", "insulin", "L1", view="confirmed")
    check_condition(row["quantity"] == 100, f"confirmed row: {row}, expected the quantity 100")


run_fleet_scenario(run_test)
