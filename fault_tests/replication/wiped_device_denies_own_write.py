"""G4: only other devices answer 404 for the receipts of a forgotten log. The writer's own node answers 200 or 503.

A tablet confirms a write. Two generations pass, and its `data` directory is deleted. It installs a snapshot over a link
with a delay of 0.15 s, which is cut once the tablet is ready. With --control, no generation passes.
See `LogAging` for --process-starts.
"""

import shutil
import time

from fault_tests.harness.aging import LogAging
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_receipt(cluster):
    hub, other, tablet, witness = (cluster.create_node(label) for label in ("hub-0", "other", "tablet", "witness"))
    aging = LogAging(cluster, hub)
    cluster.start_database(hub, {other: ("writer",), tablet: ("writer",)})
    write = tablet.write_operation(
        {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 7}, wait="confirmed"
    )
    tablet.stop_process()
    if not IS_CONTROL:
        aging.retire_logs(other)
    aging.enrol_from_snapshot(witness, "writer")

    shutil.rmtree(tablet.directory / "data")
    cluster.network.set_delay([tablet], cluster.nodes, 0.15)
    tablet.start_process()
    wait_until(lambda: tablet.get_status()["state"] == "ready", "the tablet's view", interval=0.02)
    cluster.network.partition_nodes([tablet], cluster.nodes)
    time.sleep(20)
    status_code, response = tablet.send_request("GET", f"/v1/operations/{write['id']}")
    if status_code != 404:
        return []
    print(tablet.describe_status())
    return [
        f"the tablet answers {status_code} {response} for its own write; the hub answers {hub.find_receipt(write['id'])}"
    ]


run_mesh_scenario(check_receipt)
