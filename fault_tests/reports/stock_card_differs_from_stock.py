"""L28: at a site with over 256 rows, the documented correction batch gives the stock card another balance than /v1/stock.

`--control` gives the site 200 other rows instead of 300.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import get_confirmed_stock


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operations(
        [build_stock("receive", "depot", f"item-{index}", 1) for index in range(200 if IS_CONTROL else 300)]
    )
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    fleet.synchronize(tablet)
    hub.write_operation(build_stock("issue", "depot", "rice", 70))
    conflict = tablet.write_operation(build_stock("issue", "depot", "rice", 40))
    fleet.synchronize(tablet)
    # This is the example of docs/ledger.md: "pallet was in the annex".
    hub.write_operation(
        build_batch(
            {"type": "conflict.resolve", "id": conflict["id"]},
            build_stock("adjust", "depot", "rice", 40),
            build_stock("issue", "depot", "rice", 40),
        )
    )
    issue = hub.write_operation(build_stock("issue", "depot", "rice", 5))
    fleet.synchronize(tablet)
    for node in (hub, tablet):
        lines = node.list_items("/v1/stock-card", site="depot", item="rice", view="confirmed")
        quantity, _ = get_confirmed_stock(node, "depot", "rice")
        print([(line["type"], line["change"], line["balance"]) for line in lines])
        check_condition(
            lines[-1]["balance"] == quantity, f"{node.name}: card balance={lines[-1]['balance']}, /v1/stock={quantity}"
        )
        check_condition(
            any(line["id"] == issue["id"] for line in lines), f"{node.name}: the card lists the later issue of 5"
        )


run_fleet_scenario(run_test)
