"""Joining two chains keeps the members, limits and writes of a chain that has replaced a tablet under its name.

Each flag selects a variant: --before-backup, --twice, --two-bundles, --repeat, --demoted-admin, --removed-on-both,
or --old-release, with which 0.3.0 makes the abandoned chain.
"""

import sys

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    start_site_device,
)
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import BINARY, OLD_BINARIES
from fault_tests.harness.recovery import back_up_hub, follow_chain, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.workload import compare_views


def check_merge(root):
    has_flag = lambda name: f"--{name}" in sys.argv
    new_binary = BINARY
    if has_flag("old-release"):
        Node.default_binary = OLD_BINARIES["0.3.0"]
    (hub,) = start_proxied_hubs(root)
    admin, tablets, receipts = start_proxied_device(root, "laptop", [hub]), [start_site_device(root, "tablet", hub)], []
    hub.add_member(admin, "writer", "admin")
    hub.confirm_operations(build_movement("receive", 100))

    def replace_tablet():
        wait_until_synchronized([hub, admin, tablets[-1]])
        receipts.extend(tablets[-1].confirm_operations(build_movement("issue", 10)))
        tablets[-1].stop_process()
        (path := root / str(len(tablets))).mkdir()
        tablet = Node(path, "tablet", site="north", uses_quic=False).initialize(hub).add_peers(hub)
        admin.run_command("member", "remove", "tablet")
        admin.add_member(tablet, "writer")
        admin.confirm_operations({"type": "member.set_sites", "member": "tablet", "sites": ["north"]})
        tablets.append(tablet.start_process().wait_until_ready())
        receipts.extend(tablet.confirm_operations(build_movement("issue", 1)))

    def export_bundle(node):
        wait_until_synchronized([hub, node])
        paths.append(str(root / f"lost-{len(paths)}.kumo"))
        node.run_command("bundle", "export", paths[-1])

    paths = []
    if has_flag("before-backup"):
        replace_tablet()
    back_up_hub(hub, root / "backup")
    replace_tablet()
    if has_flag("two-bundles"):
        export_bundle(admin)
    if has_flag("twice"):
        replace_tablet()
    hub.confirm_operations({"type": "member.set_sites", "member": "tablet", "sites": ["north", "south"]})
    export_bundle(tablets[-1])
    read_members = lambda: {
        path: {
            str(row) for row in hub.list_items(f"/v1/{path}?view=confirmed", limit=10000) if "laptop" not in str(row)
        }
        for path in ("members", "site-rights")
    }
    expected = read_members()
    for node in admin, tablets[-1]:
        disconnect_device(node)
    hub.binary = tablets[-1].binary = new_binary
    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 3)
    if has_flag("demoted-admin"):
        hub.add_member(admin, "writer")
    if has_flag("removed-on-both"):
        hub.run_command("member", "remove", "tablet")
        del receipts[0]
    for _ in range(1 + has_flag("repeat")):
        if (result := hub.run_command("recover", "choose-chain", *paths, "--yes", check=False)).returncode:
            return [result.stderr]
    violations = compare_views(expected, read_members())
    merged_receipts = [hub.find_receipt(receipt["id"]) for receipt in receipts]
    violations += [str(receipt) for receipt in merged_receipts if receipt.get("outcome") != "applied"]
    result = follow_chain(tablets[-1].stop_process(), hub, check=False)
    return violations + ([result.stderr] if result.returncode else [])


run_scenario(check_merge)
