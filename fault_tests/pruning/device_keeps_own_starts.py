"""G37 (K77): what a device stores does not grow with the database's history.

With generations of 20 logs, a tablet starts 400 times, and writes once each time. It and a second tablet then fast-forward
to one snapshot, so that their histories have only a chain state. With --control, a third tablet starts that often instead.
"""

import signal

from fault_tests.harness.aging import shorten_generations, write_filler_entries
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until

START_COUNT = 400


def check_growth(cluster):
    hub, tablet, idle, other = (cluster.create_node(name) for name in ["hub-0", "north-1", "south-1", "east-1"])
    cluster.start_database(hub, {node: ("writer",) for node in [tablet, idle, other]})
    shorten_generations(hub, 20)
    for node in [tablet, idle, other]:
        node.stop_process()
    node = other if IS_CONTROL else tablet
    for _ in range(START_COUNT):
        node.spawn_process(peers=[hub])
        wait_until(
            lambda: node.send_value("started", wait="confirmed", timeout_ms=20000)[1].get("status") == "confirmed",
            f"a write on {node}",
            interval=0.005,
        )
        node.stop_process(signal.SIGKILL)
    write_filler_entries(hub, 3 * 65536 - hub.get_status()["confirmed_length"])
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 3 * 65536, "the newest snapshot")
    sizes = []
    for device in [tablet, idle]:
        device.start_process(peers=[hub])
        cluster.wait_until_synchronized(hub, [device])
        wait_until(
            lambda: device.send_request("GET", "/v1/history?from=1000&limit=1")[0] == 410,
            f"the fast-forward of {device}",
        )
        device.stop_process()
        newest_segment = max(path for path in (device.directory / "data/history").iterdir() if path.name[0].isdigit())
        sizes.append(newest_segment.stat().st_size)
    print(f"the chain states of {tablet} and {idle} have {sizes} bytes")
    return (
        [f"{START_COUNT} starts add {sizes[0] - sizes[1]} bytes to the chain state of {tablet}"]
        if sizes[0] - sizes[1] > 20 * START_COUNT
        else []
    )


run_mesh_scenario(check_growth)
