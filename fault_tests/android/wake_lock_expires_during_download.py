"""docs/android.md: a merge keeps the CPU awake, until it ends or has stalled for 2 minutes.

A hub confirms one request of 10,000 receipts while the tablet is off. The tablet downloads them at 19 kbit/s, without a pause.
The app holds its wake lock for 120 s after each `merging` event. With --control, the receipts are 100 requests.
"""

import os
import time

from fault_tests.harness.android import Tablet, run_app_scenario, throttle_tablet
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until

WAKE_LOCK_SECONDS, OBSERVATION_SECONDS, ENTRY_COUNT = 120, 160, 10000


def check_wake_lock(cluster):
    hub, tablet = cluster.start_hubs()[0], Tablet(cluster, "tablet")
    tablet.join_database(hub)
    request_size = 100 if IS_CONTROL else ENTRY_COUNT
    for _ in range(ENTRY_COUNT // request_size):
        operations = [
            build_stock("receive", "camp", f"item-{index % 100}", 1, note=os.urandom(40).hex())
            for index in range(request_size)
        ]
        hub.write_operations(operations, wait="confirmed")
    link = throttle_tablet(tablet, hub, 2400)
    tablet.start_process(wait=False)
    started_at = time.monotonic()
    wait_until(lambda: tablet.list_events("merging"), "the start of the merge")

    while time.monotonic() < started_at + OBSERVATION_SECONDS and tablet.sum_stock("confirmed") < ENTRY_COUNT:
        byte_count = link.byte_count
        time.sleep(2)
        renewal_times = [event_time for name, _, event_time in tablet.events if name == "merging"]
        if time.monotonic() > renewal_times[-1] + WAKE_LOCK_SECONDS + 4 and link.byte_count > byte_count:
            return [
                (
                    f"the wake lock has expired while the download advances: {link.byte_count} bytes in {time.monotonic() - started_at:.0f} s, "
                    f"and `merging` events only at {[round(event_time - started_at) for event_time in renewal_times]} s"
                )
            ]
    return []


run_app_scenario(check_wake_lock)
