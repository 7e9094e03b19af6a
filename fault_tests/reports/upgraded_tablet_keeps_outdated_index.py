"""BR4, H18: a tablet without history replaces its site index of 0.3.0, and then reports a returned shipment's loss offline.

It is upgraded before its hub, and keeps its cards meanwhile. Needs KUMO_BINARY_2DEE6307. `--control` runs the present
release from the start.
"""

import os
import time

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until

SNAPSHOT_INTERVAL = 65536


def upgrade_node(node):
    node.stop_process()
    node.binary = BINARY
    node.start_process()


def run_test(fleet):
    hub, start_time = fleet.hub, time.time() - HOUR_SECONDS
    fleet.device_binary = hub.binary
    route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "camp"}
    hub.write_confirmed(build_stock("receive", "depot", "insulin", 100))
    hub.write_confirmed(build_stock("receive", "camp", "rice", 7))
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "insulin", "quantity": 100}]})
    line = {"item": "insulin", "expected": 100, "quantity": 60}
    hub.write_confirmed({"type": "shipment.receive", **route, "site": "depot", "lines": [line]})
    for _ in range(2 * SNAPSHOT_INTERVAL // 8192):
        hub.write_operations([{"type": "kv.put", "key": "filler", "value": os.urandom(32).hex()} for _ in range(8192)])
    wait_until(lambda: (hub.call_api("GET", "/v1/status")["snapshot_length"] or 0) > SNAPSHOT_INTERVAL, "a snapshot")
    tablet = fleet.add_device("camp", sites=["camp"])
    period = {"from": format_time(start_time), "to": format_time(start_time + DAY_SECONDS)}

    def sum_offline(column):
        fleet.connect(tablet, idle_seconds=15)
        fleet.disconnect(tablet)
        return sum(row[column] for row in tablet.list_items("/v1/reports/period", site="camp", **period))

    fleet.connect(tablet, idle_seconds=10)
    if not tablet.call_api("GET", "/v1/status")["counters"]["snapshot_jumps"]:
        raise RuntimeError("the tablet has not fast-forwarded")
    upgrade_node(tablet)
    quantity = sum_offline("closing")
    check_condition(quantity == 7, f"before the hub's upgrade, closing={quantity}, expected 7")
    upgrade_node(hub)
    quantity = sum_offline("lost")
    check_condition(quantity == 40, f"after it, lost={quantity}, expected 40")


run_fleet_scenario(run_test, BINARY if IS_CONTROL else OLD_BINARIES["0.3.0"])
