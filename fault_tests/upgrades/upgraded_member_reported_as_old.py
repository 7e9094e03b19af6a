"""O5, O3: `kumo status` names only members that still run a release that cannot connect.

A hub and the four tablets of one camp are upgraded from 0.2.0, one at a time and without a fault.
With --control, all nodes stop before the first is upgraded.
"""

import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.waiting import poll_until


def check_status(cluster):
    hub, tablets = cluster.create_node("hub-0"), [cluster.create_node(f"tablet-{index}", "north") for index in range(4)]
    for node in cluster.nodes:
        node.binary = OLD_BINARIES["0.2.0"]
    cluster.start_database(hub, {tablet: ("writer",) for tablet in tablets})
    for node in cluster.nodes if IS_CONTROL else []:
        node.stop_process()
    for node in cluster.nodes:
        node.stop_process()
        node.binary = BINARY
        node.start_process()
        time.sleep(6)
    for tablet in tablets:
        if tablet.send_value("upgraded", wait="confirmed", timeout_ms=20000)[1]["status"] != "confirmed":
            raise RuntimeError(f"the write of the upgraded {tablet} is not confirmed")

    def list_false_problems():
        return [
            f"{node}: {problem}"
            for node in cluster.nodes
            for problem in node.get_status()["problems"]
            if "cannot connect" in problem
        ] + [
            f"{node}: /v1/fleet has needs_upgrade for {item['name']}"
            for node in cluster.nodes
            for item in node.get_body("/v1/fleet").get("items", [])
            if item["needs_upgrade"]
        ]

    poll_until(lambda: not list_false_problems(), 75, 1)
    return list_false_problems()


run_mesh_scenario(check_status)
