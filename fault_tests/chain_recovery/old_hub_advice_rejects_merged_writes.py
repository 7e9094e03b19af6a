"""Joining two chains keeps the confirmed writes of both (docs/operations.md, "Two confirmed chains").

A database of 0.3.0 is upgraded and raised after its backup, and hub-2 then issues 30. That hub is destroyed, and the other
two are restored. The merge of a tablet's bundle is refused with `old_hub`, and the operator removes hub-2, as it advises.
With --control, the operator demotes it instead.
"""

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    wait_for_automatic_writes,
)
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.recovery import back_up_hub, resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.upgrades import raise_to_newest_rules
from fault_tests.harness.waiting import wait_until

OLD_BINARY = OLD_BINARIES["0.3.0"]


def upgrade_node(node):
    node.stop_process().binary = BINARY
    node.start_process().wait_until_ready()


def check_merge(root):
    Node.default_binary = OLD_BINARY
    hub, other_hub, lost_hub = hubs = start_proxied_hubs(root, 3)
    tablet = start_proxied_device(root, "tablet", hubs)
    wait_for_automatic_writes(*hubs, tablet)
    for node in hubs:
        back_up_hub(node, root / f"{node.name}-backup")
    for node in *hubs, tablet:
        upgrade_node(node)
    raise_to_newest_rules(hub)
    hub.confirm_operations(build_movement("receive", 100))
    wait_until_synchronized(hubs)
    (receipt,) = lost_hub.confirm_operations(build_movement("issue", 30))
    wait_until_synchronized([*hubs, tablet])
    disconnect_device(tablet)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    for node in hubs:
        node.reboot_machine().restore_backup(root / f"{node.name}-backup")
    for node in hub, other_hub:
        node.start_process()
    resume_hubs([hub, other_hub])
    add_checkpoints(hub, 3)
    merge_bundle = lambda: hub.run_command("recover", "choose-chain", bundle_path, "--yes", check=False)
    print(result := merge_bundle())
    if result.returncode:
        if IS_CONTROL or "demote" in result.stderr:
            hub.run_command("member", "add", lost_hub.public_key, "--name", lost_hub.name, "--role=writer", "--demote")
        else:
            print(hub.run_command("member", "remove", lost_hub.name))
        wait_until(lambda: merge_bundle().returncode == 0, "the merge")
    wait_for_automatic_writes(hub, other_hub)
    actual, rows = hub.find_receipt(receipt["id"]), hub.list_items("/v1/stock?view=confirmed", limit=10000)
    return [] if actual["outcome"] == "applied" else [f"the confirmed issue is {actual}; the shelf has 70: {rows}"]


run_scenario(check_merge)
