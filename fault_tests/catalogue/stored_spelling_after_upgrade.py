"""L3, L14: names with a trailing space that 0.1.0 stored.

Accepting an open handoff with the content that /v1/handoffs lists credits the goods and leaves it open. An emptied
lot keeps capturing its spelling. `--control` stores clean names.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import get_confirmed_stock
from fault_tests.harness.waiting import RequestError, wait_until


def run_test(fleet):
    hub, suffix = fleet.hub, "" if IS_CONTROL else " "
    hub.write_operations(
        [
            build_stock("receive", "depot", "nets", 50, lot=f"B2{suffix}"),
            build_transfer("handoff.offer", "depot", "camp", "nets", 50, lot=f"B2{suffix}", handoff="WB-1"),
            build_stock("receive", "camp", "rice", 10, lot=f"A17{suffix}"),
            build_stock("receive", "camp", "rice", 50, lot="A17"),
        ]
    )
    hub.stop_process()
    hub.binary = BINARY
    hub.start_process()
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the upgraded hub", 90)
    hub.run_command("rules", "upgrade")

    [handoff] = hub.list_items("/v1/handoffs")
    hub.write_operation({"type": "handoff.accept", **handoff})
    handoffs = hub.list_items("/v1/handoffs")
    check_condition(
        not handoffs, f"open after its acceptance: {handoffs}; early receipts: {hub.list_items('/v1/early-receipts')}"
    )

    quantity, _ = get_confirmed_stock(hub, "camp", "rice", f"A17{suffix}")
    hub.write_operations(
        [
            build_stock("count", "camp", "rice", quantity, lot="A17 "),
            build_stock("issue", "camp", "rice", 10, lot="A17 "),
        ]
    )
    try:
        outcome = hub.write_operation(build_stock("issue", "camp", "rice", 5, lot="A17 "))["outcome"]
    except RequestError as error:
        outcome = error.code
    check_condition(outcome == "applied", f"issue from the lot 'A17 ' once only 'A17' has stock: {outcome}")


run_fleet_scenario(run_test, OLD_BINARIES["0.1.0"], OLD_BINARIES["0.1.0"])
