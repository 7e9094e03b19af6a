"""A join that has failed must not limit a device that then joins without sites.

A device tries to join for the site `north`, through a laptop that loses its uplink. It then joins without sites, through an
admin that lacks the `writer` role. The laptop reconnects. With --control, that admin is a writer too.
"""

from fault_tests.harness.access import create_invitation, get_member_sites, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    admin = fleet.add_device("admin", roles=("admin", "writer") if IS_CONTROL else ("admin",))
    token, tablet = create_invitation(laptop, "tablet", "--site=north"), fleet.create_node("tablet")
    fleet.connect(laptop, admin, idle_seconds=2)
    # The proxy drops the next bytes and only then closes the link, so the laptop still reports a quorum.
    laptop.proxy.is_open = False
    start_join(tablet, token).join()
    if tablet.join_result.returncode == 0:
        raise RuntimeError("expected the first join to fail")
    fleet.disconnect(laptop)
    start_join(tablet, create_invitation(admin, "tablet")).join()
    if tablet.join_result.returncode != 0:
        raise RuntimeError("expected the second join to succeed")
    fleet.connect(laptop, idle_seconds=1)
    sites = get_member_sites(hub, "tablet")
    check_condition(sites is None, f"sites of the device that joined without any: {sites}")


run_fleet_scenario(run_test)
