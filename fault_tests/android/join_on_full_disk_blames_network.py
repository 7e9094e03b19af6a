"""O20: a node with a full disk says so. A join must not report a network failure while its hub is reachable.

The tablet's disk fills during the first download. With --control, it does not. The script needs root, for an ext4 file
system on a loop device.
"""

import os
import signal

from fault_tests.harness.android import AppVolume, Tablet, create_app_invitation, run_app_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_failure_cause(cluster):
    hub, tablet = cluster.start_hubs()[0], Tablet(cluster, "tablet")
    volume = AppVolume(tablet)
    for _ in range(20):
        hub.write_operations(
            [{"type": "kv.put", "key": os.urandom(12).hex(), "value": 1} for _ in range(10000)], wait="confirmed"
        )
    tablet.start_join(create_app_invitation(hub, tablet.name)["token"])
    wait_until(lambda: tablet.list_events("merging"), "the start of the download", interval=0.001)
    tablet.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        volume.fill_disk()
    tablet.process.send_signal(signal.SIGCONT)
    if not tablet.wait_for_exit(120):
        return []
    failure = " ".join(tablet.list_events("failed"))
    if any(word in failure.lower() for word in ["disk", "space", "store"]):
        return []
    return [
        f"the join failed with {failure!r}, after {len(tablet.list_events('merging'))} times {tablet.list_events('merging')[-1]!r}"
    ]


run_app_scenario(check_failure_cause)
