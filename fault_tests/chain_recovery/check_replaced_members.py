"""Joining two chains keeps the members, limits and writes of a chain that has replaced a tablet under its name.

Each flag selects a variant: --before-backup, --twice, --two-bundles, --repeat, --demoted-admin, --removed-on-both,
or --old-release, with which 0.3.0 makes the abandoned chain.
"""

import sys

from fault_tests.harness.operators_support import *


def check_merge(root):
    has_flag = lambda name: f"--{name}" in sys.argv
    new_binary = BINARY
    if has_flag("old-release"):
        use_binary(os.environ["KUMO_BINARY_2DEE6307"])
    (hub,) = start_hubs(root)
    admin, tablets, receipts = start_device(root, "laptop", [hub]), [start_site_device(root, "tablet", hub)], []
    hub.add_member(admin, "writer", "admin")
    write_confirmed(hub, build_movement("receive", 100))

    def replace_tablet():
        wait_until_synchronized(hub, admin, tablets[-1])
        receipts.extend(write_confirmed(tablets[-1], build_movement("issue", 10)))
        tablets[-1].stop_process()
        (path := root / str(len(tablets))).mkdir()
        tablet = Node(path, "tablet", site="north").initialize_directory(hub).add_peers(hub)
        admin.run_command("member", "remove", "tablet")
        admin.add_member(tablet, "writer")
        write_confirmed(admin, {"type": "member.set_sites", "member": "tablet", "sites": ["north"]})
        tablets.append(tablet.start_process().wait_until_ready())
        receipts.extend(write_confirmed(tablet, build_movement("issue", 1)))

    def export_bundle(node):
        wait_until_synchronized(hub, node)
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
    write_confirmed(hub, {"type": "member.set_sites", "member": "tablet", "sites": ["north", "south"]})
    export_bundle(tablets[-1])
    read_members = lambda: {
        path: {str(row) for row in hub.list_items(f"/v1/{path}?view=confirmed") if "laptop" not in str(row)}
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
    merged_receipts = [get_receipt(hub, receipt["id"]) for receipt in receipts]
    violations += [str(receipt) for receipt in merged_receipts if receipt.get("outcome") != "applied"]
    result = follow_chain(tablets[-1].stop_process(), hub, check=False)
    return violations + ([result.stderr] if result.returncode else [])


run_scenario(check_merge)
