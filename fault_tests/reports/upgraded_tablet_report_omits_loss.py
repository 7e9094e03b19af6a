"""BR4, H17: after an upgrade from 0.3.0, a tablet's report lacks the loss of a returned shipment, which the hub's has.

Needs KUMO_BINARY_2DEE6307. `--control` runs the tablet with the present release from the start.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, start_time = fleet.hub, time.time() - HOUR_SECONDS
    fleet.device_binary = BINARY if IS_CONTROL else hub.binary
    tablet = fleet.add_device("camp", sites=["camp"])
    route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "camp"}
    hub.write_confirmed(build_stock("receive", "depot", "insulin", 100))
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "insulin", "quantity": 100}]})
    line = {"item": "insulin", "expected": 100, "quantity": 60}
    hub.write_confirmed({"type": "shipment.receive", **route, "site": "depot", "lines": [line]})
    # An index is stored once 1,024 entries are not indexed.
    hub.write_operations([build_stock("receive", "depot", "rice", 1)] * 2000)
    fleet.connect(tablet, idle_seconds=10)
    for node in (hub, tablet):
        node.stop_process()
        node.binary = BINARY
        node.start_process()
    fleet.connect(tablet, idle_seconds=5)
    period = {"from": format_time(start_time), "to": format_time(start_time + DAY_SECONDS)}
    for node in (hub, tablet):
        lost_quantity = sum(row["lost"] for row in node.list_items("/v1/reports/period", site="camp", **period))
        check_condition(lost_quantity == 40, f"{node.name} reports lost={lost_quantity}, expected 40")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
