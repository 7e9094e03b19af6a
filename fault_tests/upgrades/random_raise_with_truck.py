"""Raises the rules while an upgraded truck is offline, and compares the merged view with the truck's last one.

Usage: python3 -m fault_tests.upgrades.random_raise_with_truck --seed 1. Only the truck writes during its absence, so the merge must change no
outcome, and no quantity without a flag. With --automatic, the test waits for the raise of the admin's node.
"""

import argparse
import os
import random
import time

from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    wait_for_automatic_writes,
)
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import BINARY, NEWEST_RULES_VERSION
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.upgrades import raise_to_newest_rules
from fault_tests.harness.waiting import poll_until
from fault_tests.harness.workload import Workload, compare_views, list_unflagged_changes, read_view

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--release", default="KUMO_BINARY_2DEE6307")
parser.add_argument("--automatic", action="store_true")
parser.add_argument("--old-truck", action="store_true", help="Upgrades the truck after its backlog")
parser.add_argument("--protected", action="store_true")
OPTIONS = parser.parse_args()


def check_raise(root):
    workload = Workload(
        random.Random(OPTIONS.seed), ["insulin", *(f"item-{index}" for index in range(OPTIONS.seed % 9))]
    )
    Node.default_binary = os.environ[OPTIONS.release]
    hubs = start_proxied_hubs(root, 3 if OPTIONS.automatic else 1)
    hub = hubs[0]
    truck, tablet = (start_proxied_device(root, name, hubs, site="north") for name in ("truck", "tablet"))
    if OPTIONS.protected:
        hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
        hub.confirm_operations(*({"type": "item.set", "item": item} for item in workload.items[1:]))
        hub.confirm_operations(build_movement("receive", 900))
    workload.write_random(truck, ["north"], 80, "confirmed")
    wait_for_automatic_writes(*hubs, truck, tablet)
    for node in [*hubs, tablet, *([] if OPTIONS.old_truck else [truck])]:
        node.stop_process().binary = BINARY
        node.start_process().wait_until_ready()
    if not OPTIONS.old_truck:
        wait_for_automatic_writes(*hubs, truck, tablet)
    disconnect_device(truck)
    workload.write_random(truck, ["north"], 150)
    expected = read_view(truck)
    if OPTIONS.automatic:
        is_raised = poll_until(lambda: time.sleep(1) or hub.get_status()["rules_version"] == NEWEST_RULES_VERSION, 330)
        print(hub.describe_status())
        if bool(is_raised) == OPTIONS.old_truck:
            return [f"{is_raised=} with {OPTIONS.old_truck=}"]
    raise_to_newest_rules(hub)
    wait_for_automatic_writes(*hubs, tablet)
    truck.stop_process().binary = BINARY
    truck.set_connected(True)
    truck.start_process().wait_until_ready()
    wait_for_automatic_writes(*hubs, truck, tablet)
    time.sleep(8)
    wait_for_automatic_writes(*hubs, truck, tablet)
    for node in hub, truck:
        print(node.describe_status())
    violations = workload.check_outcomes(hub)[:6] + list_unflagged_changes(expected, read_view(hub))
    return violations + compare_views(read_view(hub), read_view(truck))


run_scenario(check_raise)
