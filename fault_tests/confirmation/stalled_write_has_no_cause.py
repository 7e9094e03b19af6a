"""O1: no saved write stalls for 20 s without a true cause in `kumo status`.

One of three hubs has links of 512 kbit/s to the others, and saves 6 MB of operations. A tablet of its site then writes
one entry. With --control, the hub saves no backlog.
"""

import os
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until

STALL_SECONDS = 30


def check_status(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    slow_hub = hubs[2]
    tablet = cluster.create_node("tablet", site=slow_hub.site)
    cluster.network.partition_nodes([tablet], hubs[:2])
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, tablet: ("writer",)})
    cluster.network.set_delay([slow_hub], hubs[:2], 0.3)
    cluster.network.rates.update({(slow_hub, hub): 64_000 for hub in hubs[:2]})
    wait_until(lambda: tablet.get_status()["leader"] in ["hub-0", "hub-1"], "a leader with fast links")
    if not IS_CONTROL:
        slow_hub.send_operations(
            {"type": "kv.put", "key": f"form-{index}", "value": os.urandom(750).hex()} for index in range(8000)
        )

    receipt = tablet.send_value(
        "from-tablet", wait="confirmed" if STALL_SECONDS * 1000 else None, timeout_ms=STALL_SECONDS * 1000
    )[1]
    for _ in range(10):
        status = tablet.get_status()
        has_cause = not status["quorum"] or any(
            status[field] for field in ["confirmation_wait", "problems", "notices", "merges"]
        )
        if has_cause or tablet.get_json(f"/v1/operations/{receipt['id']}")["status"] == "confirmed":
            return []
        time.sleep(1)
    print(tablet.run_command("status").stdout, slow_hub.describe_status())
    return [f"the write is tentative after {STALL_SECONDS + 10} s, and no cause is shown on {tablet.describe_status()}"]


run_mesh_scenario(check_status)
