"""A failed `kumo join` can be repeated (docs/cli.md).

The inviter is an admin without the `writer` role, and is stopped during the first attempt. With --control, there is no
failed attempt.
"""

from fault_tests.harness.access import create_invitation, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    laptop = fleet.add_device("laptop", roles=("admin",))
    token, tablet = create_invitation(laptop, "tablet"), fleet.create_node("tablet")
    if not IS_CONTROL:
        laptop.stop_process()
        start_join(tablet, token).join()
        if tablet.join_result.returncode == 0:
            raise RuntimeError("expected the first join to fail")
        laptop.start_process()
    fleet.connect(laptop)
    for _ in range(2):
        start_join(tablet, token).join()
    check_condition(tablet.join_result.returncode == 0, f"the join's stderr is {tablet.join_result.stderr!r}")


run_fleet_scenario(run_test)
