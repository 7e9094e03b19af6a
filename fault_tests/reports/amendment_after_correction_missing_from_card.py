"""H17: in a batch of `conflict.correct` and then `entry.amend`, the amendment changes the row but has no posting.

`--control` writes the two operations as separate entries.
"""

from fault_tests.harness.goods_support import *


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_device("camp")
    start_time = fleet.get_time() - HOUR_SECONDS
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(camp)
    hub.write_operation(build_stock("issue", "camp", "rice", 70))
    # The clerk has issued 4, and typed 40.
    conflict = camp.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)
    operations = [{"type": "conflict.correct", "id": conflict["id"]}, build_amendment(conflict, "rice", 4)]
    if IS_CONTROL:
        hub.write_lines(operations)
    elif not hub.try_operation(build_batch(*operations)):
        return
    fleet.check_stock("camp", "rice", 26)
    card = [(line["type"], line["change"]) for line in hub.list_items("stock-card", site="camp", item="rice")]
    fleet.check_condition(all(line_type != "stock.unexplained" for line_type, _ in card), f"card: {card}")
    [row] = hub.list_items(
        "reports/period", site="camp", to=format_time(start_time + DAY_SECONDS), **{"from": format_time(start_time)}
    )
    fleet.check_condition((row["issued"], row["adjusted"]) == (74, 0), f"report: {row}; expected issued=74, adjusted=0")
    changes = [outflow["change"] for outflow in hub.get_json("/v1/reports/recall", item="rice", lot="")["outflows"]]
    fleet.check_condition(sum(changes) == -74, f"recall: {changes}; expected the sum -74")


run_scenario(run_test)
