"""A failed `kumo join` can be repeated (docs/cli.md).

The inviter is an admin without the `writer` role, and is stopped during the first attempt. With --control, there is no
failed attempt.
"""

from fault_tests.harness.rechecks_support import *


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
    fleet.check_condition(tablet.join_result.returncode == 0, f"the join's stderr is {tablet.join_result.stderr!r}")


run_scenario(run_test)
