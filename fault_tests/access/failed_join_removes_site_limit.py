"""A join that has failed must not change the sites of a device that an admin then enrols with a limit.

A device tries twice to join without sites, through a laptop that is first stopped and then loses its uplink. The hub's
admin limits the name to `north` and adds the key. The laptop then reconnects. With --control, there is no second attempt.
"""

from fault_tests.harness.access import create_invitation, get_member_sites, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    token, tablet = create_invitation(laptop, "tablet"), fleet.create_node("tablet")
    laptop.stop_process()
    start_join(tablet, token).join()
    laptop.start_process()
    fleet.connect(laptop, idle_seconds=2)
    # The proxy drops the next bytes and only then closes the link, so the laptop still reports a quorum.
    laptop.proxy.is_open = False
    if not IS_CONTROL:
        start_join(tablet, token).join()
    if tablet.join_result.returncode == 0:
        raise RuntimeError("expected each join to fail")
    fleet.disconnect(laptop)
    tablet.read_identity().use_configured_peers_only()
    hub.write_confirmed({"type": "member.set_sites", "member": "tablet", "sites": ["north"]})
    hub.run_command("member", "add", tablet.public_key, "--name", "tablet", "--role=writer")
    if (sites := get_member_sites(hub, "tablet")) != ["north"]:
        raise RuntimeError(f"expected the sites ['north'], got {sites}")
    fleet.connect(laptop, idle_seconds=1)
    sites = get_member_sites(hub, "tablet")
    check_condition(sites == ["north"], f"sites of the device that was limited to `north`: {sites}")


run_fleet_scenario(run_test)
