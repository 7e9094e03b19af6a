"""rechecks1: A join that has failed must not change the sites of a device that another admin enrols later.

A laptop's uplink fails when a device joins for `north`. The hub then enrols a device of that name for `south`, and
the laptop reconnects afterwards. With --control, the laptop's token is never used.
"""

from fault_tests.harness.access import create_invitation, get_member_sites, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    token = create_invitation(laptop, "tablet", "--site=north")
    fleet.connect(laptop, idle_seconds=1)
    first = fleet.create_node("first")
    # The proxy drops the next bytes and only then closes the link, so the laptop still reports a quorum.
    laptop.proxy.is_open = False
    if not IS_CONTROL:
        start_join(first, token).join()
        if first.join_result.returncode == 0:
            raise RuntimeError("expected the first join to fail")
    fleet.disconnect(laptop)

    tablet = fleet.create_node("second")
    tablet.run_command("join", create_invitation(hub, "tablet", "--site=south"), *tablet.list_network_flags())
    tablet.read_identity().use_configured_peers_only()
    tablet.start_process(*tablet.list_network_flags(), "--peer", f"hub=127.0.0.1:{hub.peer_port}")
    wait_until(lambda: tablet.write_confirmed(build_stock("receive", "south", "rice", 100)), "a write at south")
    fleet.connect(laptop, idle_seconds=1)

    sites = get_member_sites(hub, "tablet")
    check_condition(sites == ["south"], f"sites of the device that joined for south: {sites}")
    receipt = tablet.try_operation(build_stock("receive", "north", "rice", 1))
    check_condition(not receipt, f"its write at north: {receipt}")
    receipt = tablet.try_operation(build_stock("issue", "south", "rice", 1))
    check_condition(receipt, f"its write at south: {receipt}")


run_fleet_scenario(run_test)
