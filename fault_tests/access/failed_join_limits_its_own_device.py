"""A join that has failed must not limit its device, which then joins through another admin without sites.

A laptop's uplink fails when a device joins for `north`. The laptop reconnects after the device's second join. With
--control, the laptop's token is never used.
"""

from fault_tests.harness.access import create_invitation, get_member_sites, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    token = create_invitation(laptop, "tablet", "--site=north")
    fleet.connect(laptop, idle_seconds=1)
    tablet = fleet.create_node("tablet")
    # The proxy drops the next bytes and only then closes the link, so the laptop still reports a quorum.
    laptop.proxy.is_open = False
    if not IS_CONTROL:
        start_join(tablet, token).join()
        if tablet.join_result.returncode == 0:
            raise RuntimeError("expected the first join to fail")
    fleet.disconnect(laptop)
    tablet.run_command("join", create_invitation(hub, "tablet"), *tablet.list_network_flags())
    fleet.connect(laptop, idle_seconds=1)
    sites = get_member_sites(hub, "tablet")
    check_condition(sites is None, f"sites of the device that joined without any: {sites}")


run_fleet_scenario(run_test)
