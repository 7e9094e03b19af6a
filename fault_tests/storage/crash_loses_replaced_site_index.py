"""A tablet keeps its site's reports offline, also after a crash while it replaces its site index of release 0.3.0.

The tablet is killed as soon as the old run is gone, and starts offline. Needs KUMO_BINARY_2DEE6307. With --control, it is
killed 3 s later.
"""

import contextlib
import os
import signal
import time

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError, poll_until, wait_until

SNAPSHOT_INTERVAL = 65536


def upgrade_node(node):
    node.stop_process()
    node.binary = BINARY
    node.start_process()


def run_test(fleet):
    hub = fleet.hub
    fleet.device_binary = hub.binary
    period = {"from": format_time(time.time() - HOUR_SECONDS), "to": format_time(time.time() + DAY_SECONDS)}
    hub.write_confirmed(build_stock("receive", "camp", "rice", 7))
    for _ in range(2 * SNAPSHOT_INTERVAL // 8192):
        hub.write_operations([{"type": "kv.put", "key": "filler", "value": os.urandom(32).hex()} for _ in range(8192)])
    wait_until(lambda: (hub.get_json("/v1/status")["snapshot_length"] or 0) > SNAPSHOT_INTERVAL, "a snapshot")
    tablet = fleet.add_device("camp", sites=["camp"])
    fleet.connect(tablet, idle_seconds=10)
    fleet.disconnect(tablet)
    upgrade_node(tablet)
    upgrade_node(hub)
    get_report = lambda: tablet.list_items("/v1/reports/period", site="camp", **period)
    expected = wait_until(get_report, "the offline report")
    (run_path,) = tablet.directory.glob("data/site-index/*/posting-index/*")
    run_inode, deadline = run_path.stat().st_ino, time.monotonic() + 90
    tablet.proxy.is_open = True
    with contextlib.suppress(FileNotFoundError):
        while run_path.stat().st_ino == run_inode:
            if time.monotonic() > deadline:
                raise TimeoutError("the index was not replaced within 90 s")
    if IS_CONTROL:
        time.sleep(3)
    tablet.stop_process(signal.SIGKILL)
    fleet.disconnect(tablet)
    tablet.start_process()
    if poll_until(get_report, 20) != expected:
        try:
            result = get_report()
        except RequestError as error:
            result = error
        check_condition(False, f"expected the offline report {expected}, got {result}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
