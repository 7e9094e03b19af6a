"""A tablet whose `data/` is wiped finds a hub while its inviter is down. With --control, it keeps its data."""

import shutil
import signal

from fault_tests.harness.android import Tablet, run_app_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def run_test(cluster):
    hubs = cluster.start_hubs(3)
    # The other hubs must not depend on the inviter.
    hubs[1].write_operation(build_stock("receive", "camp", "rice", 5), wait="confirmed")
    tablet = Tablet(cluster, "tablet")
    tablet.join_database(hubs[0])
    tablet.start_process()
    wait_until(lambda: tablet.sum_stock() == 5, "the tablet's stock", ignore=CONNECTION_ERRORS)
    tablet.stop_process(signal.SIGTERM)
    hubs[0].stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(tablet.directory / "data")
    tablet.start_process(wait=False)
    has_caught_up = poll_until(
        lambda: tablet.get_status()["quorum"] and tablet.sum_stock() == 5, 60, ignore=CONNECTION_ERRORS
    )
    return [] if has_caught_up else [f"the tablet reports {tablet.get_status()['state']}"]


run_app_scenario(run_test)
