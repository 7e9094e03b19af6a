"""E8: a removed tablet erases its data once a majority of the hubs has confirmed its removal and every entry on it.

A tablet joins from a snapshot, and saves a write offline. Its view and its snapshot are damaged, and the admin removes it.
With --control, only the view is damaged.
"""

import os
import signal

from fault_tests.harness.android import Tablet, run_app_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_erasure(cluster):
    hub, tablet = cluster.start_hubs()[0], Tablet(cluster, "tablet")
    for _ in range(20):
        hub.write_operations(
            [{"type": "kv.put", "key": f"key-{index % 100}", "value": os.urandom(12).hex()} for index in range(10000)],
            wait="confirmed",
        )
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 196608, "the hub's snapshot")
    tablet.join_database(hub)
    tablet.start_process(is_online=False)
    if not tablet.get_status()["snapshot_length"]:
        raise RuntimeError("the tablet replayed the history; expected a snapshot")
    entry_id = tablet.write_operation(build_stock("receive", "camp", "rice", 5))["id"]
    tablet.stop_process(signal.SIGTERM)
    for name in ["view"] if IS_CONTROL else ["view", "snapshot"]:
        for path in (tablet.directory / "data" / name).rglob("*"):
            if path.is_file() and path.stat().st_size > 100:
                with open(path, "r+b") as file:
                    os.pwrite(file.fileno(), b"xxxxxxxx", path.stat().st_size // 2)

    hub.run_command("member", "remove", tablet.name)
    tablet.start_process(wait=False)
    wait_until(lambda: hub.is_confirmed(entry_id), "the upload of the tablet's write")
    if tablet.wait_for_erasure(60):
        return []
    return [
        f"the tablet is not erased 60 s after the hub confirmed its only write. Its problems: {tablet.get_status()['problems']}"
    ]


run_app_scenario(check_erasure)
