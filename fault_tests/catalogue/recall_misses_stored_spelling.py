"""A recall must find a lot under the spelling that release 0.1.0 stored, and that /v1/stock lists.

--control stores the lot without its trailing space. It needs KUMO_BINARY_25C4FD6.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, lot = fleet.hub, "A17" if IS_CONTROL else "A17 "
    hub.write_operations(
        [build_stock("receive", "north", "insulin", 50, lot=lot), build_stock("issue", "north", "insulin", 10, lot=lot)]
    )
    hub.wait_for_confirmation()
    hub.stop_process()
    hub.binary = BINARY
    hub.start_process()
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the upgraded hub", 90)
    hub.run_command("rules", "upgrade", check=False)
    wait_until(lambda: hub.get_json("/v1/status")["rules_version"] >= 5, "rules version 5")
    [row] = hub.list_items("/v1/stock")
    hub.write_confirmed(build_stock("issue", "north", "insulin", 5, lot=row["lot"]))
    recall = hub.get_json("/v1/reports/recall", item="insulin", lot=row["lot"])
    print(f"stock: {hub.list_items('/v1/stock')}\nrecall: {recall}")
    totals = [sum(item["quantity"] for item in recall["stock"]), -sum(item["change"] for item in recall["outflows"])]
    check_condition(totals == [35, 15], f"stock and outflows of the lot {row['lot']!r}: {totals}, expected [35, 15]")


run_fleet_scenario(run_test, OLD_BINARIES["0.1.0"])
