"""A failed `kumo join` can be repeated, also before the inviter is upgraded (docs/operations.md, Upgrade).

The inviter runs release 0.3.0, whose program `KUMO_BINARY_2DEE6307` names, and is stopped during the first attempt. With
--control, there is no failed attempt.
"""

from fault_tests.harness.access import create_invitation, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    token, tablet = create_invitation(hub, "tablet"), fleet.create_node("tablet")
    hub.stop_process()
    if not IS_CONTROL:
        start_join(tablet, token).join()
        if tablet.join_result.returncode == 0:
            raise RuntimeError("expected the first join to fail")
    hub.start_process()
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    start_join(tablet, token).join()
    check_condition(tablet.join_result.returncode == 0, f"the join's stderr is {tablet.join_result.stderr!r}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
