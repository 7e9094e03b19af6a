"""A merge raises the rules only if no hub of the chosen chain is too old for them.

A database of 0.3.0 is upgraded and raised after its backup. The three hubs are restored, and two of them run 0.3.0 again. The
merge of a tablet's bundle must name those, and succeed once they are upgraded. With --control, all are upgraded first.
"""

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    wait_for_automatic_writes,
)
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import BINARY, IS_CONTROL, NEWEST_RULES_VERSION, OLD_BINARIES
from fault_tests.harness.recovery import back_up_hub, resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.upgrades import raise_to_newest_rules
from fault_tests.harness.waiting import wait_until

OLD_BINARY = OLD_BINARIES["0.3.0"]


def restart_node(node, binary):
    node.stop_process().binary = binary
    node.start_process().wait_until_ready()


def check_merge(root):
    Node.default_binary = OLD_BINARY
    hub, *other_hubs = hubs = start_proxied_hubs(root, 3)
    tablet = start_proxied_device(root, "tablet", hubs)
    wait_for_automatic_writes(*hubs, tablet)
    for node in hubs:
        back_up_hub(node, root / f"{node.name}-backup")
    for node in *hubs, tablet:
        restart_node(node, BINARY)
    raise_to_newest_rules(hub)
    (receipt,) = tablet.confirm_operations(build_movement("receive", 5))
    disconnect_device(tablet)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    for node in hubs:
        node.reboot_machine().restore_backup(root / f"{node.name}-backup")
    for node in hubs:
        node.binary = BINARY if IS_CONTROL or node is hub else OLD_BINARY
        node.start_process()
    resume_hubs(hubs)
    add_checkpoints(hub, 3)
    merge_bundle = lambda: hub.run_command("recover", "choose-chain", bundle_path, "--yes", check=False)
    if not IS_CONTROL:
        result = merge_bundle()
        if result.returncode == 0 or not all(node.name in result.stderr for node in other_hubs):
            return [f"expected a refusal that names the old hubs, got {result}: {other_hubs[0].describe_status()}"]
        add_checkpoints(other_hubs[0], 1)
        for node in other_hubs:
            restart_node(node, BINARY)
    wait_until(lambda: merge_bundle().returncode == 0, "the merge")
    actual = hub.get_status()["rules_version"], hub.find_receipt(receipt["id"])["outcome"]
    expected = NEWEST_RULES_VERSION, "applied"
    return [] if actual == expected else [f"expected the rules_version and outcome {expected}, got {actual}"]


run_scenario(check_merge)
