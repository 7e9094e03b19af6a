"""H17: in a batch of `conflict.correct` and then `entry.amend`, the amendment changes the row but has no posting.

`--control` writes the two operations as separate entries.
"""

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_amendment, build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_offline_device("camp")
    start_time = fleet.read_time() - HOUR_SECONDS
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(camp)
    hub.write_operation(build_stock("issue", "camp", "rice", 70))
    # The clerk has issued 4, and typed 40.
    conflict = camp.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)
    operations = [{"type": "conflict.correct", "id": conflict["id"]}, build_amendment(conflict, "rice", 4)]
    if IS_CONTROL:
        hub.write_operations(operations)
    elif not hub.try_operation(build_batch(*operations), refusals=(400, 409)):
        return
    fleet.check_stock("camp", "rice", 26, accepts_early_receipt=True)
    card = [(line["type"], line["change"]) for line in hub.list_items("/v1/stock-card", site="camp", item="rice")]
    check_condition(all(line_type != "stock.unexplained" for line_type, _ in card), f"card: {card}")
    [row] = hub.list_items(
        "/v1/reports/period", site="camp", to=format_time(start_time + DAY_SECONDS), **{"from": format_time(start_time)}
    )
    check_condition((row["issued"], row["adjusted"]) == (74, 0), f"report: {row}; expected issued=74, adjusted=0")
    changes = [outflow["change"] for outflow in hub.get_json("/v1/reports/recall", item="rice", lot="")["outflows"]]
    check_condition(sum(changes) == -74, f"recall: {changes}; expected the sum -74")


run_fleet_scenario(run_test)
