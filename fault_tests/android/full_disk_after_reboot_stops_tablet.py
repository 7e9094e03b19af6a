"""O20, G1: on a full disk, a node still serves reads and uploads its entries, also after a reboot.

A tablet saves a write offline, its disk fills, and it reboots within reach of its hub. With --control, the node restarts on
the full disk without a reboot. The script needs root, for an ext4 file system on a loop device.
"""

import signal

from fault_tests.harness.android import AppVolume, Tablet, run_app_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def check_start(cluster):
    hub, tablet = cluster.start_hubs()[0], Tablet(cluster, "tablet")
    volume = AppVolume(tablet)
    tablet.join_database(hub)
    hub.stop_process(signal.SIGKILL)
    tablet.start_process(wait=False)
    tablet.wait_until_ready(needs_quorum=False)
    entry_id = tablet.write_operation(build_stock("receive", "camp", "rice", 5))["id"]
    volume.fill_disk()
    tablet.stop_process()
    if not IS_CONTROL:
        volume.reboot_tablet()
    hub.start_process()
    hub.wait_until_ready()

    failures = []
    for _ in range(3):  # The launcher restarts a node that exits.
        tablet.start_process(wait=False)
        poll_until(lambda: tablet.process.poll() is not None or hub.is_confirmed(entry_id), 40)
        if hub.is_confirmed(entry_id) and poll_until(lambda: tablet.sum_stock() == 5, 20, ignore=CONNECTION_ERRORS):
            return []
        failures += poll_until(lambda: tablet.list_events("failed"), 1) or []
    tablet.export_without_key()
    return [
        f"the tablet serves no reads and uploads nothing in 3 starts: {set(failures)}. Its export fails with {tablet.list_events('failed')}"
    ]


run_app_scenario(check_start)
