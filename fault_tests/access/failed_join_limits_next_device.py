"""rechecks2: A device that is invited without --site must have no limit, also after a failed join under its name.

The inviter's uplink fails during the join of a device for `north`, after the limit and before the enrolment.
With --control, the first token is never used.
"""

from fault_tests.harness.access import create_invitation, get_member_sites, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    token = create_invitation(laptop, "tablet", "--site=north")
    if not IS_CONTROL:
        laptop.proxy.bytes_per_second = 400
        join = start_join(fleet.create_node("first"), token)
        wait_until(lambda: get_member_sites(hub, "tablet"), "the limit on the hub")
        fleet.disconnect(laptop)
        join.join()
        laptop.proxy.bytes_per_second = None
        fleet.connect(laptop, idle_seconds=1)
    if any(row["name"] == "tablet" for row in hub.list_items("/v1/members")):
        raise RuntimeError("the first device was enrolled before the uplink failed")

    tablet = fleet.create_node("second")
    tablet.run_command("join", create_invitation(laptop, "tablet"), *tablet.list_network_flags())
    fleet.connect(laptop, idle_seconds=0)
    sites = get_member_sites(hub, "tablet")
    check_condition(sites is None, f"sites of a device that was invited without --site: {sites}")


run_fleet_scenario(run_test)
