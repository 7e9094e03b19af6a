"""A device's report has the loss of a returned shipment, also right after its upgrade from release 0.3.0.

A tablet prunes that history, and is upgraded offline. Needs KUMO_BINARY_2DEE6307. With --control, it runs the present
release from the start.
"""

import time

from fault_tests.harness.aging import prune_history
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.waiting import wait_until

START_TIME = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))


def check_report(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("tablet", "north")
    if not IS_CONTROL:
        hub.binary = tablet.binary = OLD_BINARIES["0.3.0"]
    cluster.start_database(hub, {tablet: ["writer"]})
    route = {"shipment": "first", "from": "depot", "to": "north"}
    receipt_line = {"item": "rice", "expected": 100, "quantity": 60}
    for operation in [
        {"type": "member.set_sites", "member": tablet.name, "sites": ["north"]},
        {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 100},
        {"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 100}]},
        {"type": "shipment.receive", **route, "site": "depot", "lines": [receipt_line]},
    ]:
        receipt = hub.write_operation(operation, wait="confirmed")
    prune_history(cluster, hub, [tablet], receipt["position"])
    cluster.network.partition_nodes([tablet], [hub])
    tablet.binary = BINARY
    restart_node(tablet)
    rows = wait_until(lambda: tablet.get_body("/v1/reports/period?site=north&from=" + START_TIME), "the report")[
        "items"
    ]
    lost_quantity = sum(row["lost"] for row in rows)
    return [] if lost_quantity == 40 else [f"the report has lost={lost_quantity}; expected 40"]


run_mesh_scenario(check_report)
