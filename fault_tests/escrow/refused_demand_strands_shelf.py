"""A refused issue leaves a site's devices their shares.

A laptop tries to issue the whole shelf while the camp is offline, and loses its link before the refusal. Its demand stays
open, and must not make the camp pass units to the absent laptop. With --control, the laptop delivers the withdrawal of its demand.
"""

from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.escrow import start_site_tablets
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition, require_setup
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop")
    tablets = start_site_tablets(fleet)
    hub.write_confirmed(build_stock("receive", "north", "insulin", 90))
    fleet.connect(laptop, *tablets, idle_seconds=PLANNING_SECONDS)
    fleet.disconnect(*tablets)
    length = hub.get_status()["length"]
    with ThreadPoolExecutor() as executor:
        response = executor.submit(laptop.send_operation, build_stock("issue", "north", "insulin", 90))
        wait_until(lambda: response.done() or hub.get_status()["length"] > length, "the laptop's demand")
        laptop.proxy.set_open(IS_CONTROL)
        require_setup(response.result()[0] == 409, f"expected a 409, got {response.result()}")
    if IS_CONTROL:
        fleet.connect(laptop, idle_seconds=PLANNING_SECONDS)
        fleet.disconnect(laptop)
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    print(hub.get_reserved_quantities())
    for tablet in tablets:
        status, body = tablet.send_operation(build_stock("issue", "north", "insulin", 1))
        check_condition(status == 200, f"{tablet} issues 1 of 90 units: {body}")


run_fleet_scenario(run_test)
