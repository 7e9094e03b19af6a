"""G5, G1, G17, BR2: confirmed entries survive the loss of one of three hubs.

Two standby members were switched off while the only hub confirmed 100,000 entries. They start on links of 1 Mbit/s, and
one request promotes both. 3 s after its 200, the first hub loses its disk and restarts, and the links are unshaped.
With --control, the standbys catch up before the promotion.
"""

import os
import shutil
import signal
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

BATCH_COUNT, BATCH_SIZE, CONVERGENCE_TIMEOUT = 10, 10_000, 125


def check_entries(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    founder, standbys = hubs[0], hubs[1:]
    cluster.start_database(founder, {standby: ("writer",) for standby in standbys})
    for standby in standbys:
        standby.stop_process(signal.SIGKILL)
    for batch_index in range(BATCH_COUNT):
        operations = (
            {"type": "kv.put", "key": f"key-{batch_index}-{index}", "value": os.urandom(12).hex()}
            for index in range(BATCH_SIZE)
        )
        receipt = founder.send_operations(operations, wait="confirmed")[1]["items"][-1]
    print("last receipt:", receipt)
    cluster.network.rates.update({(founder, standby): 125_000 for standby in standbys})
    cluster.network.set_delay(hubs, hubs, 0.05)

    for standby in standbys:
        standby.start_process()
        standby.wait_until_ready()
    if IS_CONTROL:
        cluster.wait_until_synchronized(founder, standbys)
    members = [standby.build_member("admin", "confirmer", "writer") for standby in standbys]
    started_at = time.monotonic()
    wait_until(lambda: founder.send_request("POST", "/v1/members", members)[0] == 200, "the promotion", 120)
    print(f"the promotion is confirmed after {time.monotonic() - started_at:.1f} s")
    time.sleep(3)
    founder.stop_process(signal.SIGKILL)
    shutil.rmtree(founder.directory / "data")
    cluster.network.partition_nodes([founder], standbys)  # Discards the bytes in the proxies.
    wait_until(
        lambda: all(peer["name"] != founder.name for node in standbys for peer in node.get_status()["peers"]),
        "closed links",
    )
    cluster.network.rates.clear()
    cluster.network.heal_partitions()
    founder.start_process()

    has_entries = lambda hub: (hub.get_status()["confirmed_length"] or 0) > receipt["position"]
    if poll_until(lambda: all(map(has_entries, hubs)), CONVERGENCE_TIMEOUT, 1):
        return []
    return [
        f"confirmed position {receipt['position']} is missing on {hub.describe_status()}"
        for hub in hubs
        if not has_entries(hub)
    ]


run_mesh_scenario(check_entries)
