"""G1, G13, G17, O11: history survives if only one hub at a time has lost data and is not yet `current`.

Three hubs with links of 10 Mbit/s have 40 MB of confirmed history. Their disks are replaced one at a time, as in "Replace a
hub": delete `data/`, start, and wait until all three are `current` and `ready` and a new write is confirmed on each.
The links are then unshaped. With --control, each step also waits until the hub has fetched all history.
"""

import os
import shutil
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

BATCH_COUNT, BATCH_SIZE, REPAIR_TIMEOUT = 40, 10_000, 125
HISTORY_PATH = "/v1/history?view=confirmed&from=0&limit=1"


def check_history(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    cluster.start_database(hubs[0], {hub: ("confirmer", "writer") for hub in hubs[1:]})
    for _ in range(BATCH_COUNT):
        operations = (
            {"type": "kv.put", "key": f"key-{index % 100}", "value": os.urandom(100).hex()}
            for index in range(BATCH_SIZE)
        )
        hubs[0].send_operations(operations, wait="confirmed")
    wait_until(
        lambda: all(hub.get_status()["snapshot_length"] >= 6 * 65_536 for hub in hubs), "a snapshot on every hub"
    )
    has_history = lambda hub: hub.send_request("GET", HISTORY_PATH)[0] == 200
    is_current = lambda hub: (status := hub.get_status())["confirmer_state"] == "current" and status["state"] == "ready"
    wait_until(lambda: all(map(has_history, hubs)), "all history on every hub")
    cluster.network.set_delay(hubs, hubs, 0.05)

    for hub in hubs:
        cluster.network.rates.update({(source, target): 1_250_000 for source in hubs for target in hubs})
        hub.stop_process()
        shutil.rmtree(hub.directory / "data")
        hub.start_process()
        started_at = time.monotonic()
        wait_until(lambda: all(map(is_current, hubs)), "every hub to be current", 80)
        for writer in hubs:
            wait_until(
                lambda: writer.send_value("probe", wait="confirmed", timeout_ms=20000)[1].get("status") == "confirmed",
                f"a confirmed write on {writer}",
            )
        print(f"after {time.monotonic() - started_at:.1f} s:", hub.describe_status())
        if IS_CONTROL:
            cluster.network.rates.clear()
            wait_until(lambda: has_history(hub) and not hub.get_status()["problems"], f"all history on {hub}", 80)
    cluster.network.rates.clear()

    if poll_until(lambda: any(map(has_history, hubs)), REPAIR_TIMEOUT, 1):
        return []
    return [f"{hub.describe_status()}; {hub.get_body(HISTORY_PATH)['error']}" for hub in hubs]


run_mesh_scenario(check_history)
