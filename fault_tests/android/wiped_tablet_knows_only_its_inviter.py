"""A tablet whose `data/` is wiped finds a hub while its inviter is down. With --control, it keeps its data."""

from fault_tests.harness.tablet_support import *


def run_test(cluster):
    hubs = cluster.start_hubs(3)
    # The other hubs must not depend on the inviter.
    hubs[1].write_operation(build_movement("receive", 5), True)
    tablet = Tablet(cluster, "tablet")
    tablet.join_database(hubs[0])
    tablet.start_process()
    wait_until(lambda: tablet.count_stock() == 5, "the tablet's stock")
    tablet.stop_process(signal.SIGTERM)
    hubs[0].stop_process()
    if not IS_CONTROL:
        shutil.rmtree(tablet.directory / "data")
    tablet.start_process(wait=False)
    has_caught_up = poll_until(lambda: tablet.get_status()["quorum"] and tablet.count_stock() == 5, 60)
    return [] if has_caught_up else [f"the tablet reports {tablet.get_status()['state']}"]


run_scenario(run_test)
