"""The sites of an invitation must apply to exactly the device that joins with it.

--trigger=stale (default): an offline admin invites a name that another admin has enrolled for another site.
--trigger=wipe: the inviter's data directory is wiped after the invitation, before any upload.
--trigger=reuse: an invitation without sites reuses the name of a removed, limited member.
--control: the offline admin invites another name, and the wipe and the earlier member are left out.
"""

import shutil

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import check_condition


def join_device(fleet, inviter, token, name):
    """Returns the running device, or None if the inviter refuses `token`."""
    device = fleet.create_node(name)
    result = device.run_command("join", token, *device.list_network_flags(), check=False)
    if result.returncode:
        if "answered" not in result.stderr:
            raise RuntimeError(result.stderr)
        return print(f"{inviter.name} refuses the token: {result.stderr}")
    device.read_identity().use_configured_peers_only()
    device.proxy = Proxy(fleet.hub.peer_port, is_open=False)
    settings_path = device.directory / "kumo.toml"
    settings_path.write_text(f'configured_peers_only = true\npeers = ["hub={device.proxy.address}"]\n')
    device.start_process(*device.list_network_flags())
    fleet.connect(device, idle_seconds=0)
    return device


def create_invitation(node, name, *sites):
    result = node.run_command("invite", "--name", name, *(f"--site={site}" for site in sites), check=False)
    if result.returncode:
        print(f"{node.name} refuses the invitation: {result.stderr}")
    return result.stdout.strip()


def test_stale_invitation(fleet, laptop):
    hub = fleet.hub
    fleet.disconnect(laptop)
    tablet = join_device(fleet, hub, create_invitation(hub, "tablet-7", "north"), "tablet-7")
    hub.write_confirmed(build_stock("receive", "north", "insulin", 10))
    hub.write_confirmed(build_stock("reserve", "north", "insulin", 10, reservation="trip", holder="tablet-7"))
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    issue = tablet.write_operation(build_stock("issue", "north", "insulin", 4, reservation="trip"))
    token = create_invitation(laptop, "tablet-8" if IS_CONTROL else "tablet-7", "south")
    fleet.connect(laptop, idle_seconds=0)
    if token:
        join_device(fleet, laptop, token, "other")
    fleet.connect(tablet, idle_seconds=0)
    receipt = hub.get_receipt(issue)
    check_condition(
        receipt["outcome"] == "applied",
        f"issue with guaranteed={issue['guaranteed']}: {receipt}; site rights: {hub.list_items('/v1/site-rights')}",
    )


def test_wiped_inviter(fleet, laptop):
    fleet.disconnect(laptop)
    token = create_invitation(laptop, "tablet-9", "north")
    laptop.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(laptop.directory / "data")
    laptop.start_process()
    fleet.connect(laptop)
    if tablet := token and join_device(fleet, laptop, token, "tablet-9"):
        receipt = tablet.try_operation(build_stock("receive", "south", "insulin", 1))
        check_condition(not receipt, f"write at south by a device that was invited for north: {receipt}")


def test_reused_name(fleet, _):
    hub = fleet.hub
    if not IS_CONTROL:
        join_device(fleet, hub, create_invitation(hub, "tablet-5", "north"), "lost").stop_process()
        hub.run_command("member", "remove", "tablet-5")
    if tablet := (token := create_invitation(hub, "tablet-5")) and join_device(fleet, hub, token, "tablet-5"):
        receipt = tablet.try_operation(build_stock("receive", "south", "insulin", 1))
        check_condition(receipt, f"write at south by a device that was invited without sites: {receipt}")


def run_test(fleet):
    laptop = fleet.add_device("laptop", roles=("admin", "writer"))
    tests = {"stale": test_stale_invitation, "wipe": test_wiped_inviter, "reuse": test_reused_name}
    for trigger in tests if IS_CONTROL else [get_option("trigger", "stale")]:
        tests[trigger](fleet, laptop)


run_fleet_scenario(run_test)
