"""A recall must report the amended quantity of an issue that its hold has rejected.

An offline tablet issues 40 units, types 4, and amends that. --control types 40 at once.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "depot", "insulin", 100, lot="L1"))
    tablet = fleet.add_device("tablet")
    fleet.disconnect(tablet)
    receipt = tablet.write_operation(build_stock("issue", "depot", "insulin", 40 if IS_CONTROL else 4, lot="L1"))
    if not IS_CONTROL:
        tablet.run_command("amend", receipt["id"], "--quantity", "40")
    hub.write_confirmed({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "L1"})
    fleet.connect(tablet, idle_seconds=0)
    recall = hub.get_json("/v1/reports/recall", item="insulin", lot="L1")
    print(f"recall: {recall['outflows']}; has_all_outflows={recall['has_all_outflows']}")
    print(f"goods of the conflicts: {[conflict['goods'] for conflict in hub.list_items('/v1/conflicts')]}")
    print(f"preview of the correction: {[group['changes'] for group in hub.list_items('/v1/conflict-groups')]}")
    total = -sum(outflow["change"] for outflow in recall["outflows"])
    check_condition(total == 40, f"the recall reports outflows of {total} units, expected 40")


run_fleet_scenario(run_test)
