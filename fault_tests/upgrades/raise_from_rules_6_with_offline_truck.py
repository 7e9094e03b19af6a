"""A fleet is upgraded from release 0.4.0 one node at a time, and raised to rules 7, while a truck is offline throughout.

The truck's backlog of rules 6 must then keep its outcomes and quantities, and its part of a delivery must add up with
one of rules 7. With --old-return, the truck uploads before it is upgraded. It needs KUMO_BINARY_98B94B5D.
"""

import random
import sys

from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    wait_for_automatic_writes,
)
from fault_tests.harness.node import Node
from fault_tests.harness.options import OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition, run_scenario
from fault_tests.harness.shipments import receive_waybill, send_waybill
from fault_tests.harness.upgrades import raise_to_newest_rules
from fault_tests.harness.waiting import wait_until
from fault_tests.harness.workload import Workload, compare_views, read_view

PATCH = {"type": "kv.patch", "key": "gate", "patch": {"open": True}}


def list_road_stock(node):
    rows = node.list_items("/v1/stock", site="road")
    return [(row["item"], row["quantity"], row.get("needs_recount", False)) for row in rows]


def check_raise(root):
    workload = Workload(random.Random(int(get_option("seed", "1"))), ["nets", "oil", "salt"])
    Node.default_binary = OLD_BINARIES["0.4.0"]
    hubs = start_proxied_hubs(root, 3)
    hub = hubs[0]
    truck, tablet = (start_proxied_device(root, name, hubs, site=name) for name in ("truck", "tablet"))
    hub.confirm_operations({"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 100})
    _, codes = send_waybill(hub, {"rice": 100})
    workload.write_random(truck, ["road"], 40, "confirmed")
    wait_for_automatic_writes(*hubs, truck, tablet)
    disconnect_device(truck)
    receive_waybill(truck, codes, {"rice": 50}, is_partial=True)

    for node in [*hubs, tablet]:
        node.upgrade_binary().start_process().wait_until_ready()
        workload.write_random(truck, ["road"], 40)
        workload.write_random(tablet, ["south"], 10, "confirmed")
        if node is hubs[1]:
            result = hub.run_command("rules", "upgrade", check=False)
            check_condition(result.returncode != 0, f"the raise did not wait for a hub of 0.4.0: {result.stdout}")
    wait_until(
        lambda: any(
            notice.endswith('removed: "truck"') or 'removed: "truck";' in notice
            for notice in hub.get_status()["notices"]
        ),
        "the notice that the raise waits only for the truck",
    )
    code, body = tablet.send_operation(PATCH)
    check_condition(code == 409 and "old_rules" in str(body), f"kv.patch before the raise: {code} {body}")

    raise_to_newest_rules(hub)
    wait_for_automatic_writes(*hubs, tablet)
    tablet.write_confirmed(PATCH)
    receive_waybill(tablet, codes, {"rice": 50}, is_partial=True)
    wait_for_automatic_writes(*hubs, tablet)
    expected_stock = list_road_stock(truck)
    if "--old-return" in sys.argv:
        last_id = truck.put_value("last")["id"]
        truck.set_connected(True)
        wait_until(lambda: hub.is_confirmed(last_id), "the backlog of the truck of 0.4.0")
    truck.upgrade_binary().set_connected(True)
    truck.start_process().wait_until_ready()
    wait_for_automatic_writes(*hubs, truck, tablet)

    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 100 and not row.get("needs_recount"), f"two parts of 50 give {row}")
    check_condition(list_road_stock(hub) == expected_stock, f"the truck had {expected_stock}: {list_road_stock(hub)}")
    check_condition(not hub.list_items("/v1/conflicts"), f"conflicts: {hub.list_items('/v1/conflicts')}")
    return workload.check_outcomes(hub) + compare_views(read_view(hub), read_view(truck))


run_scenario(check_raise)
