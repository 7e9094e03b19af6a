"""Confirmation resumes once all hubs are reachable after a power cut (docs/operations.md; guarantees.md, Convergence).

An intact tablet has refused a truncated copy of its own bundle. Later all three hubs reboot, and one has lost its disk.
With --restart, the two intact hubs only restart. --control leaves out the failed import.
"""

import shutil
import signal
import sys
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_confirmation(cluster):
    hubs, tablet = [cluster.create_node(f"hub-{index}") for index in range(3)], cluster.create_node("tablet")
    hub_roles = ("writer", "confirmer", "admin")
    cluster.start_database(hubs[0], {hubs[1]: hub_roles, hubs[2]: hub_roles, tablet: ("writer",)}, "--planned-hubs=3")
    tablet.stop_process()
    tablet.start_process(peers=[hubs[2]])
    tablet.send_value("first", wait="confirmed", timeout_ms=30000)
    if not IS_CONTROL:
        bundle = tablet.send_request("GET", "/v1/bundle")[1]
        print(f"the truncated bundle gets {tablet.send_request('POST', '/v1/bundle', bundle[:-20])}")
    tablet.send_value("second", wait="confirmed", timeout_ms=30000)
    cluster.wait_until_synchronized(tablet, hubs)
    for hub in hubs:
        hub.stop_process(signal.SIGKILL)
        if "--restart" not in sys.argv:
            shutil.rmtree(hub.runtime_directory)
    shutil.rmtree(hubs[2].directory / "data")
    for hub in reversed(hubs):
        hub.start_process(peers=hubs)
        time.sleep(4)
    receipt = tablet.send_value("third")[1]
    is_confirmed = poll_until(lambda: tablet.find_receipt(receipt["id"]).get("status") == "confirmed", 60, 0.5)
    for node in cluster.nodes:
        print(node.describe_status())
    if is_confirmed:
        return []
    for hub in hubs[:2]:
        result = hub.run_command("confirmer", "trust-disk", check=False)
        print(f"trust-disk on the intact {hub} exits with {result.returncode}: {result.stdout}{result.stderr}")
    return ["no confirmation within 60 s, although all hubs are linked and two of three are intact"]


run_mesh_scenario(check_confirmation)
